"""T8: 80 concurrent scans of one region, with read sharing off and on.

The hot scans run on cores of their own, as they would on their users' machines.
"""

import argparse
import contextlib
import dataclasses
import math
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from concurrent_ingest import add_ingest_option, open_concurrently_loaded_store
from load_records import LoadResult
from loaded_store import LoadedStore, finish_drivers, make_parser, subtract_counters

# So steep that every query draws the most popular gene.
HOT_OPTIONS = ("--classes=region/all", "--zipf=100")
OTHER_OPTIONS = ("--classes=variant/all,region/gt", "--zipf=0")


@contextlib.contextmanager
def use_cores(cores: list[int]) -> Iterator[None]:
    """Processes that start inside the context inherit `cores`."""
    original_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, original_cores)


class HotRegionRun:
    def __init__(
        self, store: LoadedStore, arguments: argparse.Namespace, hot_cores: list[int]
    ) -> None:
        self.store = store
        self.arguments = arguments
        self.hot_cores = hot_cores

    def start_hot_scans(self, *, repeats: bool) -> list[subprocess.Popen[str]]:
        scan_count: int = self.arguments.hot_scans
        driver_count = self.store.count_drivers(scan_count)
        share = math.ceil(scan_count / driver_count)
        options = [*HOT_OPTIONS, f"--concurrency={share}"]
        options += [] if repeats else [f"--queries={share}"]
        with use_cores(self.hot_cores):
            return self.store.start_drivers(range(scan_count), driver_count, *options)

    def run_other_users(self) -> LoadResult:
        users = range(self.arguments.hot_scans, self.arguments.users)
        driver_count = self.store.count_drivers(len(users))
        options = [*OTHER_OPTIONS, f"--rate={self.arguments.rate / driver_count}"]
        options.append(f"--warmup-seconds={self.arguments.warmup_seconds}")
        return finish_drivers(self.store.start_drivers(users, driver_count, *options))

    def measure_burst(self) -> None:
        before = self.store.read_node_counters(drops_caches=True)
        records = finish_drivers(self.start_hot_scans(repeats=False)).records
        nodes = subtract_counters(before, self.store.read_node_counters())
        disk_bytes = sum(node.disk_bytes_read for node in nodes)
        sent_bytes = [node.bytes_sent for node in nodes]
        print(
            f"  {len(records)} scans in {max(record.seconds for record in records):.2f} s; "
            f"disk bytes / region bytes = {disk_bytes / records[0].useful_bytes:.2f}, "
            f"where one scan reads {records[0].read_bytes / records[0].useful_bytes:.2f}; "
            f"busiest egress / mean = {max(sent_bytes) * len(sent_bytes) / sum(sent_bytes):.2f}",
            flush=True,
        )

    def measure_other_users(self) -> None:
        self.store.read_node_counters(drops_caches=True)
        normal = self.run_other_users()
        self.store.read_node_counters(drops_caches=True)
        with ThreadPoolExecutor() as executor:
            pending_others = executor.submit(self.run_other_users)
            # The hot scans' cold start falls into the measured interval.
            time.sleep(self.arguments.warmup_seconds)
            hot = finish_drivers(self.start_hot_scans(repeats=True))
        print(f"  hot scans: {hot.format_throughput()}")
        others = pending_others.result()
        print(f"  other users:\n{others.format_latencies(normal)}")
        settled_time = others.start_time + self.arguments.warmup_seconds
        settled = dataclasses.replace(others, start_time=settled_time)
        print(f"  after the hot scans' warm-up:\n{settled.format_latencies(normal)}", flush=True)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--sharing", nargs="+", choices=("off", "on"), default=["off", "on"])
    parser.add_argument(
        "--hot-scans", type=int, default=80, help="one user each; other users run lookups"
    )
    parser.add_argument("--hot-cores", type=int, default=8, help="cores of all hot scans")
    parser.add_argument("--rate", type=float, default=50, help="the other users' queries/s")
    parser.add_argument("--warmup-seconds", type=float, default=5, help="of each group of users")
    parser.add_argument(
        "--cache-size", type=float, default=4, help="MiB per node; must hold its part of the region"
    )
    add_ingest_option(parser)
    arguments = parser.parse_args()
    if arguments.warmup_seconds >= arguments.seconds:
        parser.error(f"--warmup-seconds={arguments.warmup_seconds} must be less than --seconds")
    cores = sorted(os.sched_getaffinity(0))
    if not 0 < arguments.hot_cores < len(cores):
        parser.error(f"--hot-cores={arguments.hot_cores} must be from 1 to {len(cores) - 1}")
    with open_concurrently_loaded_store(arguments, arguments.ingest_option) as store:
        run = HotRegionRun(store, arguments, cores[: arguments.hot_cores])
        cache_bytes = int(arguments.cache_size * 2**20)
        for sharing in arguments.sharing:
            print(f"read sharing {sharing}", flush=True)
            with use_cores(cores[arguments.hot_cores :]):
                store.restart_nodes(
                    {"share_reads": sharing == "on", "cache_size_bytes": cache_bytes}
                )
                run.measure_burst()
                if arguments.users > arguments.hot_scans:
                    run.measure_other_users()


if __name__ == "__main__":
    main()
