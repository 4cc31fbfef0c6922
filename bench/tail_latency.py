"""T1: p99 per query class under ingest, 3 failed machines and repair, over the healthy p99.

The partition needs root, for a network namespace and its packet filter.
"""

import argparse
import contextlib
import dataclasses
import math
import os
import re
import signal
import subprocess
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from concurrent_ingest import add_ingest_option, open_concurrently_loaded_store
from fault.network import PacketFilter, enter_private_network
from load_records import LoadResult
from loaded_store import QUERY_MIX, LoadedStore, finish_drivers, make_parser

from harness import Cluster

FAULTS = ("kill", "pause", "partition")
# About what two threads ingest. It sizes the batch, so that the ingest spans the trace.
INGESTED_CELLS_PER_SECOND = 25e6
# Its sample names follow those of the store, whatever the size of its batches.
INGESTED_BATCH_INDEX = 1000
# By default only position-major chunks are rebuilt in the first 5 minutes.
COORDINATOR_OPTIONS = {"maintenance.grace_period_seconds": 10}
# For the drivers to load their users' certificates.
DRIVER_START_SECONDS = 2
# A driver that checks its answers takes every core from the last queries of the other drivers.
CHECK_DELAY_SECONDS = 3
# The packet filter knows the victims' connections by this group, and all others by mark 0.
VICTIM_GROUP_ID = 61000


def choose_victims(cluster: Cluster) -> list[str]:
    """Returns the 3 fullest machines with a catalog voter, and so no earlier victim."""
    status = cluster.get_status()
    sizes = {machine["name"]: machine["nodes"][0]["stored_bytes"] for machine in status["machines"]}
    return sorted(status["voter_machines"], key=lambda machine: sizes[machine])[-3:]


def get_ports(cluster: Cluster, machines: Iterable[str]) -> set[int]:
    return {
        int(port)
        for machine in machines
        for path in (cluster.directory / "config" / machine).glob("*.toml")
        for port in re.findall(r"^\w+_address = .*:(\d+)\W$", path.read_text(), re.MULTILINE)
    }


def restart_in_group(cluster: Cluster, machines: Iterable[str], group_id: int) -> None:
    cluster.kill_machines(machines)
    original_group_id = os.getgid()
    os.setgid(group_id)
    try:
        cluster.start_cluster()
    finally:
        os.setgid(original_group_id)


