"""Checks `fidelis count`. It names no samples, so its rows must match some permitted snapshot."""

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


def matches_samples(
    timeline: Timeline, count: Operation, rows: list[CountRow], names: set[str]
) -> bool:
    if any(row.tally.total() != len(names) for row in rows):
        return False
    # A count that fails may stop early.
    row_limit = None if count.succeeded else len(rows)
    return [(row.position, row.tally) for row in rows] in (
        list(tally_genotypes(matrix, names, count.region).items())[:row_limit]
        for matrix in timeline.list_matrices(count, names)
    )


def check_count(timeline: Timeline, count: Operation) -> Iterator[Violation]:
    rows = [parse_count_row(row) for row in count.count_rows]
    if not all(row.is_consistent for row in rows):
        yield Violation("count", "AC, AN or AF contradicts the sample counts")
    sample_sets = list_sample_sets(timeline, count)
    if not any(matches_samples(timeline, count, rows, names) for names in sample_sets):
        yield Violation("count", f"matches no permitted snapshot: rows={count.count_rows[:2]}")
