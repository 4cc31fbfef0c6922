"""The table of thresholds has the values that the source defines."""

import runpy
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
GENERATOR = runpy.run_path(str(ROOT / "tools/threshold_reference.py"))


def test_table_is_current() -> None:
    page = (ROOT / "docs/reference/thresholds.md").read_text()
    assert page == GENERATOR["format_reference"](), "run `make docs`"


@pytest.mark.parametrize(
    ("symbol", "source", "expected"),
    [
        ("kDelay", "constexpr Duration kDelay = 2500ms;", "2,500 ms"),
        ("period", "  Duration other_period = 1s;\n  Duration period = 7 * 24h;", "7 days"),
        ("B::size", "struct A {\n  int size = 1;\n};\nstruct B {\n  int size = 2;\n};", "2"),
        ("kMaxBytes", "constexpr size_t kMaxBytes = size_t{31} << 20;", "31 MiB"),
        ("kMaxCount", "constexpr size_t kMaxCount = 1'500'000;", "1,500,000"),
        ("etcd.history_seconds", 'get_timeout(file, "etcd.history_seconds", 600, 1)', "10 min"),
    ],
)
def test_value_is_read_with_its_unit(symbol: str, source: str, expected: str) -> None:
    expression = GENERATOR["find_expression"](source, symbol)
    assert GENERATOR["format_value"](symbol, expression) == expected


@pytest.mark.parametrize("source", ["int kOther = 1;", "int kLimit = 1;\nint kLimit = 2;"])
def test_absent_or_ambiguous_symbol_is_refused(source: str) -> None:
    with pytest.raises(ValueError, match="symbol=kLimit"):
        GENERATOR["find_expression"](source, "kLimit")
