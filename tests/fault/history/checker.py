"""Checks a history against the promises of docs/reference/guarantees.md."""

import math
import re
from collections.abc import Iterator

from history.calls_checks import check_calls
from history.count_checks import check_count, list_sample_sets
from history.freeze_checks import check_freeze_listing, check_freezes
from history.operations import History, Operation
from history.scan_checks import check_scan
from history.timeline import Timeline, Violation

WITHDRAWAL_ERROR = re.compile("(?s)exit_code=1 .*withdrawn during the scan.*run the query again")
RESULT_CHECKS = {
    "scan": check_scan,
    "count": check_count,
    "calls": check_calls,
    "list_freezes": check_freeze_listing,
}


def is_ended_by_withdrawal(timeline: Timeline, query: Operation) -> bool:
    """Whether a sample that `query` selects was withdrawn while it ran, and its error says so."""
    if query.kind not in ("scan", "count", "calls") or not WITHDRAWAL_ERROR.match(query.error):
        return False
    names = query.returned_samples or set().union(*list_sample_sets(timeline, query))
    return any(timeline.withdrawals.overlaps_change(query, name) for name in names)


def is_failure_permitted(timeline: Timeline, operation: Operation) -> bool:
    if not operation.must_succeed or any(map(operation.overlaps, timeline.outages)):
        return True
    is_revoked = timeline.revocations.submitted[operation.credential] <= operation.end_time
    if operation.kind == "scan" and is_revoked:
        return True
    if operation.layout == "position" and "position-major chunk" in operation.error:
        return operation.may_lack_second_layout
    return is_ended_by_withdrawal(timeline, operation)


def has_served_revoked_user(timeline: Timeline, operation: Operation) -> bool:
    return (
        operation.kind in ("scan", "call_node")
        and (operation.succeeded or bool(operation.returned_samples))
        and timeline.revocations.acknowledged[operation.credential] < operation.start_time
    )


def check_operation(timeline: Timeline, operation: Operation) -> Iterator[Violation]:
    if operation.kind in RESULT_CHECKS:
        yield from RESULT_CHECKS[operation.kind](timeline, operation)
    if has_served_revoked_user(timeline, operation):
        yield Violation("revocation", "served a revoked certificate")
    if operation.error and not is_failure_permitted(timeline, operation):
        yield Violation("P5", f"failed: {operation.error}")


def check_durability(history: History) -> Iterator[Violation]:
    """Some whole scan must succeed after every acknowledgment and outage."""
    last_time = max(
        (
            operation.end_time
            for operation in history.operations
            if operation.kind == "outage" or (operation.kind == "ingest" and operation.succeeded)
        ),
        default=-math.inf,
    )
    if not any(
        scan.start_time >= last_time and not (scan.sample_names or scan.region or scan.freeze_name)
        for scan in history.select_operations("scan", only_succeeded=True)
    ):
        yield Violation("P1", "the acknowledged batches were not readable at the end")


def find_violations(
    history: History, *, is_finished: bool = True, min_end_time: float = -math.inf
) -> list[Violation]:
    """A finished history must also end with a successful scan of the whole matrix.

    Operations that ended before `min_end_time` count as evidence, but are not checked.
    """
    timeline = Timeline(history)
    violations = list(check_durability(history)) if is_finished else []
    violations += dict.fromkeys(check_freezes(timeline))
    for operation in history.operations:
        if operation.end_time >= min_end_time:
            violations += [
                Violation(violation.promise, f"{operation.format_summary()}: {violation.message}")
                for violation in dict.fromkeys(check_operation(timeline, operation))
            ]
    # A wrong answer must not be hidden behind many failures.
    return sorted(violations, key=lambda violation: violation.promise == "P5")


def format_violations(violations: list[Violation], limit: int = 20) -> str:
    lines = [f"violation of {item.promise}: {item.message}" for item in violations[:limit]]
    return "\n".join([*lines, f"violation_count={len(violations)}"])