class TailLatencyRun:
    def __init__(
        self, store: LoadedStore, warmup_seconds: float, packet_filter: PacketFilter | None
    ) -> None:
        self.store = store
        self.cluster = store.cluster
        self.warmup_seconds = warmup_seconds
        self.packet_filter = packet_filter
        # The Unix time at which the latest trace began.
        self.start_time = 0.0
        self.victims: list[str] = []

    def start_trace(self, option_name: str, total: float) -> list[subprocess.Popen[str]]:
        """Divides the users, and `total` of the option, between as many drivers as they need."""
        user_count = len(self.store.user_config_paths)
        count = self.store.count_drivers(user_count)
        share = total / count if option_name == "rate" else math.ceil(total / count)
        self.store.read_node_counters(drops_caches=True)
        self.start_time = time.time() + DRIVER_START_SECONDS
        options = [f"--classes={QUERY_MIX}", f"--{option_name}={share}"]
        options += [f"--warmup-seconds={self.warmup_seconds}", f"--start-time={self.start_time}"]
        options.append(f"--check-delay={CHECK_DELAY_SECONDS}")
        return self.store.start_drivers(range(user_count), count, *options)

    def sleep_until(self, trace_seconds: float) -> None:
        time.sleep(max(0, self.start_time + trace_seconds - time.time()))

    def write_ingested_batch(self) -> Path:
        cell_count = INGESTED_CELLS_PER_SECOND * (self.warmup_seconds + self.store.seconds)
        sample_count = math.ceil(cell_count / self.store.cohort.site_count)
        cohort = dataclasses.replace(self.store.cohort, samples_per_batch=sample_count)
        return cohort.write_batch(self.cluster.directory.parent, INGESTED_BATCH_INDEX, index=False)

    def inject_fault(self, fault: str) -> None:
        victims = self.victims
        if fault != "partition":
            signal_number = signal.SIGKILL if fault == "kill" else signal.SIGSTOP
            self.cluster.signal_machines(victims, signal_number)
            return
        assert self.packet_filter
        victim_ports = get_ports(self.cluster, victims)
        other_ports = get_ports(self.cluster, self.cluster.get_machine_names()) - victim_ports
        for direction in ("original", "reply"):
            self.packet_filter.drop_packets(direction, [VICTIM_GROUP_ID], other_ports)
            self.packet_filter.drop_packets(direction, [0], victim_ports)

    def ingest_batch(self, path: Path) -> float:
        """Returns the time of the acknowledgment."""
        self.cluster.run_command("ingest", "--threads=2", "--batch", path.stem, path, timeout=None)
        return time.time()

    def wait_for_repair(self) -> float:
        """Returns the time at which no chunk was missing."""
        while self.cluster.get_status()["missing_chunk_count"]:
            time.sleep(1)
        return time.time()

    def run_with_fault(self, fault: str, rate: float, batch_path: Path) -> LoadResult:
        """The ingest starts during the warm-up, and 3 machines fail as the measurement begins."""
        self.victims = choose_victims(self.cluster)
        if fault == "partition":
            restart_in_group(self.cluster, self.victims, VICTIM_GROUP_ID)
        with ThreadPoolExecutor() as executor:
            load = executor.submit(finish_drivers, self.start_trace("rate", rate))
            self.sleep_until(self.warmup_seconds / 2)
            ingest = executor.submit(self.ingest_batch, batch_path)
            self.sleep_until(self.warmup_seconds)
            self.inject_fault(fault)
            fault_time = time.time()
            # Not earlier, because `status` makes the leader notice the failures.
            self.sleep_until(self.warmup_seconds + self.store.seconds + CHECK_DELAY_SECONDS)
            repair_seconds = self.wait_for_repair() - fault_time
            print(
                f"{fault}: the ingest ended after {ingest.result() - fault_time:.0f} s, "
                f"and the repair within {repair_seconds:.0f} s"
            )
            return load.result()

    def restore_cluster(self, batch_path: Path) -> None:
        if self.packet_filter:
            self.packet_filter.remove_rules()
        self.cluster.run_command("withdraw", "--yes", "--batch", batch_path.stem)
        self.cluster.kill_machines(self.victims)
        self.store.restart_nodes({"disk_bytes_per_second": 0})


def measure_faults(arguments: argparse.Namespace, packet_filter: PacketFilter | None) -> None:
    with open_concurrently_loaded_store(arguments, arguments.ingest_option) as store:
        store.cluster.coordinator_options |= COORDINATOR_OPTIONS
        store.restart_nodes()
        run = TailLatencyRun(store, arguments.warmup_seconds, packet_filter)
        rate = arguments.rate
        if not rate:
            saturated = finish_drivers(run.start_trace("concurrency", arguments.users))
            print(f"saturation: {saturated.format_throughput()}")
            rate = saturated.get_rate() / 2
        healthy = finish_drivers(run.start_trace("rate", rate))
        print(f"healthy at {rate:.1f} queries/s:\n{healthy.format_latencies()}", flush=True)
        batch_path = run.write_ingested_batch()
        for index, fault in enumerate(arguments.faults):
            if index > 0:
                store.restart_nodes()
            result = run.run_with_fault(fault, rate, batch_path)
            print(result.format_latencies(healthy), flush=True)
            if arguments.slowest:
                print(result.format_slowest_queries(), flush=True)
            run.restore_cluster(batch_path)
        batch_path.unlink()


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--rate", type=float, default=0, help="queries/s; 0 for half of saturation")
    parser.add_argument("--warmup-seconds", type=float, default=15, help="load before each run")
    parser.add_argument(
        "--slowest", action="store_true", help="describe each class's slowest query"
    )
    add_ingest_option(parser)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        packet_filter = None
        if "partition" in arguments.faults:
            if not stack.enter_context(enter_private_network()):
                parser.error("--faults partition needs the right to create a network namespace")
            packet_filter = PacketFilter([VICTIM_GROUP_ID])
        measure_faults(arguments, packet_filter)


if __name__ == "__main__":
    main()
