"""Measured values with their spread, and their comparison with a target."""

import math
import statistics
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Self

SIGNIFICANT_DIGITS = 3


def format_number(value: float, digit_count: int = SIGNIFICANT_DIGITS) -> str:
    """Has no exponent and no trailing zeros, and keeps all digits before the point."""
    magnitude = math.floor(math.log10(abs(value))) if value else 0
    text = f"{value:,.{max(0, digit_count - 1 - magnitude)}f}"
    return text.rstrip("0").rstrip(".") if "." in text else text


@dataclass(frozen=True)
class Measurement:
    """The value of each repeat. It is false, as is all that derives from it, without a value."""

    values: tuple[float, ...] = ()

    def __bool__(self) -> bool:
        return bool(self.values)

    def __truediv__(self, divisor: Self | float) -> Self:
        """Pairs the repeats if both have equally many, and otherwise takes a median."""
        divisors = divisor.values if isinstance(divisor, Measurement) else (divisor,)
        if not (self and divisors):
            return type(self)()
        if len(self.values) == len(divisors):
            return type(self)(tuple(a / b for a, b in zip(self.values, divisors, strict=True)))
        if len(self.values) < len(divisors):
            return type(self)(tuple(self.get_median() / value for value in divisors))
        return type(self)(tuple(value / statistics.median(divisors) for value in self.values))

    def __add__(self, other: Self) -> Self:
        """Both are figures of the same repeats."""
        return type(self)(tuple(a + b for a, b in zip(self.values, other.values, strict=True)))

    def __mul__(self, factor: float) -> Self:
        return type(self)(tuple(value * factor for value in self.values))

    def __str__(self) -> str:
        """The median, and the range where the repeats differ."""
        if not self:
            return "not measured"
        median = format_number(self.get_median())
        low, high = format_number(min(self.values)), format_number(max(self.values))
        return median if low == high else f"{median} ({low}–{high})"

    def get_median(self) -> float:
        return statistics.median(self.values)

    def misses_target(self, target: str) -> bool:
        """`target` is such as "≥ 0.9" or "≤ 2". The median decides, before it is rounded."""
        if not (self and target):
            return False
        relation, limit = target.split()
        median = self.get_median()
        return {"≥": median < float(limit), "≤": median > float(limit)}[relation]


def find_maximum(measurements: Iterable[Measurement]) -> Measurement:
    """Returns the one with the highest median."""
    return max(filter(None, measurements), key=Measurement.get_median, default=Measurement())


def find_measurement(figures: Mapping[str, Any], path: str) -> Measurement:
    """`path` has the nested keys, separated by spaces. A missing key gives no value."""
    value: Any = figures
    for key in path.split():
        if key not in value:
            return Measurement()
        value = value[key]
    return Measurement(tuple(value) if isinstance(value, list) else (value,))
