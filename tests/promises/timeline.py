"""Derives from the record which states of the store each read may have seen."""

import graphlib
import heapq
import itertools
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace

from promises.operations import Change, Operation, RecordDirectory


@dataclass(frozen=True)
class Effect:
    """A change that becomes visible between `start` and `end`, which is its acknowledgment."""

    change: Change
    start: float
    end: float


@dataclass(frozen=True)
class BatchState:
    name: str
    input_id: str
    unlisted: str
    withdrawn_samples: frozenset[str] = frozenset()
    kept_info_key: str = ""


def collect_effects(operations: Iterable[Operation], kinds: Sequence[str]) -> list[Effect]:
    """Joins the repetitions of each write."""
    effects: dict[str, Effect] = {}
    for operation in operations:
        change = operation.change
        if change and change.kind in kinds and not change.must_fail:
            first = effects.get(repr(change), Effect(change, operation.start, math.inf))
            end = operation.end if operation.exit_code == 0 else math.inf
            effects[repr(change)] = replace(first, end=min(first.end, end))
    return list(effects.values())


def get_input_id(sample_name: str) -> str:
    return sample_name.partition("_")[0]


def sort_commits(commits: list[Effect], listings: Iterable[list[str]]) -> list[Effect]:
    """Orders concurrent commits as the listings of input IDs do. Raises graphlib.CycleError."""
    by_id = {effect.change.input_id: effect for effect in commits}
    sorter = graphlib.TopologicalSorter(
        {key: [k for k in by_id if by_id[k].end < effect.start] for key, effect in by_id.items()}
    )
    for listing in listings:
        for earlier, later in itertools.pairwise(key for key in listing if key in by_id):
            sorter.add(later, earlier)
    sorter.prepare()
    ready: list[tuple[float, str]] = []
    ordered = []
    while sorter.is_active():
        for key in sorter.get_ready():
            heapq.heappush(ready, (by_id[key].end, key))
        _, key = heapq.heappop(ready)
        ordered.append(by_id[key])
        sorter.done(key)
    return ordered


def find_prefix_lengths(effects: Sequence[Effect], start: float, end: float) -> range:
    """Returns how many of `effects` may be visible at some time between `start` and `end`."""
    least = max((index + 1 for index, e in enumerate(effects) if e.end < start), default=0)
    most = next((index for index, e in enumerate(effects) if e.start > end), len(effects))
    return range(least, most + 1)


class Timeline:
    """A state is a prefix of `commits` and a prefix of `withdrawals`, which one client issues."""

    def __init__(self, record: RecordDirectory, operations: list[Operation]) -> None:
        listings = (
            list(dict.fromkeys(map(get_input_id, record.read_output(name).split())))
            for operation in operations
            if operation.query and operation.query.command == "samples"
            for name in operation.output_names
        )
        self.commits = sort_commits(collect_effects(operations, ["ingest", "commit"]), listings)
        self.withdrawals = []
        for effect in collect_effects(operations, ["withdraw-samples", "withdraw-batch"]):
            # The decision on the INFO keys may become visible after the withdrawal.
            if effect.change.keep_info:
                self.withdrawals.append(
                    replace(effect, change=replace(effect.change, keep_info=""))
                )
            self.withdrawals.append(effect)
        self.freezes = {e.change.name: e for e in collect_effects(operations, ["freeze"])}
        self.backups = {e.change.name: e for e in collect_effects(operations, ["backup"])}

    def get_state(self, commit_count: int, withdrawal_count: int) -> list[BatchState]:
        changes = (effect.change for effect in self.commits[:commit_count])
        batches = {c.input_id: BatchState(c.name, c.input_id, c.unlisted) for c in changes}
        for change in (effect.change for effect in self.withdrawals[:withdrawal_count]):
            if change.kind == "withdraw-batch":
                batches.pop(change.input_id, None)
            elif batch := batches.get(change.input_id):
                batches[change.input_id] = replace(
                    batch,
                    withdrawn_samples=batch.withdrawn_samples | set(change.samples),
                    kept_info_key=change.keep_info,
                )
        return list(batches.values())
