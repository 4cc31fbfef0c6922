"""Disk share and Scale: useful bytes per second of concurrent cold scans, over the disks' rate.

Bytes from a node's cache or from another scan's read do not count.
"""

import argparse
from dataclasses import dataclass

from load_records import LoadResult
from loaded_store import NodeCounters, parse_node_counters, subtract_counters

from harness import get_program_path, run_program
from scenarios.report import Figures, summarize_load
from scenarios.testbed import Testbed

# Holds the site columns of all batches, so that genome scans read cells.
SITE_CACHE_BYTES = 4 << 30


def add_disk_share_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument_group("disk-share").add_argument(
        "--sweeps",
        nargs="+",
        default=["region/all=32", "genome/all=32"],
        metavar="CLASS=SCANS",
        help="each query class, with its concurrent scans on all hosts",
    )


@dataclass(frozen=True)
class Sweep:
    """The scans of a run, and the bytes of each node in the whole run and after its warm-up."""

    result: LoadResult
    run_counters: list[NodeCounters]
    interval_counters: list[NodeCounters]


def sample_interval(testbed: Testbed, start_time: float) -> list[NodeCounters]:
    store = testbed.store
    command = [get_program_path("fidelis-node-stats"), f"--config={store.cluster.config_path}"]
    command += ["--repeat-at", str(start_time), str(start_time + store.seconds)]
    _, *samples = run_program(*command, timeout=None).stdout.split("\n\n")
    return subtract_counters(*map(parse_node_counters, samples))


def run_sweep(testbed: Testbed, name: str, query_class: str, scan_count: int) -> Sweep | None:
    """Returns the sweep on the leader."""
    initial_counters = testbed.drop_caches()
    start_time = testbed.choose_start_time()
    options = (f"--classes={query_class}", f"--site-cache={SITE_CACHE_BYTES}", "--sweep")
    drivers = testbed.start_trace(scan_count, start_time, {"concurrency": scan_count}, *options)
    if not testbed.hosts.is_leader:
        testbed.finish_trace(name, drivers)
        return None
    interval_counters = sample_interval(testbed, start_time + testbed.arguments.warmup_seconds)
    result = testbed.finish_trace(name, drivers)
    run_counters = subtract_counters(initial_counters, testbed.store.read_node_counters())
    return Sweep(result, run_counters, interval_counters)


def summarize_sweep(testbed: Testbed, sweep: Sweep) -> Figures:
    disk_rate = testbed.store.disk_bytes_per_second
    request_rate = testbed.arguments.node_options.get("disk_requests_per_second")
    nodes = sweep.run_counters
    bandwidth = disk_rate * len(nodes)
    interval_bytes = sum(node.disk_bytes_read for node in sweep.interval_counters)
    utilization = interval_bytes / (bandwidth * testbed.store.seconds)

    # While a queue grows at the busiest disk, the others run at a rate that they cannot sustain.
    run_bytes = sum(node.disk_bytes_read for node in nodes)
    max_busy_seconds = max(
        node.disk_bytes_read / disk_rate
        + (node.disk_request_count / request_rate if request_rate else 0)
        for node in nodes
    )
    sustainable_utilization = run_bytes / (bandwidth * max_busy_seconds)

    # A node also reads the gaps between the requested pages, and the input of its tasks.
    gap_factor = max(1, run_bytes / sum(node.bytes_sent for node in nodes))
    result = sweep.result
    amplification = gap_factor * result.get_rate("read_bytes") / result.get_rate("useful_bytes")
    return {
        "disk_share": min(utilization, sustainable_utilization) / amplification,
        "disk_utilization": utilization,
        "sustainable_utilization": sustainable_utilization,
        "disk_amplification": amplification,
        "node_count": len(nodes),
        **summarize_load(result),
    }


def run_disk_share(testbed: Testbed) -> None:
    for sweep_option in testbed.arguments.sweeps:
        query_class, scan_count = sweep_option.split("=")
        name = f"disk-share/{query_class}"
        if sweep := run_sweep(testbed, name, query_class, int(scan_count)):
            testbed.report.add_figures(name, summarize_sweep(testbed, sweep))
