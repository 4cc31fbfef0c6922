"""Checks a whole record against the promises."""

import bisect
import graphlib
import itertools
import multiprocessing
import re
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial

from promises.operations import Operation, RecordDirectory
from promises.read_check import MASK_ERROR, ReadCheck, ReadResult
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
        if match := re.search(r"Restriped (\d+)", operation.stderr):
            report.counts["restriped batches"] += int(match[1])
        is_refused = operation.exit_code == 1 and re.search(change.error_pattern, operation.stderr)
        message = f"exit_code={operation.exit_code} stderr={operation.stderr[-600:]!r}"
        if change.must_fail:
            if not is_refused:
                report.add_violation("refusal", operation, message)
        elif change.error_pattern and is_refused:
            report.counts[f"{change.kind} (refused)"] += 1
        elif operation.exit_code and not operation.is_killed:
            is_backup = change.kind in ("backup", "verify", "restore", "restore-damaged")
            report.add_violation("P7" if is_backup else "P5", operation, message)


def is_open_attempt(write: Operation, writes: list[Operation], time: float) -> bool:
    """Whether the ingest or restripe of `write` may not have ended by `time`."""
    if not write.change or write.change.kind not in ("ingest", "part", "restripe"):
        return False
    return not any(
        other.change
        and other.change.kind in ("ingest", "commit", "abort", "restripe")
        and other.change.input_id == write.change.input_id
        and (other.exit_code == 0 and write.start <= other.start and other.end < time)
        for other in writes
    )


def check_stop_refusals(operations: list[Operation], report: Report) -> None:
    """A drain makes `check-stop` refuse 3 machines only for an attempt that began before it."""
    writes = [operation for operation in operations if operation.change]
    drain_end = 0.0
    for write in writes:
        assert write.change
        if write.change.kind == "drain":
            drain_end = write.end
        elif write.exit_code and write.change.error_pattern.startswith("ingests would fail"):
            earlier_writes = (other for other in writes if other.start < drain_end)
            if not any(is_open_attempt(other, writes, write.start) for other in earlier_writes):
                report.add_violation("P5", write, "no open ingest precedes the drain")


def check_monotonic_reads(reads: Reads, report: Report) -> None:
    """A change that one read has returned is in every later one."""
    for axis, subject in enumerate(("commits", "withdrawals")):
        counts = [
            (operation, [state[axis] for state in result.states])
            for operation, result in sorted(reads, key=lambda read: read[0].end)
            if result.states
            and not operation.backup
            and (axis == 1 or not (operation.query and operation.query.freeze))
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


def check_backups(reads: Reads, report: Report) -> None:
    """All reads of a restored backup have one state. A freeze has its own commits."""
    states: dict[str, set[tuple[int, int]]] = {}
    for operation, result in reads:
        if result.states and (name := operation.backup) and operation.query:
            earlier_states = states.get(name, set(result.states))
            common_states = earlier_states & set(result.states)
            if operation.query.freeze:
                withdrawal_counts = {count for _, count in result.states}
                common_states = {s for s in earlier_states if s[1] in withdrawal_counts}
            if not common_states:
                message = f"states={result.states} earlier={sorted(earlier_states)}"
                report.add_violation("P7", operation, message)
            elif name in states or not operation.query.freeze:
                states[name] = common_states


def check_read(record: RecordDirectory, timeline: Timeline, operation: Operation) -> ReadResult:
    return ReadCheck(record, timeline, operation).check_read()


def list_features(operation: Operation) -> list[str]:
    names = ("variants", "bounds", "all_sites", "absent_mask_field")
    features = [name for name in names if getattr(operation.query, name)]
    return features + ["backup"] * bool(operation.backup)


def check_record(
    record: RecordDirectory,
    operations: list[Operation],
    process_count: int = 1,
    checked_listings: Sequence[Operation] = (),
) -> Report:
    """`checked_listings` only give the order of concurrent commits."""
    report = Report()
    check_writes(operations, report)
    check_stop_refusals(operations, report)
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
            promise = "P7" if operation.backup else result.outcome
            report.add_violation(promise, operation, result.violation)
        elif result.outcome == "exact":
            report.counts.update(f"exact with {name}" for name in list_features(operation))
        elif MASK_ERROR.search(operation.stderr):
            report.counts["reads: refused for an absent mask field"] += 1
    check_monotonic_reads(reads, report)
    check_freezes(reads, report)
    check_backups(reads, report)
    return report
