"""Where the time of each phase goes: when the machines finish, and what they do until then."""

import bisect
import contextlib
import os
import signal
import statistics
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from concurrent_ingest import WAIT_TIMEOUT
from load_records import get_percentile
from scenarios.report import Figures

from harness import Cluster
from main_benchmark.clients import Trace, run_processes
from main_benchmark.devices import DeviceCounters, read_device_counters
from main_benchmark.programs import get_client_path
from main_benchmark.resources import read_cpu_seconds, read_mean_idle_seconds, subtract_counters
from main_benchmark.store import ingest_batch, list_disk_paths
from main_benchmark.workload import START_DELAY_SECONDS, Workload

SAMPLE_INTERVAL_SECONDS = 0.1
# A machine has finished once its disk has done this share of its work. The rest may be a probe.
FINISHED_SHARE = 0.99
# A disk that has moved fewer bytes takes no part in the phase.
MIN_DISK_BYTES = 16384
SCAN_CLASSES = {"genes": "region/all", "genomes": "genome/all"}


@dataclass(frozen=True)
class MachineSample:
    unix_time: float
    idle_seconds: float
    # One for each machine.
    disks: Sequence[DeviceCounters]
    cpu_seconds: Sequence[float]


@contextlib.contextmanager
def sample_machines(cluster: Cluster, machines: Sequence[str]) -> Iterator[list[MachineSample]]:
    disk_paths = [list_disk_paths(cluster, machine)[0] for machine in machines]
    process_ids = [cluster.get_process_ids(machine, "node-*")[0] for machine in machines]

    def take_sample() -> MachineSample:
        disks = [read_device_counters(path) for path in disk_paths]
        cpu_seconds = list(read_cpu_seconds(process_ids).values())
        return MachineSample(time.time(), read_mean_idle_seconds(), disks, cpu_seconds)

    def take_samples() -> None:
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            samples.append(take_sample())

    samples = [take_sample()]
    stop_event = threading.Event()
    thread = threading.Thread(target=take_samples)
    thread.start()
    try:
        yield samples
    finally:
        stop_event.set()
        thread.join()
        samples.append(take_sample())


def summarize_machines(samples: Sequence[MachineSample], start_time: float) -> Figures:
    """The shares are of the time until 90% of the working machines have finished."""
    first_index = max(0, bisect.bisect([sample.unix_time for sample in samples], start_time) - 1)
    first, *later = samples[first_index:]
    totals = subtract_counters(first.disks, later[-1].disks)
    finish_samples = {
        index: next(
            sample
            for sample in later
            if sample.disks[index].transferred_bytes - first.disks[index].transferred_bytes
            >= FINISHED_SHARE * total.transferred_bytes
        )
        for index, total in enumerate(totals)
        if total.transferred_bytes >= MIN_DISK_BYTES
    }
    indexes = sorted(finish_samples, key=lambda index: finish_samples[index].unix_time)
    tail_start = (9 * len(indexes) - 1) // 10
    cutoff = finish_samples[indexes[tail_start]]
    seconds = cutoff.unix_time - first.unix_time
    disks = subtract_counters(first.disks, cutoff.disks)
    finish_seconds = [finish_samples[index].unix_time - start_time for index in indexes]
    busy_seconds = [totals[index].busy_nanoseconds / 1e9 for index in indexes]
    return {
        "machine_count": len(indexes),
        "finish_seconds": [get_percentile(finish_seconds, percent) for percent in (50, 90, 100)],
        "disk_share": statistics.fmean(disks[index].busy_nanoseconds for index in indexes)
        / 1e9
        / seconds,
        "cpu_share": statistics.fmean(
            cutoff.cpu_seconds[index] - first.cpu_seconds[index] for index in indexes
        )
        / seconds,
        "cpu_utilization": 1 - (cutoff.idle_seconds - first.idle_seconds) / seconds,
        "disk_bytes": sum(total.transferred_bytes for total in totals),
        "disk_seek_count": sum(total.seek_count for total in totals),
        # The mean of all working machines, that of the last tenth, and the greatest.
        "disk_seconds": [
            statistics.fmean(busy_seconds),
            statistics.fmean(busy_seconds[tail_start:]),
            max(busy_seconds),
        ],
    }


