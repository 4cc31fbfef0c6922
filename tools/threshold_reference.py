"""Prints docs/reference/thresholds.md: the values in src/ that thresholds.toml names."""

import math
import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[1]
INTRODUCTION = """\
# Thresholds

The timeouts, grace periods and limits that the other pages refer to. `make docs` generates this
page from the constants in the source, which `tools/thresholds.toml` lists. A row with a setting
shows its default; [Configuration](configuration.md) says how to change it.

| Name | Value | Meaning | Setting |
|---|---|---|---|"""
DURATION_UNITS = {"years": 365 * 86400, "days": 86400, "h": 3600, "min": 60, "s": 1, "ms": 0.001}
SIZE_UNITS = {"GiB": 1 << 30, "MiB": 1 << 20, "KiB": 1 << 10, "B": 1}


def find_expression(source: str, symbol: str) -> str:
    """Returns the initializer of `symbol`, or the default that follows a configuration key."""
    struct_name, _, member_name = symbol.rpartition("::")
    if struct_name:
        source = source.partition(f"struct {struct_name} {{")[2].partition("\n};")[0]
    name = re.escape(member_name)
    pattern = rf'"{name}", ([^,)]+)' if "." in symbol else rf"^ *[\w: ]+ {name} =\s([^;]+);"
    expressions: list[str] = re.findall(pattern, source, re.MULTILINE)
    if len(expressions) != 1:
        raise ValueError(f"expected one definition: symbol={symbol} expressions={expressions}")
    return expressions[0]


def parse_factor(text: str) -> tuple[float, bool]:
    """Returns the value of a literal, and whether it is a duration in seconds."""
    if text == "INT32_MAX":
        return 2**31 - 1, False
    if match := re.fullmatch(r"std::chrono::(\w+)\((\d+)\)", text):
        return int(match[2]) * DURATION_UNITS[match[1]], True
    if match := re.fullmatch(r"(\d+)(ms|s|min|h)", text):
        return int(match[1]) * DURATION_UNITS[match[2]], True
    return float(re.sub(r"^\w+\{|\}$|'|U$", "", text)), False


def format_quantity(value: float, units: dict[str, int] | dict[str, float]) -> str:
    """Uses the largest unit that divides `value`."""
    for unit, size in units.items():
        if math.isclose(value / size, count := round(value / size)):
            is_singular = count == 1 and unit in ("years", "days")
            return f"{count:,} {unit.removesuffix('s') if is_singular else unit}"
    raise ValueError(f"no unit divides the value: value={value} units={list(units)}")


def format_value(symbol: str, expression: str) -> str:
    """`expression` is a product of literals, optionally shifted. It or `symbol` has the unit."""
    product, _, shift = expression.partition("<<")
    factors = [parse_factor(text.strip()) for text in product.split("*")]
    value = math.prod(factor for factor, _ in factors) * 2 ** int(shift or 0)
    name = symbol.lower()
    if name.endswith("days"):
        return format_quantity(value * DURATION_UNITS["days"], DURATION_UNITS)
    if name.endswith("seconds") or any(is_duration for _, is_duration in factors):
        return format_quantity(value, DURATION_UNITS)
    return format_quantity(value, SIZE_UNITS) if name.endswith("bytes") else f"{round(value):,}"


def format_row(name: str, path: str, symbol: str, meaning: str, setting: str = "") -> str:
    value = format_value(symbol, find_expression((ROOT / "src" / path).read_text(), symbol))
    anchor = name.lower().replace(" ", "-")
    cells = [f'<a name="{anchor}"></a>{name}', f"[{value}](../../src/{path})", meaning]
    return f"| {' | '.join(cells)} | {setting and f'`{setting}` '}|"


def format_reference() -> str:
    lines = [INTRODUCTION]
    for area, rows in tomllib.loads((ROOT / "tools/thresholds.toml").read_text()).items():
        lines.append(f"| **{area}** | | | |")
        lines += [format_row(name, *row) for name, row in rows.items()]
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    print(format_reference(), end="")
