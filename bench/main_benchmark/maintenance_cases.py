"""Lag and Rebuild: what maintenance gets of saturated disks, and what it costs the scans."""

import dataclasses
import functools
from concurrent.futures import ThreadPoolExecutor

from concurrent_ingest import WAIT_TIMEOUT
from scenarios.local_faults import choose_victims
from scenarios.report import Figures
from scenarios.testbed import sleep_until

from harness import Cluster, wait_until
from main_benchmark.devices import DeviceSpeed
from main_benchmark.resources import ResourceMonitor, summarize_servers
from main_benchmark.store import ingest_batches
from main_benchmark.workload import Window, Workload

SAMPLE_COUNT = 90


def read_missing_bytes(cluster: Cluster) -> int:
    status = cluster.get_status()
    return int(status["missing_bytes"]) + int(status["lagging_bytes"])


def make_batches_lag(workload: Workload, cluster: Cluster) -> None:
    """Ingests the last batches again, and leaves maintenance paused before their transposition."""
    if not workload.hosts.is_leader:
        return
    batches = workload.store.shape.list_gene_batches()[-workload.arguments.lagging_batches :]
    workload.set_disk_speed(cluster, DeviceSpeed())
    for batch in batches:
        cluster.run_command("withdraw", "--yes", "--batch", batch.name)
    cluster.wait_for_chunks(WAIT_TIMEOUT)
    cluster.run_command("admin", "pause-maintenance")
    ingest_batches(cluster, batches, "--allow-reused-names")
    workload.set_disk_speed(cluster, workload.disk_speed)


def resume_maintenance(cluster: Cluster, window: Window) -> Figures:
    missing_bytes = read_missing_bytes(cluster)
    sleep_until(window.start_time)
    cluster.run_command("admin", "resume-maintenance")
    return {"missing_bytes": missing_bytes}


def observe_maintenance(workload: Workload, cluster: Cluster, window: Window) -> Figures:
    """Compares the first half of the window, with maintenance paused, with the time that it works.

    That time ends with its last transfer, because a dead machine's primaries stay missing during
    their grace period.
    """
    resume_time = (window.start_time + window.end_time) / 2
    step = (window.end_time - resume_time) / SAMPLE_COUNT
    times = [window.start_time, *(resume_time + index * step for index in range(SAMPLE_COUNT + 1))]
    with ThreadPoolExecutor(1) as executor:
        samples = executor.submit(ResourceMonitor(cluster, [], []).take_samples, *times)
        figures = resume_maintenance(cluster, dataclasses.replace(window, start_time=resume_time))
    first_sample, resume_sample, *later_samples = samples.result()
    intervals = [summarize_servers(resume_sample, sample) for sample in later_samples]

    def get_transferred_bytes(interval: Figures) -> int:
        return int(interval["maintenance_read_bytes"] + interval["maintenance_written_bytes"])

    paused = summarize_servers(first_sample, resume_sample)
    working = max(intervals, key=get_transferred_bytes)
    seconds = working["seconds"]
    paused_scan_rate = max(1, paused["scan_disk_bytes"]) / paused["seconds"]
    return {
        **figures,
        "restored_bytes": figures["missing_bytes"] - read_missing_bytes(cluster),
        "maintenance_seconds": seconds,
        "built_bytes_per_second": working["maintenance_written_bytes"] / seconds,
        "maintenance_share": get_transferred_bytes(working) / seconds / workload.disk_bandwidth,
        "scan_throughput_kept": working["scan_disk_bytes"] / seconds / paused_scan_rate,
    }


def measure_maintenance(case: str, workload: Workload, cluster: Cluster) -> None:
    traces = workload.make_closed_loop(workload.mix, workload.arguments.users)
    workload.measure_load(
        case, cluster, traces, functools.partial(observe_maintenance, workload, cluster)
    )


def run_transposition(workload: Workload) -> None:
    with workload.open_cluster() as cluster:
        make_batches_lag(workload, cluster)
        measure_maintenance("transposition", workload, cluster)


def run_rebuild(workload: Workload) -> None:
    """In an existing cluster, it waits until a machine is down."""
    with workload.open_cluster() as cluster:
        if workload.hosts.is_leader:
            cluster.run_command("admin", "pause-maintenance")
            if not workload.existing_cluster:
                cluster.kill_machines(choose_victims(cluster)[-1:])
            wait_until(lambda: read_missing_bytes(cluster), WAIT_TIMEOUT, "a dead machine")
        measure_maintenance("rebuild", workload, cluster)
