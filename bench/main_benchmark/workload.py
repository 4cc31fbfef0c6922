"""One mix on one disk profile: its traces, and how the client hosts run and measure them."""

import argparse
import contextlib
import dataclasses
import os
import random
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from load_records import LoadResult, get_percentile
from scenarios.host_group import HostGroup
from scenarios.report import Figures, Report, summarize_classes, summarize_latencies

from harness import Cluster, get_program_path, run_program
from main_benchmark import devices
from main_benchmark.clients import ClientProcess, Trace, run_processes
from main_benchmark.programs import get_client_path
from main_benchmark.queries import KINDS_BY_POOL, MIXES, QueryFactory
from main_benchmark.resources import (
    ResourceMonitor,
    Sample,
    merge_hosts,
    summarize_host,
    summarize_servers,
)
from main_benchmark.store import Store, list_disk_paths

# For the processes to load their traces and certificates.
START_DELAY_SECONDS = 1
# A closed loop repeats its queries.
CLOSED_LOOP_QUERY_COUNT = 610


@dataclasses.dataclass(frozen=True)
class Window:
    """Unix times. The load lasts from `load_start_time` until after the measurement's end."""

    load_start_time: float
    start_time: float
    end_time: float


# Runs on the leader beside the load, and returns further figures.
Action = Callable[[Window], Figures]


def summarize_pools(result: LoadResult) -> Figures:
    """The latencies are those of the queries with a right answer."""
    groups = result.group_by_class()
    pools = {}
    for pool, kinds in KINDS_BY_POOL.items():
        for suffix in ("", "/all", "/gt"):
            seconds = [
                record.seconds
                for name, records in groups.items()
                if name.partition("/")[0] in kinds and name.endswith(suffix)
                for record in records
                if not record.error
            ]
            if seconds:
                pools[pool + suffix] = {
                    **summarize_latencies(seconds),
                    "p95_seconds": get_percentile(seconds, 95),
                }
    return pools


def list_process_indexes(arguments: argparse.Namespace, runs_jobs: bool = False) -> range:
    """Returns this host's share of the processes of the users, or of those of the --jobs.

    Among several hosts, the leader runs the ingests and no client.
    """
    if arguments.hosts == 1:
        return range(arguments.processes)
    hosts = range(1, arguments.hosts - arguments.job_hosts)
    if runs_jobs and arguments.job_hosts:
        hosts = range(hosts.stop, arguments.hosts)
    if arguments.host_index not in hosts:
        return range(0)
    return range(hosts.index(arguments.host_index), arguments.processes, len(hosts))


