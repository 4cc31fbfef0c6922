"""Checks the samples and cells of `fidelis view`."""

import math
from collections.abc import Iterator

from history.model import Matrix, compute_rows_digest
from history.operations import Operation
from history.timeline import Timeline, Violation


def check_cells(matrix: Matrix, scan: Operation) -> Iterator[Violation]:
    """A scan that fails may stop early, but what it wrote must be right."""
    expected_rows = matrix.get_expected_rows(scan.returned_samples, scan.region)
    if scan.succeeded and scan.row_count != len(expected_rows):
        yield Violation("P2", f"row_count={scan.row_count} expected={len(expected_rows)}")
    elif scan.rows_digest != compute_rows_digest(expected_rows[: scan.row_count]):
        yield Violation("P4", "returned a wrong cell")


def is_returned_after(timeline: Timeline, name: str, time: float) -> bool:
    scans = reversed(timeline.history.select_operations("scan"))
    return any(scan.end_time >= time and name in scan.returned_samples for scan in scans)


def check_visible_samples(timeline: Timeline, scan: Operation) -> Iterator[Violation]:
    returned = set(scan.returned_samples)
    if len(returned) != len(scan.returned_samples):
        yield Violation("P2", "returned a sample twice")
    snapshot_time, _ = timeline.get_snapshot_interval(scan, scan.freeze_name)
    returned_batches = {timeline.matrix.parse_sample_name(name)[0] for name in returned}
    absent_samples = {
        timeline.matrix.parse_sample_name(name)[0]: name
        for name in timeline.ingests.submitted
        if name not in returned and timeline.withdrawals.submitted[name] > scan.end_time
    }
    for batch_index, name in absent_samples.items():
        if batch_index in returned_batches:
            yield Violation("P2", f"has only a part of batch_index={batch_index}")
        elif timeline.ingests.acknowledged[name] < snapshot_time:
            # A batch that no later scan returns is lost; otherwise this scan was stale.
            promise = "P3" if is_returned_after(timeline, name, scan.end_time) else "P1"
            yield Violation(promise, f"lacks the acknowledged batch_index={batch_index}")
        elif timeline.observed[name] < snapshot_time:
            yield Violation("P2", f"lacks batch_index={batch_index}, which was visible earlier")


def check_change_order(timeline: Timeline, scan: Operation) -> Iterator[Violation]:
    """A snapshot with one change also has each that was acknowledged before its submission."""
    ingests, withdrawals = timeline.ingests, timeline.withdrawals
    returned = set(scan.returned_samples)
    batch_indexes = {timeline.matrix.parse_sample_name(name)[0] for name in returned}
    ingested = set().union(*map(timeline.matrix.get_sample_names, batch_indexes))
    ingest_time = max((ingests.submitted[name] for name in returned), default=-math.inf)
    withdrawal_times = (withdrawals.submitted[name] for name in ingested - returned)
    latest_time = max([ingest_time, *(time for time in withdrawal_times if time <= scan.end_time)])
    for name, time in ingests.acknowledged.items():
        is_absent = name not in ingested and withdrawals.submitted[name] > scan.end_time
        if is_absent and not scan.freeze_name and scan.start_time <= time < latest_time:
            yield Violation("P2", f"lacks sample={name}, but has a later change")
            return
    for name in returned:
        if scan.start_time <= withdrawals.acknowledged[name] < latest_time:
            yield Violation("withdrawal", f"returned sample={name}, but has a later change")


def check_scan(timeline: Timeline, scan: Operation) -> Iterator[Violation]:
    if not scan.succeeded and scan.row_count == 0:
        return
    for name in scan.returned_samples:
        if timeline.ingests.submitted[name] > scan.end_time:
            yield Violation("P2", f"returned sample={name}, which was not yet ingested")
            return
        if timeline.withdrawals.acknowledged[name] < scan.start_time:
            yield Violation("withdrawal", f"returned the withdrawn sample={name}")
    if not scan.sample_names:
        yield from check_visible_samples(timeline, scan)
        yield from check_change_order(timeline, scan)
    elif scan.returned_samples != scan.sample_names:
        yield Violation("P2", f"returned_samples={scan.returned_samples}")
    matrices = timeline.list_matrices(scan, scan.returned_samples)
    yield from min(
        (list(check_cells(matrix, scan)) for matrix in matrices),
        key=len,
        default=[Violation("withdrawal", "returned the samples of no snapshot")],
    )
