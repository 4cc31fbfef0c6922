"""Measures the useful bytes per second of concurrent cold scans, over the disks' bandwidth."""

import argparse
import math
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

from loaded_store import LoadedStore, NodeCounters, finish_drivers, parse_node_counters

from harness import get_program_path, run_program

# For the drivers to start, and for the sampler to connect.
START_DELAY_SECONDS = 2


def add_throughput_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--warmup-seconds", type=float, default=10, help="load before each run")
    parser.add_argument("--memory-limit", type=int, default=4096, help="MiB per scan")
    parser.add_argument("--classes", nargs="+", default=["region/all", "genome/all"])


def list_disk_bytes(
    before: Mapping[int, NodeCounters], after: Mapping[int, NodeCounters]
) -> list[int]:
    return [after[node].disk_bytes_read - before[node].disk_bytes_read for node in before]


def measure_throughput(
    store: LoadedStore, query_class: str, concurrency: int, arguments: argparse.Namespace
) -> float:
    """Prints and returns the ratio. The nodes must run with share_reads=false.

    Each user is a process, since a process bounds its bytes in flight. The disks' counters give the
    bytes of the measured interval, and the finished scans the useful share of those bytes.
    """
    user_count = len(store.user_config_paths)
    start_time = time.time() + START_DELAY_SECONDS
    interval_start = start_time + arguments.warmup_seconds
    options = [
        f"--classes={query_class}",
        f"--concurrency={math.ceil(concurrency / user_count)}",
        f"--start-time={start_time}",
        f"--warmup-seconds={arguments.warmup_seconds}",
        f"--memory-limit={arguments.memory_limit << 20}",
        # Holds the site columns of all batches, so that genome scans read cells.
        f"--site-cache={4 << 30}",
        "--sweep",
    ]
    initial = store.read_node_counters()
    drivers = store.start_drivers(range(user_count), user_count, *options)
    with ThreadPoolExecutor() as executor:
        pending_result = executor.submit(finish_drivers, drivers)
        command = [get_program_path("fidelis-node-stats"), f"--config={store.cluster.config_path}"]
        command += ["--repeat-at", interval_start, interval_start + store.seconds]
        samples = run_program(*command, timeout=None).stdout.split("\n\n")
        result = pending_result.result()

    records = result.records
    disk_bytes = list_disk_bytes(initial, store.read_node_counters())
    bandwidth = store.disk_bytes_per_second * len(disk_bytes)
    useful_bytes = sum(record.useful_bytes for record in records)
    amplification = sum(disk_bytes) / useful_bytes
    imbalance = max(disk_bytes) * len(disk_bytes) / sum(disk_bytes)
    interval_bytes = sum(list_disk_bytes(*map(parse_node_counters, samples[1:])))
    utilization = interval_bytes / (bandwidth * store.seconds)
    # While queues build up at the busiest disk, the others run at a rate that they cannot keep.
    ratio = min(utilization, 1 / imbalance) / amplification
    run_seconds = max(record.arrival_time + record.seconds for record in records) - start_time
    cells_per_byte = sum(record.cell_count for record in records) / useful_bytes
    print(
        f"  {query_class}: useful / bandwidth = {ratio:.3f}, or "
        f"{useful_bytes / run_seconds / bandwidth:.3f} with the cold start and the last scans\n"
        f"    disk utilization {utilization:.3f}, busiest disk / mean {imbalance:.3f}, "
        f"read amplification {amplification:.3f}; {len(records)} scans in {run_seconds:.0f} s, "
        f"{ratio * bandwidth * cells_per_byte / 1e6:.0f} M cells/s, "
        f"{result.client_core_count:.1f} client cores",
        flush=True,
    )
    return ratio
