"""Holds a history against the promises of docs/guarantees.md."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from history.model import compute_rows_digest, erase_cells
from history.operations import History, Operation


@dataclass(frozen=True)
class Violation:
    promise: str
    message: str


def record_earliest(times: dict[str, float], names: list[str], time: float) -> None:
    for name in names:
        times[name] = min(times.get(name, math.inf), time)


class Checker:
    """Each table maps a sample to the earliest time at which something was true of it."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.matrix = history.matrix
        self.outages = history.select_operations("outage")
        self.submitted: dict[str, float] = {}
        self.acknowledged: dict[str, float] = {}
        self.observed: dict[str, float] = {}
        self.withdrawal_submitted: dict[str, float] = {}
        self.withdrawal_acknowledged: dict[str, float] = {}
        for kind, submitted, acknowledged in (
            ("ingest", self.submitted, self.acknowledged),
            ("withdraw", self.withdrawal_submitted, self.withdrawal_acknowledged),
        ):
            for operation in history.select_operations(kind):
                record_earliest(submitted, operation.sample_names, operation.start_time)
                if operation.succeeded:
                    record_earliest(acknowledged, operation.sample_names, operation.end_time)
        for scan in history.select_operations("scan"):
            record_earliest(self.observed, scan.returned_samples, scan.end_time)

    def overlaps_withdrawal(self, scan: Operation, name: str) -> bool:
        return (
            self.withdrawal_submitted.get(name, math.inf) <= scan.end_time
            and self.withdrawal_acknowledged.get(name, math.inf) >= scan.start_time
        )

    def has_lost_sample_to_withdrawal(self, scan: Operation) -> bool:
        """A scan that names a sample fails once that sample's cells are erased, and says so."""
        return "withdrawn during the scan" in scan.error and any(
            self.overlaps_withdrawal(scan, name) for name in scan.sample_names
        )

    def check_availability(self, operation: Operation) -> Iterator[Violation]:
        has_failed = operation.error and operation.must_succeed
        if not has_failed or any(map(operation.overlaps, self.outages)):
            return
        if not self.has_lost_sample_to_withdrawal(operation):
            yield Violation("P5", f"{operation.format_summary()}: failed: {operation.error}")

    def check_cells(self, scan: Operation) -> Iterator[Violation]:
        """A scan that fails may stop early, but what it wrote must be right."""
        expected_rows = self.matrix.get_expected_rows(scan.returned_samples, scan.region)
        for name, row_indexes in scan.erased_rows.items():
            is_reported = scan.has_withdrawal_warning or not scan.succeeded
            if is_reported and not scan.sample_names and self.overlaps_withdrawal(scan, name):
                erase_cells(expected_rows, scan.returned_samples.index(name), row_indexes)
        if scan.succeeded and scan.row_count != len(expected_rows):
            yield Violation("P2", f"row_count={scan.row_count} expected={len(expected_rows)}")
        elif scan.rows_digest != compute_rows_digest(expected_rows[: scan.row_count]):
            yield Violation("P4", "returned a wrong cell")

    def check_selected_samples(self, scan: Operation) -> Iterator[Violation]:
        if scan.returned_samples != scan.sample_names:
            yield Violation("P2", f"returned_samples={scan.returned_samples}")

    def check_visible_samples(self, scan: Operation) -> Iterator[Violation]:
        returned = set(scan.returned_samples)
        if len(returned) != len(scan.returned_samples):
            yield Violation("P2", "returned a sample twice")
        returned_batches = {self.matrix.parse_sample_name(name)[0] for name in returned}
        for name in self.submitted.keys() - returned:
            if self.withdrawal_submitted.get(name, math.inf) <= scan.end_time:
                continue
            batch_index = self.matrix.parse_sample_name(name)[0]
            if batch_index in returned_batches:
                yield Violation("P2", f"has only a part of batch_index={batch_index}")
            elif self.acknowledged.get(name, math.inf) < scan.start_time:
                # A batch that no later scan returns is lost; otherwise this scan was stale.
                promise = "P3" if self.is_returned_after(name, scan.end_time) else "P1"
                yield Violation(promise, f"lacks the acknowledged batch_index={batch_index}")
            elif self.observed.get(name, math.inf) < scan.start_time:
                yield Violation("P2", f"lacks batch_index={batch_index}, which was visible earlier")

    def is_returned_after(self, name: str, time: float) -> bool:
        scans = self.history.select_operations("scan")
        return any(scan.end_time >= time and name in scan.returned_samples for scan in scans)

    def check_scan(self, scan: Operation) -> Iterator[Violation]:
        if not scan.succeeded and scan.row_count == 0:
            return
        for name in scan.returned_samples:
            if self.submitted.get(name, math.inf) > scan.end_time:
                yield Violation("P2", f"returned sample={name}, which was not yet ingested")
                return
            if self.withdrawal_acknowledged.get(name, math.inf) < scan.start_time:
                yield Violation("withdrawal", f"returned the withdrawn sample={name}")
        check_samples = (
            self.check_selected_samples if scan.sample_names else self.check_visible_samples
        )
        yield from check_samples(scan)
        yield from self.check_cells(scan)

    def check_durability(self) -> Iterator[Violation]:
        """Some whole scan must succeed after every acknowledgment and outage."""
        last_time = max(
            (
                operation.end_time
                for operation in self.history.operations
                if operation.kind == "outage"
                or (operation.kind == "ingest" and operation.succeeded)
            ),
            default=-math.inf,
        )
        if not any(
            scan.start_time >= last_time and not scan.sample_names and scan.region is None
            for scan in self.history.select_operations("scan", only_succeeded=True)
        ):
            yield Violation("P1", "the acknowledged batches were not readable at the end")


def find_violations(history: History, *, is_finished: bool = True) -> list[Violation]:
    """A finished history must also end with a successful scan of the whole matrix."""
    checker = Checker(history)
    violations = list(checker.check_durability()) if is_finished else []
    for scan in history.select_operations("scan"):
        violations += [
            Violation(violation.promise, f"{scan.format_summary()}: {violation.message}")
            for violation in dict.fromkeys(checker.check_scan(scan))
        ]
    for operation in history.operations:
        violations += checker.check_availability(operation)
    return violations


def format_violations(violations: list[Violation], limit: int = 20) -> str:
    lines = [f"violation of {item.promise}: {item.message}" for item in violations[:limit]]
    return "\n".join([*lines, f"violation_count={len(violations)}"])
