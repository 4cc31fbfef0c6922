"""A round gives up to 3 machines a fault each, at random moments, and then lets them recover."""

import contextlib
import time
from collections import Counter
from collections.abc import Callable, Sequence

from compaction import compact_raft_log, compact_revisions
from disk_images import DiskImages
from scenario import TIMEOUT_SECONDS, Scenario

from harness import wait_until

Fault = Callable[["FaultRounds", str], None]


class FaultRounds:
    def __init__(self, scenario: Scenario, images: DiskImages, compacts_raft_log: bool) -> None:
        self.scenario = scenario
        self.images = images
        self.faults = scenario.faults
        self.cluster = scenario.cluster
        self.generator = scenario.faults.generator
        # Whether each round compacts etcd's revisions, and whether its Raft log too.
        self.is_compacting = False
        self.compacts_raft_log = compacts_raft_log
        # By the name of the mutation and the kind of file.
        self.mutation_counts: Counter[tuple[str, str]] = Counter()
        # A fault sets these for its round. The callbacks of `undo` end the faults.
        self.undo = contextlib.ExitStack()
        self.needs_repair = self.needs_scrub = False

    def log_step(self, text: str) -> None:
        """Prints both the time of the history and that of the servers' logs."""
        print(f"{time.monotonic():.3f} {time.strftime('%T')} {text}", flush=True)

    def compact_etcd(self) -> None:
        self.log_step("compact_etcd")
        if self.compacts_raft_log:
            compact_raft_log(self.cluster)
        compact_revisions(self.cluster, self.faults.machines)

    def run_round(self, chosen_faults: Sequence[Fault]) -> None:
        scenario, generator = self.scenario, self.generator
        if self.is_compacting:
            self.compact_etcd()
        victims = self.faults.choose_victims() if generator.random() < 0.5 else []
        victims = victims or generator.sample(self.faults.machines, 3)
        with self.undo:
            for machine, inject_fault in zip(victims, chosen_faults, strict=True):
                self.log_step(f"{inject_fault.__name__} {machine}")
                inject_fault(self, machine)
                scenario.wait_for_scans(generator.randrange(4))
            scenario.wait_for_batches(generator.randrange(3))
            scenario.wait_for_scans(generator.randrange(10))
            if self.is_compacting:
                # The victims cannot catch up on the revisions that they missed.
                compact_revisions(self.cluster, self.faults.get_other_machines(victims))
        self.restore_cluster()

    def are_all_nodes_writable(self) -> bool:
        machines = self.cluster.get_status()["machines"]
        return all(node["is_writable"] for machine in machines for node in machine["nodes"])

    def restore_cluster(self) -> None:
        """Returns once 3 further faults are safe, and checks the history."""
        self.log_step("restore_cluster")
        self.cluster.start_cluster()
        wait_until(self.are_all_nodes_writable, description="writable nodes")
        if self.needs_scrub:
            self.cluster.run_command("admin", "scrub")
        if self.needs_repair or self.needs_scrub:
            self.scenario.wait_for_repair()
            wait_until(self.faults.has_seven_running_voters, TIMEOUT_SECONDS, "7 voters")
        self.needs_repair = self.needs_scrub = False
        self.scenario.assert_recent_promises()
