"""Compares an answer with the expected one."""

import itertools
from collections import Counter
from collections.abc import Sequence

from promises.tables import COUNT_COLUMNS, Table


def sort_within_positions(table: Table) -> None:
    """For queries whose order of the rows at one position the documents leave open."""
    groups = itertools.groupby(table.rows, key=lambda row: row[0].split()[:2])
    table.rows = [row for _, rows in groups for row in sorted(rows)]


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
            name, value, expected_value = next(t for t in triples if t[1] != t[2])
            return f"row={row[0]!r} column={name} value={value!r} expected={expected_value!r}"
    return None


def is_value_between(column: str, value: str, bounds: Sequence[str]) -> bool:
    if value in bounds or column == "AF":
        return True
    if column == "CARRIERS":
        sets = [set(bound.split(",")) - {"."} for bound in bounds]
        return set.intersection(*sets) <= set(value.split(",")) - {"."} <= set.union(*sets)
    if column not in COUNT_COLUMNS:
        return False
    totals = [sum(map(int, text.replace(".", "0").split(","))) for text in (value, *bounds)]
    return min(totals[1:]) <= totals[0] <= max(totals[1:])


def index_rows(table: Table) -> dict[tuple[str, int], list[str]]:
    """Blocks with different ENDs have one identity, so the key also numbers its occurrences."""
    occurrence_counts: Counter[str] = Counter()
    rows = {}
    for identity, values in table.rows:
        occurrence_counts[identity] += 1
        rows[identity, occurrence_counts[identity]] = values
    return rows


def find_value_outside(actual: Table, bounds: Sequence[Table]) -> str | None:
    """For a read that a withdrawal overtook; `bounds` are its answers before and after that."""
    if actual.columns != bounds[0].columns:
        return find_difference(actual, bounds[0])
    rows, bound_rows = index_rows(actual), [index_rows(table) for table in bounds]
    for key in bound_rows[0]:
        if key not in rows and all(key in other for other in bound_rows):
            return f"row={key[0]!r} is absent"
    alternatives: dict[str, list[list[str]]] = {}
    for identity, values in itertools.chain.from_iterable(table.rows for table in bounds):
        alternatives.setdefault(identity, []).append(values)
    for identity, values in actual.rows:
        if identity not in alternatives:
            return f"row={identity!r} is unexpected"
        for name, value, *limits in zip(
            actual.columns, values, *alternatives[identity], strict=True
        ):
            if not is_value_between(name, value, limits):
                return f"row={identity!r} column={name} value={value!r} expected_one_of={limits}"
    return None
