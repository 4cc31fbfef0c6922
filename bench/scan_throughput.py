"""Measures the useful bytes per second of concurrent cold scans, over the disks' bandwidth."""

import argparse
import math
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from load_records import LoadResult
from loaded_store import (
    LoadedStore,
    NodeCounters,
    finish_drivers,
    parse_node_counters,
    subtract_counters,
)

from harness import get_program_path, run_program

# For the drivers to start.
START_DELAY_SECONDS = 2
# Holds the site columns of all batches, so that genome scans read cells.
SITE_CACHE_BYTES = 4 << 30


def add_throughput_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--warmup-seconds", type=float, default=10, help="load before each run")
    parser.add_argument("--memory-limit", type=int, default=4096, help="MiB per scan")
    parser.add_argument("--classes", nargs="+", default=["region/all", "genome/all"])


@dataclass(frozen=True)
class Workload:
    query_class: str
    # Scans at a time, of all users together.
    concurrency: int
    # Each user is a process, with its own caches and its own bound on the bytes in flight.
    user_count: int


@dataclass(frozen=True)
class Sweep:
    """The scans of a run, and the bytes of each node in the whole run and after its warm-up."""

    result: LoadResult
    run_bytes: list[NodeCounters]
    interval_bytes: list[NodeCounters]


def run_sweep(store: LoadedStore, workload: Workload, arguments: argparse.Namespace) -> Sweep:
    initial = store.read_node_counters(drops_caches=True)
    start_time = time.time() + START_DELAY_SECONDS
    drivers = store.start_drivers(
        range(workload.user_count),
        workload.user_count,
        f"--classes={workload.query_class}",
        f"--concurrency={math.ceil(workload.concurrency / workload.user_count)}",
        f"--start-time={start_time}",
        f"--warmup-seconds={arguments.warmup_seconds}",
        f"--memory-limit={arguments.memory_limit << 20}",
        f"--site-cache={SITE_CACHE_BYTES}",
        "--sweep",
    )
    interval_start = start_time + arguments.warmup_seconds
    command = [get_program_path("fidelis-node-stats"), f"--config={store.cluster.config_path}"]
    command += ["--repeat-at", str(interval_start), str(interval_start + store.seconds)]
    with ThreadPoolExecutor() as executor:
        pending_result = executor.submit(finish_drivers, drivers)
        _, *samples = run_program(*command, timeout=None).stdout.split("\n\n")
    return Sweep(
        pending_result.result(),
        subtract_counters(initial, store.read_node_counters()),
        subtract_counters(*map(parse_node_counters, samples)),
    )


def get_busy_seconds(store: LoadedStore, node: NodeCounters) -> float:
    """Returns the time that the emulated disk took for the traffic of `node`."""
    request_rate = float(str(store.cluster.node_options["disk_requests_per_second"]))
    seek_seconds = node.disk_request_count / request_rate if request_rate else 0
    return seek_seconds + node.disk_bytes_read / store.disk_bytes_per_second


def measure_throughput(
    store: LoadedStore, workload: Workload, arguments: argparse.Namespace
) -> float:
    """Prints and returns the ratio. Bytes from a cache or from another scan's read do not count."""
    sweep = run_sweep(store, workload, arguments)
    result = sweep.result
    bandwidth = store.disk_bytes_per_second * len(sweep.run_bytes)
    disk_bytes = sum(node.disk_bytes_read for node in sweep.interval_bytes)
    utilization = disk_bytes / (bandwidth * store.seconds)
    run_bytes = [node.disk_bytes_read for node in sweep.run_bytes]
    imbalance = max(run_bytes) * len(run_bytes) / sum(run_bytes)
    # A node also reads the short gaps between the requested pages.
    gap_factor = max(1, sum(run_bytes) / sum(node.bytes_sent for node in sweep.run_bytes))
    amplification = gap_factor * result.get_rate("read_bytes") / result.get_rate("useful_bytes")
    # While queues build up at the busiest disk, the others run at a rate that they cannot keep.
    busy_seconds = max(get_busy_seconds(store, node) for node in sweep.run_bytes)
    sustainable_utilization = sum(run_bytes) / (bandwidth * busy_seconds)
    ratio = min(utilization, sustainable_utilization) / amplification
    cell_rate = ratio * bandwidth * result.get_rate("cell_count") / result.get_rate("useful_bytes")
    print(
        f"  {workload.query_class}: useful / bandwidth = {ratio:.3f}; disk bytes / bandwidth = "
        f"{utilization:.3f}; busiest disk / mean = {imbalance:.3f}; "
        f"read amplification = {amplification:.3f}; {len(result.records)} scans, "
        f"{cell_rate / 1e6:.0f} M cells/s, {result.client_core_count:.1f} client cores",
        flush=True,
    )
    return ratio
