"""What a history shows of each change, and from when."""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace

from history.model import Matrix
from history.operations import History, Operation


@dataclass(frozen=True)
class Violation:
    promise: str
    message: str


class EarliestTimes(dict[str, float]):
    """Maps a name to the earliest time at which something was true of it, else to infinity."""

    def __missing__(self, _: str) -> float:
        return math.inf

    def record_time(self, names: Iterable[str], time: float) -> None:
        for name in names:
            self[name] = min(self[name], time)


class ChangeTimes:
    """A change takes effect between its first submission and its first acknowledgment."""

    def __init__(
        self, operations: list[Operation], get_names: Callable[[Operation], list[str]]
    ) -> None:
        self.submitted, self.acknowledged = EarliestTimes(), EarliestTimes()
        for operation in operations:
            self.submitted.record_time(get_names(operation), operation.start_time)
            if operation.succeeded:
                self.acknowledged.record_time(get_names(operation), operation.end_time)

    def overlaps_change(self, operation: Operation, name: str) -> bool:
        return (
            self.submitted[name] <= operation.end_time
            and self.acknowledged[name] >= operation.start_time
        )


class Timeline:
    def __init__(self, history: History) -> None:
        self.history = history
        self.matrix = history.matrix
        select = history.select_operations
        self.outages = select("outage")
        self.ingests = ChangeTimes(select("ingest"), lambda item: item.sample_names)
        self.withdrawals = ChangeTimes(select("withdraw"), lambda item: item.sample_names)
        self.freezes = ChangeTimes(select("create_freeze"), lambda item: [item.freeze_name])
        self.revocations = ChangeTimes(select("revoke_user"), lambda item: [item.credential])
        # Of the samples that scans returned.
        self.observed = EarliestTimes()
        for scan in select("scan"):
            self.observed.record_time(scan.returned_samples, scan.end_time)

    def get_snapshot_interval(self, read: Operation, freeze_name: str) -> tuple[float, float]:
        """Returns the period in which the batches of `read` were fixed."""
        if not freeze_name:
            return read.start_time, read.end_time
        end_time = min(self.freezes.acknowledged[freeze_name], read.end_time)
        return self.freezes.submitted[freeze_name], end_time

    def list_batch_counts(self, start_time: float, end_time: float) -> range:
        """Returns each number of batches that a snapshot of this period may have.

        The workload submits a batch only after the acknowledgment of the one before it.
        """
        required_count = submitted_count = 0
        while True:
            name = self.matrix.get_sample_names(submitted_count)[0]
            if self.ingests.submitted[name] >= end_time:
                return range(required_count, submitted_count + 1)
            submitted_count += 1
            if min(self.ingests.acknowledged[name], self.observed[name]) < start_time:
                required_count = submitted_count

    def list_matrices(self, read: Operation, sample_names: Iterable[str]) -> Iterator[Matrix]:
        """Yields the matrix after each number of withdrawals that a snapshot of `read` may have.

        The workload submits a withdrawal only after the acknowledgment of the one before it.
        `sample_names` are those that `read` has returned.
        """
        if not self.matrix.has_private_records:
            yield self.matrix
            return
        withdrawals, returned = self.withdrawals, set(sample_names)
        returned_batches = {self.matrix.parse_sample_name(name)[0] for name in returned}
        names = [name for name, time in withdrawals.submitted.items() if time <= read.end_time]
        indexes = [self.matrix.parse_sample_name(name)[0] for name in names]
        min_count = sum(withdrawals.acknowledged[name] < read.start_time for name in names)
        for count in range(min_count, len(names) + 1):
            # A read of all samples shows which are withdrawn.
            if read.sample_names or all(
                (name in returned) == (rank >= count)
                for rank, (name, index) in enumerate(zip(names, indexes, strict=True))
                if index in returned_batches
            ):
                yield replace(self.matrix, withdrawn_batch_indexes=tuple(indexes[:count]))