def measure_scans(workload: Workload, cluster: Cluster, machines: list[str], case: str) -> None:
    """Every user starts one scan at the same time."""
    query_class = SCAN_CLASSES[case.rpartition("/")[2]]
    traces = [
        Trace(trace.config_paths, trace.queries[: trace.concurrency], [0] * trace.concurrency)
        for trace in workload.make_closed_loop({query_class: 1}, workload.arguments.users)
    ]
    program = get_client_path(workload.store.directory)
    with workload.open_clients(traces) as clients:
        with sample_machines(cluster, machines) as samples:
            start_time = time.time() + 3 * START_DELAY_SECONDS
            with run_processes(clients, program, start_time, start_time + 1):
                pass
        records = [record for client in clients for record in client.read_checked_records()]
        links = [read_device_counters(client.link_path) for client in clients]
    workload.report.errors += [f"{case}: {record.error}" for record in records if record.error]
    seconds = [record.arrival_time + record.seconds - start_time for record in records]
    distinct_bytes = sum(
        {
            str([record.regions, record.sample_indexes]): record.useful_bytes for record in records
        }.values()
    )
    useful_bytes = sum(record.useful_bytes for record in records)
    figures = {
        "seconds": max(seconds),
        # Each distinct byte leaves a disk once, and each user's copy crosses a link.
        "limit_seconds": [
            distinct_bytes / workload.disk_speed.bytes_per_second / len(machines),
            useful_bytes / workload.link_speed.bytes_per_second / len(links),
        ],
        "query_seconds": [get_percentile(seconds, percent) for percent in (50, 99)],
        "link_seconds": statistics.fmean(link.busy_nanoseconds for link in links) / 1e9,
        "distinct_bytes": distinct_bytes,
    }
    workload.add_figures(case, figures | summarize_machines(samples, start_time))


@contextlib.contextmanager
def measure_writes(
    workload: Workload, cluster: Cluster, machines: list[str], case: str
) -> Iterator[None]:
    """The limit is the time that all disks need for the bytes which they have moved."""
    with sample_machines(cluster, machines) as samples:
        start_time = time.time()
        yield
        seconds = time.time() - start_time
    figures = summarize_machines(samples, start_time)
    limit = figures["disk_bytes"] / workload.disk_speed.bytes_per_second / len(machines)
    workload.add_figures(case, figures | {"seconds": seconds, "limit_seconds": [limit]})


def run_breakdown(workload: Workload) -> None:
    if workload.existing_cluster:
        raise SystemExit("the case breakdown needs the emulated disks of a local cluster")
    shape = workload.store.shape
    with workload.open_cluster() as cluster:
        machines = sorted(cluster.get_machine_names(), key=lambda name: (len(name), name))
        cluster.wait_for_chunks(WAIT_TIMEOUT)
        cluster.run_command("admin", "pause-maintenance")
        for name in SCAN_CLASSES:
            measure_scans(workload, cluster, machines, f"breakdown/healthy/{name}")
        with measure_writes(workload, cluster, machines, "breakdown/ingest"):
            batch = shape.make_gene_batch(shape.batches)
            ingest_batch(cluster, batch, thread_count=len(os.sched_getaffinity(0)) // 2)
        with measure_writes(workload, cluster, machines, "breakdown/second-layout"):
            cluster.run_command("admin", "resume-maintenance")
            cluster.wait_for_chunks(WAIT_TIMEOUT)
    # A new cluster has empty caches.
    with workload.open_cluster() as cluster:
        cluster.wait_for_chunks(WAIT_TIMEOUT)
        cluster.run_command("admin", "pause-maintenance")
        stopped_machines = machines[:: shape.racks]
        cluster.signal_machines(stopped_machines, signal.SIGKILL)
        machines = [machine for machine in machines if machine not in stopped_machines]
        for name in SCAN_CLASSES:
            measure_scans(workload, cluster, machines, f"breakdown/rack/{name}")


def format_breakdown(figures: Figures) -> str:
    def format_values(key: str) -> str:
        return "/".join(f"{value:.3g}" for value in figures[key])

    parts = [
        f"s={figures['seconds']:.3g} limit={format_values('limit_seconds')}",
        f"machines={figures['machine_count']} finish={format_values('finish_seconds')}",
        f"disk={figures['disk_share']:.0%} node_cpu={figures['cpu_share']:.1%}",
        f"cpu={figures['cpu_utilization']:.0%} disk_s={format_values('disk_seconds')}",
        f"MB={figures['disk_bytes'] / 1e6:.0f} seeks={figures['disk_seek_count']}",
    ]
    if "query_seconds" in figures:
        parts.append(f"query={format_values('query_seconds')} link_s={figures['link_seconds']:.3g}")
    return " ".join(parts)
