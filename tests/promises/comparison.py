"""Compares an answer with the expected one."""

import contextlib
import itertools
import math
from typing import NamedTuple

from promises.inputs import CONTIG_LENGTHS
from promises.tables import Table

CONTIG_OFFSETS = {contig: index << 32 for index, contig in enumerate(CONTIG_LENGTHS)}
# Of the columns with floating-point numbers. `count` prints MEAN_DP with two decimals.
TOLERANCES = {"SCORE_SUM": 1e-10, "MEAN_DP": 0.00501}


class Boundary(NamedTuple):
    """The first coordinate of a shard, which is above `low` and at most `high`."""

    low: float
    high: float


FIRST_BOUNDARY = Boundary(-1, 0)


def sort_within_positions(table: Table) -> None:
    """For queries whose order of the rows at one position the documents leave open."""
    groups = itertools.groupby(table.rows, key=lambda row: row[0].split()[:2])
    table.rows = [row for _, rows in groups for row in sorted(rows)]


def is_equal_value(column: str | None, value: str | None, expected_value: str | None) -> bool:
    if column in TOLERANCES and value and expected_value:
        with contextlib.suppress(ValueError):
            return abs(float(value) - float(expected_value)) <= TOLERANCES[column]
    return value == expected_value


def find_difference(actual: Table, expected: Table) -> str | None:
    if actual.columns != expected.columns:
        unexpected = sorted(set(actual.columns) - set(expected.columns))
        absent = sorted(set(expected.columns) - set(actual.columns))
        return f"columns differ: unexpected={unexpected[:3]} absent={absent[:3]}"
    for row, expected_row in itertools.zip_longest(
        actual.rows, expected.rows, fillvalue=("", [""])
    ):
        if row[0] != expected_row[0]:
            return f"row={row[0]!r} expected_row={expected_row[0]!r}"
        if row[1] != expected_row[1]:
            triples = itertools.zip_longest(actual.columns, row[1], expected_row[1])
            for name, value, expected_value in (t for t in triples if not is_equal_value(*t)):
                return f"row={row[0]!r} column={name} value={value!r} expected={expected_value!r}"
    return None


def get_coordinate(row: tuple[str, list[str]]) -> int:
    contig, position, *_ = row[0].split()
    return CONTIG_OFFSETS[contig] + int(position)


def match_consecutive_rows(
    actual: Table, expected: Table, start: Boundary, is_truncated: bool, is_ordered: bool
) -> Boundary | str:
    """Returns where `actual` ends if it has the rows of `expected` from `start` on, or else the
    difference. With `is_truncated` it may lack the last rows of its last position, or without
    `is_ordered` any of them.
    """
    coordinates = [-1, *map(get_coordinate, expected.rows), math.inf]
    if not actual.rows:
        end = Boundary(start.low, min(value for value in coordinates if value >= start.high))
        return find_difference(actual, Table(expected.columns)) or end
    first, last = get_coordinate(actual.rows[0]), get_coordinate(actual.rows[-1])
    preceding = max(value for value in coordinates if value < first)
    if max(start.low, preceding) >= min(start.high, first):
        return f"rows are absent or repeated before row={actual.rows[0][0]!r}"
    rows = [row for row in expected.rows if first <= get_coordinate(row) <= last]
    if is_truncated and is_ordered:
        rows = rows[: len(actual.rows)]
    elif is_truncated:
        rows = [row for row in rows if get_coordinate(row) < last or row in actual.rows]
    end = Boundary(last, min(value for value in coordinates if value > last))
    return find_difference(actual, Table(expected.columns, rows)) or end
