"""A faulty cluster with a recorded workload."""

import copy
import math
import time
from dataclasses import dataclass

from faulty_cluster import FaultyCluster
from history.checker import find_violations, format_violations
from history.operations import History
from history.workload import Workload

from harness import wait_until

# It only bounds a hang; it is far above any expected duration, under a sanitizer too.
TIMEOUT_SECONDS = 180


@dataclass
class Scenario:
    faults: FaultyCluster
    workload: Workload

    def __post_init__(self) -> None:
        self.cluster = self.faults.cluster
        self.client = self.workload.client
        self.history = self.client.history
        self.last_check_time = -math.inf

    def count_operations(self, kind: str, *, only_succeeded: bool = False) -> int:
        return len(self.history.select_operations(kind, only_succeeded=only_succeeded))

    def wait_for_scans(self, scan_count: int = 12) -> None:
        """Waits until this many more scans have ended, in whatever way."""
        target_count = self.count_operations("scan") + scan_count
        wait_until(lambda: self.count_operations("scan") >= target_count, TIMEOUT_SECONDS, "scans")

    def wait_for_batches(self, batch_count: int = 2) -> None:
        """Waits for more acknowledgments. Of 2, the second began after this call."""
        target_count = self.workload.batch_count + batch_count
        wait_until(lambda: self.workload.batch_count >= target_count, TIMEOUT_SECONDS, "batches")

    def wait_for_progress(self) -> None:
        self.wait_for_batches()
        self.wait_for_scans()

    def wait_for_repair(self) -> None:
        self.cluster.wait_for_chunks(TIMEOUT_SECONDS)

    def assert_recent_promises(self) -> None:
        """Checks what ended since the last call, to fail early. It does not replace finish_run().

        It misses a query that had ended, but was not yet recorded, at the last call.
        """
        min_end_time, self.last_check_time = self.last_check_time, time.monotonic()
        # Otherwise a long check adds enough operations to make the next one longer.
        with self.workload.suspend_clients():
            self.assert_promises(min_end_time=min_end_time)

    def assert_promises(
        self, *, is_finished: bool = False, min_end_time: float = -math.inf
    ) -> None:
        # The clients may still be running.
        history = History(self.history.matrix, [*map(copy.copy, self.history.operations[:])])
        violations = find_violations(history, is_finished=is_finished, min_end_time=min_end_time)
        assert not violations, format_violations(violations)

    def finish_run(self) -> None:
        """Stops the load, waits for repair, scans both layouts, and checks the history."""
        self.workload.stop_clients()
        wait_error = self.workload.scan_whole_matrix(TIMEOUT_SECONDS)
        self.assert_promises(is_finished=True)
        assert not wait_error
        # A shorter run has too few queries, any one of which may have avoided a slow node.
        if len(self.workload.list_sparse_batches()) > 1:
            for kind in ("count", "calls"):
                queries = self.history.select_operations(kind)
                assert any(query.has_read_sparse_chunks for query in queries), kind
