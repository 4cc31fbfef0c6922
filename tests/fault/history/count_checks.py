"""Checks `fidelis count`. It names no samples, so its rows must match some permitted snapshot."""

from collections import Counter
from collections.abc import Iterator

from history.count_model import CountRow, parse_count_row, tally_genotypes
from history.operations import Operation
from history.timeline import Timeline, Violation


def list_sample_sets(timeline: Timeline, count: Operation) -> Iterator[set[str]]:
    """The workload submits a withdrawal only after the acknowledgment of the one before it."""
    if count.sample_names:
        yield set(count.sample_names)
        return
    withdrawals = timeline.withdrawals
    withdrawn = {name for name, time in withdrawals.acknowledged.items() if time < count.start_time}
    pending = [name for name in withdrawals.submitted if withdrawals.overlaps_change(count, name)]
    interval = timeline.get_snapshot_interval(count, count.freeze_name)
    for batch_count in timeline.list_batch_counts(*interval):
        names = set().union(*map(timeline.matrix.get_sample_names, range(batch_count))) - withdrawn
        for pending_count in range(len(pending) + 1):
            yield names.difference(pending[:pending_count])


def list_erasable_samples(timeline: Timeline, query: Operation, names: set[str]) -> list[str]:
    """Returns those of `names` whose cells `query` may lack."""
    if query.sample_names or (query.succeeded and not query.has_withdrawal_warning):
        return []
    return [name for name in names if timeline.withdrawals.overlaps_change(query, name)]


def matches_samples(
    timeline: Timeline, count: Operation, rows: list[CountRow], names: set[str]
) -> bool:
    if any(row.tally.total() != len(names) for row in rows):
        return False
    expected = tally_genotypes(timeline.matrix, names, count.region)
    # A count that fails may stop early.
    if [row.position for row in rows] != list(expected)[: None if count.succeeded else len(rows)]:
        return False
    erasable_names = list_erasable_samples(timeline, count, names)
    erasable = tally_genotypes(timeline.matrix, erasable_names, count.region)
    # An erased call moves from its column to N_MISSING.
    return all(
        (row.tally - expected[row.position]).keys() <= {"N_MISSING"}
        and row.tally["N_UNLISTED"] == expected[row.position]["N_UNLISTED"]
        and expected[row.position] - row.tally <= erasable.get(row.position, Counter())
        for row in rows
    )


def check_count(timeline: Timeline, count: Operation) -> Iterator[Violation]:
    rows = [parse_count_row(row) for row in count.count_rows]
    if not all(row.is_consistent for row in rows):
        yield Violation("count", "AC, AN or AF contradicts the sample counts")
    sample_sets = list_sample_sets(timeline, count)
    if not any(matches_samples(timeline, count, rows, names) for names in sample_sets):
        yield Violation("count", f"matches no permitted snapshot: rows={count.count_rows[:2]}")
