"""Measures the use of disks, links and cores during an interval."""

import contextlib
import os
import statistics
import time
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from scenarios.node_traffic import (
    MAINTENANCE_CLASS,
    SCAN_CLASS,
    ClusterTraffic,
    read_scheduled_traffic,
    subtract_traffic,
)
from scenarios.report import Figures
from scenarios.testbed import sleep_until

from harness import Cluster
from main_benchmark.devices import DeviceCounters, read_device_counters
from main_benchmark.store import list_disk_paths

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_cpu_seconds(process_ids: Iterable[int]) -> dict[int, float]:
    """Includes the children that have exited."""
    seconds = {}
    for process_id in process_ids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            values = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
            seconds[process_id] = sum(map(int, values[11:15])) / TICKS_PER_SECOND
    return seconds


def read_mean_idle_seconds() -> float:
    """Of the cores that this process may use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return (
        statistics.fmean(int(row[4]) + int(row[5]) for row in rows if row[0] in names)
        / TICKS_PER_SECOND
    )


def sum_cpu_growth(before: Mapping[int, float], after: Mapping[int, float]) -> float:
    return sum(
        after[process_id] - before[process_id] for process_id in before.keys() & after.keys()
    )


def subtract_counters(
    before: Sequence[DeviceCounters], after: Sequence[DeviceCounters]
) -> list[DeviceCounters]:
    return [
        DeviceCounters(*(new - old for old, new in zip(*pair, strict=True)))
        for pair in zip(before, after, strict=True)
    ]


@dataclass(frozen=True)
class Sample:
    unix_time: float
    idle_seconds: float
    client_seconds: Mapping[int, float]
    catalog_seconds: Mapping[int, float]
    links: Sequence[DeviceCounters]
    disks: Sequence[DeviceCounters]
    nodes: ClusterTraffic


class ResourceMonitor:
    """Only the leader among the client hosts has a `cluster`."""

    def __init__(
        self, cluster: Cluster | None, client_ids: Sequence[int], link_paths: Sequence[Path]
    ) -> None:
        self.cluster = cluster
        self.client_ids = client_ids
        self.link_paths = link_paths
        self.disk_paths = list_disk_paths(cluster) if cluster else []
        self.catalog_ids = []
        if cluster:
            for machine in cluster.get_machine_names():
                self.catalog_ids += cluster.get_process_ids(machine, "coordinator")
                self.catalog_ids += cluster.get_process_ids(machine, "etcd")

    def take_local_sample(self, unix_time: float) -> Sample:
        sleep_until(unix_time)
        return Sample(
            time.time(),
            read_mean_idle_seconds(),
            read_cpu_seconds(self.client_ids),
            read_cpu_seconds(self.catalog_ids),
            [read_device_counters(path) for path in self.link_paths],
            [read_device_counters(path) for path in self.disk_paths],
            {},
        )

    def take_samples(self, *unix_times: float) -> list[Sample]:
        """Call it before the load starts, which would delay the connections to the nodes."""
        with ThreadPoolExecutor(1) as executor:
            samples = executor.map(self.take_local_sample, unix_times)
            if not self.cluster:
                return list(samples)
            traffic = read_scheduled_traffic(self.cluster, unix_times)
        return [
            replace(sample, nodes=nodes) for sample, nodes in zip(samples, traffic, strict=True)
        ]


def summarize_host(before: Sample, after: Sample) -> Figures:
    """`cpu_utilization` includes the host's unrelated processes."""
    seconds = after.unix_time - before.unix_time
    links = subtract_counters(before.links, after.links)
    return {
        "cpu_utilization": 1 - (after.idle_seconds - before.idle_seconds) / seconds,
        "load_average": os.getloadavg()[0],
        "max_link_utilization": max((link.busy_nanoseconds for link in links), default=0)
        / 1e9
        / seconds,
        "core_count": len(os.sched_getaffinity(0)),
        "client_cpu_seconds": sum_cpu_growth(before.client_seconds, after.client_seconds),
        "link_bytes": sum(link.transferred_bytes for link in links),
    }


def merge_hosts(hosts: Sequence[Figures]) -> Figures:
    """Returns the totals, and the load of the busiest host."""
    totals = ("core_count", "client_cpu_seconds", "link_bytes")
    return {
        **{key: max(host[key] for host in hosts) for key in hosts[0]},
        **{key: sum(host[key] for host in hosts) for key in totals},
    }


def summarize_servers(before: Sample, after: Sample) -> Figures:
    """The nodes' counters omit those that were down at either sample."""
    seconds = after.unix_time - before.unix_time
    nodes = subtract_traffic(before.nodes, after.nodes)
    figures: Figures = {
        "seconds": seconds,
        "sampled_node_count": len(before.nodes.keys() & after.nodes.keys()),
        "node_cpu_seconds": nodes.cpu_seconds,
        "scan_disk_bytes": nodes.read_bytes[SCAN_CLASS],
        "scan_disk_request_count": nodes.disk_request_counts[SCAN_CLASS],
        "maintenance_read_bytes": nodes.read_bytes[MAINTENANCE_CLASS],
        "maintenance_written_bytes": nodes.written_bytes[MAINTENANCE_CLASS],
    }
    if disks := subtract_counters(before.disks, after.disks):
        utilizations = [disk.busy_nanoseconds / 1e9 / seconds for disk in disks]
        figures |= {
            "disk_utilization": statistics.fmean(utilizations),
            "max_disk_utilization": max(utilizations),
            "disk_bytes": sum(disk.transferred_bytes for disk in disks),
            "disk_seek_count": sum(disk.seek_count for disk in disks),
            "catalog_cpu_seconds": sum_cpu_growth(before.catalog_seconds, after.catalog_seconds),
        }
    return figures
