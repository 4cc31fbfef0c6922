"""T1: p99 per query class under ingest, 3 failed machines and repair, over the healthy p99.

The partition needs root, for a network namespace and its packet filter.
"""

import argparse
import contextlib
import math
import os
import re
import signal
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

from concurrent_ingest import add_ingest_option, open_concurrently_loaded_store
from fault.network import PacketFilter, enter_private_network
from load_records import LoadResult
from loaded_store import QUERY_MIX, LoadedStore, finish_load, make_parser

from harness import Cluster

FAULTS = ("kill", "pause", "partition")
# A driver has a socket for each of its users on each machine.
MAX_DRIVER_SOCKET_COUNT = 12_000
# The packet filter knows the victims' connections by this group, and all others by mark 0.
VICTIM_GROUP_ID = 61000


def get_victims(cluster: Cluster) -> list[str]:
    """The first machines hold catalog members too."""
    return cluster.get_machine_names()[:3]


def get_ports(cluster: Cluster, machines: Iterable[str]) -> set[int]:
    return {
        int(port)
        for machine in machines
        for path in (cluster.directory / "config" / machine).glob("*.toml")
        for port in re.findall(r"^\w+_address = .*:(\d+)\W$", path.read_text(), re.MULTILINE)
    }


def restart_victims(cluster: Cluster, group_id: int) -> None:
    cluster.kill_machines(get_victims(cluster))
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

    def run_trace(self, option_name: str, total: float) -> LoadResult:
        """Divides the users, and `total` of the option, between as many drivers as they need."""
        user_count = len(self.store.user_config_paths)
        count = math.ceil(user_count * self.cluster.machine_count / MAX_DRIVER_SOCKET_COUNT)
        share = total / count if option_name == "rate" else math.ceil(total / count)
        options = [f"--classes={QUERY_MIX}", f"--{option_name}={share}", f"--shard-count={count}"]
        options.append(f"--warmup-seconds={self.warmup_seconds}")
        self.store.read_node_counters(drops_caches=True)
        drivers = [
            self.store.start_load(*options, f"--shard-index={i}", users=slice(i, None, count))
            for i in range(count)
        ]
        with ThreadPoolExecutor(count) as executor:
            return merge_results(list(executor.map(finish_load, drivers)))

    def inject_fault(self, fault: str) -> None:
        victims = get_victims(self.cluster)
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

    def run_with_fault(self, fault: str, rate: float) -> LoadResult:
        """Fails 3 machines a third into the trace, while a batch is ingested."""
        path = self.store.write_batch(self.store.batch_count)
        if fault == "partition":
            restart_victims(self.cluster, VICTIM_GROUP_ID)
        ingest_arguments = ("ingest", "--threads=2", "--batch", path.stem, path)
        with ThreadPoolExecutor() as executor:
            load = executor.submit(self.run_trace, "rate", rate)
            time.sleep(self.warmup_seconds)
            ingest = executor.submit(self.cluster.run_command, *ingest_arguments, timeout=None)
            time.sleep(self.store.seconds / 3)
            self.inject_fault(fault)
            fault_time = time.monotonic()
            ingest.result()
            self.cluster.wait_for_chunks(timeout=3600)
            print(f"{fault}: ingest and rebuild ended after {time.monotonic() - fault_time:.1f} s")
            result = load.result()
        path.unlink()
        if self.packet_filter:
            self.packet_filter.remove_rules()
        restart_victims(self.cluster, os.getgid())
        self.cluster.run_command("withdraw", "--yes", "--batch", path.stem)
        self.cluster.wait_for_chunks(timeout=3600)
        return result


def merge_results(results: Sequence[LoadResult]) -> LoadResult:
    return LoadResult(
        [record for result in results for record in result.records],
        max(result.start_time for result in results),
        min(result.end_time for result in results),
        sum(result.client_core_count for result in results),
    )


def measure_faults(arguments: argparse.Namespace, packet_filter: PacketFilter | None) -> None:
    with open_concurrently_loaded_store(arguments, arguments.ingest_option) as store:
        store.restart_nodes()
        run = TailLatencyRun(store, arguments.warmup_seconds, packet_filter)
        rate = arguments.rate
        if not rate:
            saturated = run.run_trace("concurrency", arguments.users)
            print(f"saturation: {saturated.format_throughput()}")
            rate = saturated.get_rate() / 2
        healthy = run.run_trace("rate", rate)
        print(f"healthy at {rate:.1f} queries/s:\n{healthy.format_latencies()}", flush=True)
        for fault in arguments.faults:
            print(run.run_with_fault(fault, rate).format_latencies(healthy), flush=True)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--rate", type=float, default=0, help="queries/s; 0 for half of saturation")
    parser.add_argument("--warmup-seconds", type=float, default=15, help="load before each run")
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
