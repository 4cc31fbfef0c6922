"""Checks a whole record against the promises."""

import bisect
import graphlib
import itertools
import multiprocessing
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial

from promises.operations import Operation, RecordDirectory
from promises.read_check import ReadCheck, ReadResult
from promises.timeline import Timeline, collect_effects

Reads = list[tuple[Operation, ReadResult]]


@dataclass
class Report:
    violations: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)

    def add_violation(self, promise: str, operation: Operation, message: str) -> None:
        command = " ".join(operation.arguments)[:400]
        self.violations.append(
            f"{promise}: {message} [start={operation.start:.3f} end={operation.end:.3f} "
            f"outputs={operation.output_names} command={command}]"
        )


def check_writes(operations: list[Operation], report: Report) -> None:
    for operation in operations:
        if not (change := operation.change):
            continue
        suffix = " (killed)" * operation.is_killed + " (must fail)" * change.must_fail
        report.counts[change.kind + suffix] += 1
        if change.must_fail and operation.exit_code != 1:
            report.add_violation("refusal", operation, f"exit_code={operation.exit_code}")
        elif operation.exit_code and not change.must_fail and not operation.is_killed:
            message = f"exit_code={operation.exit_code} stderr={operation.stderr[-600:]!r}"
            report.add_violation("P5", operation, message)


def check_monotonic_reads(reads: Reads, report: Report) -> None:
    """A change that one read has returned is in every later one."""
    for axis, subject in enumerate(("commits", "withdrawals")):
        counts = [
            (operation, [state[axis] for state in result.states])
            for operation, result in sorted(reads, key=lambda read: read[0].end)
            if result.states and (axis == 1 or not (operation.query and operation.query.freeze))
        ]
        ends = [operation.end for operation, _ in counts]
        shown = [0, *itertools.accumulate((min(values) for _, values in counts), max)]
        for operation, values in counts:
            if max(values) < (earlier := shown[bisect.bisect_left(ends, operation.start)]):
                message = f"saw {max(values)} {subject} after another read saw {earlier}"
                report.add_violation("P2", operation, message)


def check_freezes(reads: Reads, report: Report) -> None:
    """All reads of a freeze have the same commits."""
    commit_counts: dict[str, set[int]] = {}
    for operation, result in reads:
        if result.states and operation.query and (name := operation.query.freeze):
            counts = {commit_count for commit_count, _ in result.states}
            if common_counts := commit_counts.get(name, counts) & counts:
                commit_counts[name] = common_counts
            else:
                message = f"commit_counts={counts} earlier={commit_counts[name]}"
                report.add_violation("freeze", operation, message)


def check_read(record: RecordDirectory, timeline: Timeline, operation: Operation) -> ReadResult:
    return ReadCheck(record, timeline, operation).check_read()


def check_record(
    record: RecordDirectory,
    operations: list[Operation],
    process_count: int = 1,
    checked_listings: Sequence[Operation] = (),
) -> Report:
    """`checked_listings` only give the order of concurrent commits."""
    report = Report()
    check_writes(operations, report)
    try:
        timeline = Timeline(record, [*operations, *checked_listings])
    except graphlib.CycleError as error:
        report.violations.append(f"P2: the order of input_ids={error.args[1]} is inconsistent")
        return report

    revocations = {e.change.name: e.end for e in collect_effects(operations, ["revoke-user"])}
    queries = []
    for operation in (operation for operation in operations if operation.query):
        if revocations.get(operation.user, operation.start) >= operation.start:
            queries.append(operation)
        elif operation.exit_code == 0 or operation.output_names:
            report.add_violation("revocation", operation, f"user={operation.user} was served")
        else:
            report.counts["reads of revoked users"] += 1

    check = partial(check_read, record, timeline)
    if process_count > 1:
        with ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as pool:
            results = list(pool.map(check, queries, chunksize=8))
    else:
        results = list(map(check, queries))
    reads = list(zip(queries, results, strict=True))
    for operation, result in reads:
        assert operation.query
        output = "shards" if operation.query.shard_count else operation.query.output
        report.counts[f"{operation.query.command} ({output})"] += 1
        report.counts[f"reads: {result.outcome}"] += 1
        report.counts["compared values"] += result.value_count
        if result.violation:
            report.add_violation(result.outcome, operation, result.violation)
    check_monotonic_reads(reads, report)
    check_freezes(reads, report)
    return report
