"""Repair: its sources and bytes after 3 machines have failed, and what it costs the scans."""

import argparse
import contextlib
import dataclasses
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import Any

from concurrent_ingest import WAIT_TIMEOUT

from harness import Cluster
from scenarios.local_faults import choose_victims
from scenarios.node_traffic import (
    MAINTENANCE_CLASS,
    SCAN_CLASS,
    ClusterTraffic,
    read_traffic,
    subtract_traffic,
)
from scenarios.report import Figures
from scenarios.testbed import Testbed, sleep_until

# Uniformly drawn genes miss the nodes' caches, and so saturate the disks.
SCAN_OPTIONS = ("--classes=region/all", "--zipf=0")
POLL_INTERVAL_SECONDS = 0.5


def add_repair_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("repair").add_argument
    add_option("--repair-timeout", type=float, default=600, help="seconds until a partial report")


@dataclasses.dataclass(frozen=True)
class Sample:
    unix_time: float
    traffic: ClusterTraffic


def take_sample(cluster: Cluster, unix_time: float = 0) -> Sample:
    sleep_until(unix_time)
    return Sample(time.time(), read_traffic(cluster))


def poll_repair(cluster: Cluster, end_time: float) -> Mapping[str, Any]:
    """Returns the status once no chunk is missing, or at `end_time`."""
    while int((status := cluster.get_status())["missing_chunk_count"]) and time.time() < end_time:
        sleep_until(min(end_time, time.time() + POLL_INTERVAL_SECONDS))
    return status


@contextlib.contextmanager
def resume_without_grace_period(cluster: Cluster) -> Iterator[None]:
    cluster.run_command("admin", "resume-maintenance")
    with cluster.start_command("wait") as process:
        try:
            yield
        finally:
            process.kill()


def summarize_transfers(old_repair: Mapping[str, Any], repair: Mapping[str, Any]) -> Figures:
    """Takes two statuses of one maintenance leader. The peak dates from its election."""
    data, parity = (
        {key: int(value) - int(old_repair[name][key]) for key, value in repair[name].items()}
        for name in ("repaired_data", "repaired_parity")
    )
    written_bytes = data["bytes_written"] + parity["bytes_written"]
    return {
        "data_chunk_count": data["chunk_count"],
        "parity_chunk_count": parity["chunk_count"],
        "sources_per_data_chunk": data["source_count"] / max(1, data["chunk_count"]),
        "max_source_machine_count": int(repair["peak_source_machine_count"]),
        "parity_share": parity["bytes_written"] / max(1, written_bytes),
        "data_read_to_lost": data["bytes_read"] / max(1, data["bytes_written"]),
        "read_to_lost": (data["bytes_read"] + parity["bytes_read"]) / max(1, written_bytes),
    }


def observe_repair(testbed: Testbed, window_start_time: float) -> tuple[Figures, list[Sample]]:
    """Resumes maintenance after `--seconds` of scans.

    The three samples bound the scans without the repair, and those during it.
    """
    cluster, seconds = testbed.store.cluster, testbed.store.seconds
    resume_time = window_start_time + seconds
    # A sample returns only after its calls to the failed machines have timed out.
    with ThreadPoolExecutor() as executor:
        times = (window_start_time, resume_time)
        samples = [executor.submit(take_sample, cluster, unix_time) for unix_time in times]
        sleep_until(resume_time - seconds / 2)
        old_status = cluster.get_status()
        lost_bytes = int(old_status["missing_bytes"])
        if lost_bytes == 0:
            raise SystemExit("nothing to repair: missing_bytes=0")
        sleep_until(resume_time)
        with resume_without_grace_period(cluster):
            status = poll_repair(cluster, resume_time + seconds)
            samples.append(executor.submit(take_sample, cluster))
            window_missing_bytes = int(status["missing_bytes"])
            status = poll_repair(cluster, resume_time + testbed.arguments.repair_timeout)
            repair_seconds = time.time() - resume_time
    figures = {
        "lost_bytes": lost_bytes,
        "seconds": repair_seconds,
        "repaired_share": 1 - int(status["missing_bytes"]) / lost_bytes,
        "repaired_share_during_scans": 1 - window_missing_bytes / lost_bytes,
        **summarize_transfers(old_status["repair"], status["repair"]),
    }
    return figures, [sample.result() for sample in samples]


def compare_scans(samples: list[Sample]) -> Figures:
    """Uses the nodes' counters, because one query may span both windows."""
    figures: Figures = {}
    for name, (start, end) in zip(("paused", "repairing"), pairwise(samples), strict=True):
        seconds = end.unix_time - start.unix_time
        traffic = subtract_traffic(start.traffic, end.traffic)
        figures[f"{name}_seconds"] = seconds
        figures[f"{name}_sent_bytes_per_second"] = traffic.sent_bytes[SCAN_CLASS] / seconds
        figures[f"{name}_disk_bytes_per_second"] = traffic.read_bytes[SCAN_CLASS] / seconds
    repair_bytes = traffic.read_bytes[MAINTENANCE_CLASS] + traffic.written_bytes[MAINTENANCE_CLASS]
    figures["repair_disk_bytes_per_second"] = repair_bytes / seconds
    for kind in ("sent", "disk"):
        rates = [figures[f"{name}_{kind}_bytes_per_second"] for name in ("repairing", "paused")]
        figures[f"{kind}_bytes_kept"] = rates[0] / max(1, rates[1])
    return figures


def run_repair(testbed: Testbed) -> None:
    """The machines of an existing cluster fail at `--fault-time`, or are down already."""
    arguments, cluster = testbed.arguments, testbed.store.cluster
    is_leader = testbed.hosts.is_leader
    with contextlib.ExitStack() as stack:
        if not arguments.config:
            stack.callback(cluster.wait_for_chunks, WAIT_TIMEOUT)
            stack.callback(cluster.start_cluster)
        if is_leader:
            cluster.run_command("admin", "pause-maintenance")
            stack.callback(cluster.run_command, "admin", "resume-maintenance")
        if not arguments.config:
            cluster.kill_machines(choose_victims(cluster))
        start_time = max(testbed.choose_start_time(), arguments.fault_time or 0)
        options = (*SCAN_OPTIONS, f"--seconds={2 * arguments.seconds}")
        totals = {"concurrency": arguments.users}
        drivers = testbed.start_trace(arguments.users, start_time, totals, *options)
        with ThreadPoolExecutor(1) as executor:
            load = executor.submit(testbed.finish_trace, "repair", drivers)
            if is_leader:
                figures, samples = observe_repair(testbed, start_time + arguments.warmup_seconds)
                testbed.report.add_figures("repair", figures)
                testbed.report.add_figures("repair/scans", compare_scans(samples))
            load.result()