@dataclasses.dataclass
class Workload:
    arguments: argparse.Namespace
    store: Store
    existing_cluster: Cluster | None
    hosts: HostGroup
    report: Report
    factory: QueryFactory
    profile: str
    mix_name: str

    def __post_init__(self) -> None:
        arguments = self.arguments
        scale = (self.profile, self.store.shape, arguments.slowdown)
        self.mix = MIXES[self.mix_name]
        self.disk_speed = devices.get_disk_speed(*scale)
        self.link_speed = devices.get_user_link_speed(*scale).slow_down(
            arguments.processes / arguments.users
        )
        self.disk_bandwidth = self.disk_speed.bytes_per_second * self.store.shape.machines
        self.process_indexes = list_process_indexes(arguments)

    def get_name(self, case: str) -> str:
        return f"{self.profile}/{self.mix_name}/{case}"

    def get_load_seconds(self) -> float:
        """The load continues after the measurement, so that its last queries are not faster."""
        return float(self.arguments.seconds + 1.5 * self.arguments.warmup_seconds)

    def add_figures(self, case: str, figures: Figures) -> None:
        self.report.add_figures(self.get_name(case), figures)

    @contextlib.contextmanager
    def open_cluster(self, **node_options: object) -> Iterator[Cluster]:
        """Yields a cluster with empty caches. An existing one ignores `node_options`."""
        if self.existing_cluster:
            if self.hosts.is_leader:
                program = get_program_path("fidelis-node-stats")
                run_program(program, "--drop-caches", env=self.existing_cluster.environment)
            yield self.existing_cluster
            return
        with self.store.open_copy(
            self.arguments.node_options | node_options, self.disk_speed
        ) as cluster:
            yield cluster

    def set_disk_speed(
        self, cluster: Cluster, speed: devices.DeviceSpeed, machine: str = "*"
    ) -> None:
        for path in list_disk_paths(cluster, machine):
            devices.set_device_speed(path, speed)

    def list_config_paths(self, process_index: int) -> list[Path]:
        indexes = range(process_index, self.arguments.users, self.arguments.processes)
        return [self.store.get_user_config_path(index) for index in indexes]

    def make_open_loop(self, rate: float) -> list[Trace]:
        """Every case and build gets the same Poisson arrivals."""
        traces = []
        for index in self.process_indexes:
            seed = f"{self.arguments.trace_seed}/{index}"
            generator = random.Random(f"{seed}/arrivals")
            count = len(
                range(index, round(rate * self.get_load_seconds()), self.arguments.processes)
            )
            seconds = sorted(generator.uniform(0, self.get_load_seconds()) for _ in range(count))
            queries = self.factory.draw_queries(self.mix, count, seed)
            traces.append(Trace(self.list_config_paths(index), queries, seconds))
        return traces

    def make_closed_loop(
        self, mix: Mapping[str, float], concurrency: int, zipf_exponent: float = 1
    ) -> list[Trace]:
        return [
            Trace(
                self.list_config_paths(index),
                self.factory.draw_queries(
                    mix,
                    CLOSED_LOOP_QUERY_COUNT,
                    f"{self.arguments.trace_seed}/{index}",
                    zipf_exponent,
                ),
                concurrency=len(range(index, concurrency, self.arguments.processes)),
            )
            for index in list_process_indexes(self.arguments, runs_jobs="job/all" in mix)
            if index < concurrency
        ]

    @contextlib.contextmanager
    def open_clients(self, traces: Sequence[Trace]) -> Iterator[list[ClientProcess]]:
        with tempfile.TemporaryDirectory(dir=self.store.directory) as directory:
            yield [
                ClientProcess(trace, Path(directory) / str(index), self.link_speed)
                for index, trace in enumerate(traces)
            ]

    def measure_load(
        self, case: str, cluster: Cluster, traces: Sequence[Trace], *actions: Action
    ) -> Figures:
        """Reports and returns the figures of `--seconds` after the warm-up."""
        program = get_client_path(self.store.directory)
        with self.open_clients(traces) as clients, ThreadPoolExecutor(1 + len(actions)) as executor:
            load_start_time = self.hosts.choose_start_time(START_DELAY_SECONDS)
            if self.arguments.fault_time:
                load_start_time = self.get_scheduled_start_time(load_start_time)
            start_time = load_start_time + self.arguments.warmup_seconds
            window = Window(load_start_time, start_time, start_time + self.arguments.seconds)
            load_end_time = load_start_time + self.get_load_seconds()
            with run_processes(clients, program, load_start_time, load_end_time) as process_ids:
                monitor = self.make_monitor(cluster, clients, process_ids)
                samples = executor.submit(monitor.take_samples, window.start_time, window.end_time)
                results = [
                    executor.submit(action, window) for action in actions if self.hosts.is_leader
                ]
                before, after = samples.result()
            figures = self.report_load(case, clients, before, after, window)
            for result in results:
                figures |= result.result()
        self.add_figures(case, figures)
        return figures

    def measure_queries(self, case: str, cluster: Cluster, traces: Sequence[Trace]) -> Figures:
        """Runs each query once, and returns the figures of the whole run."""
        program = get_client_path(self.store.directory)
        with self.open_clients(traces) as clients:
            before = self.make_monitor(cluster, clients, []).take_samples(0)[0]
            self.hosts.gather_values()
            with run_processes(clients, program, 0, 0) as process_ids:
                for process_id in process_ids:
                    os.waitid(os.P_PID, process_id, os.WEXITED | os.WNOWAIT)
                self.hosts.gather_values()
                after = self.make_monitor(cluster, clients, process_ids).take_samples(0)[0]
            before = dataclasses.replace(before, client_seconds=dict.fromkeys(process_ids, 0))
            window = Window(before.unix_time, before.unix_time, after.unix_time)
            return self.report_load(case, clients, before, after, window)

    def get_scheduled_start_time(self, earliest_time: float) -> float:
        start_time: float = self.arguments.fault_time - self.arguments.warmup_seconds
        if start_time < earliest_time:
            raise SystemExit(
                f"--fault-time={self.arguments.fault_time} is {earliest_time - start_time:.1f} s "
                f"too early for --warmup-seconds={self.arguments.warmup_seconds}"
            )
        return start_time

    def make_monitor(
        self, cluster: Cluster, clients: Sequence[ClientProcess], process_ids: Sequence[int]
    ) -> ResourceMonitor:
        link_paths = [client.link_path for client in clients]
        return ResourceMonitor(cluster if self.hosts.is_leader else None, process_ids, link_paths)

    def report_load(
        self,
        case: str,
        clients: Sequence[ClientProcess],
        before: Sample,
        after: Sample,
        window: Window,
    ) -> Figures:
        """Checks this host's answers, and returns the figures of all hosts."""
        host = summarize_host(before, after)
        records = [record for client in clients for record in client.read_checked_records()]
        core_count = host["client_cpu_seconds"] / (after.unix_time - before.unix_time)
        load = dataclasses.asdict(
            LoadResult(records, window.start_time, window.end_time, core_count)
        )
        values = self.hosts.gather_values([load, host, summarize_servers(before, after)])
        loads, hosts, servers = zip(*values, strict=True)
        result = self.report.add_load(self.get_name(case), list(map(LoadResult.parse_json, loads)))
        errors = result.list_errors()
        successes = dataclasses.replace(
            result, records=[record for record in result.records if not record.error]
        )
        return {
            "queries_per_second": successes.get_rate(),
            "useful_bytes_per_second": successes.get_rate("useful_bytes"),
            "read_bytes_per_second": successes.get_rate("read_bytes"),
            "checked_query_count": len(result.records),
            "failed_query_count": len(errors),
            "wrong_answer_count": sum("wrong answer" in error for error in errors),
            **merge_hosts(hosts),
            **servers[0],
            "pools": summarize_pools(result),
            "classes": summarize_classes(successes),
        }
