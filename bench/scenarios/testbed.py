"""A loaded cluster, and the client hosts that run a scenario against it."""

import argparse
import contextlib
import dataclasses
import math
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from concurrent_ingest import WAIT_TIMEOUT, ingest_batches, open_concurrently_loaded_store
from load_records import LoadResult
from loaded_store import LoadedStore, finish_drivers, make_cohort

from harness import Cluster, get_program_path
from scenarios.host_group import HostGroup, open_host_group
from scenarios.report import Report

# For the drivers to load their users' certificates.
DRIVER_START_SECONDS = 2
# A driver that checks its answers takes every core from the last queries of its host's others.
CHECK_DELAY_SECONDS = 3

Drivers = list[subprocess.Popen[str]]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


@dataclasses.dataclass
class Testbed:
    """Among several hosts, the leader takes no share of a trace.

    It runs what must not compete with the trace for a client: ingests and timed commands.
    """

    arguments: argparse.Namespace
    store: LoadedStore
    hosts: HostGroup
    report: Report
    # This checkout's fidelis-generate, whatever --programs is.
    generator_path: Path

    def drop_caches(self) -> None:
        if self.hosts.is_leader:
            self.store.read_node_counters(drops_caches=True)

    def choose_start_time(self) -> float:
        return self.hosts.choose_start_time(DRIVER_START_SECONDS)

    def start_drivers(
        self, users: range, start_time: float, totals: Mapping[str, float], *options: str
    ) -> Drivers:
        """Divides `users`, and the fidelis-load options in `totals`, between local drivers."""
        driver_count = self.store.count_drivers(len(users))
        shared_options = [
            f"--start-time={start_time}",
            f"--warmup-seconds={self.arguments.warmup_seconds}",
            f"--check-delay={CHECK_DELAY_SECONDS if driver_count > 1 else 0}",
            *self.arguments.load_option,
        ]
        for name, total in totals.items():
            share = total / driver_count
            shared_options.append(f"--{name}={share if name == 'rate' else math.ceil(share)}")
        return self.store.start_drivers(users, driver_count, *shared_options, *options)

    def start_trace(
        self, user_count: int, start_time: float, totals: Mapping[str, float], *options: str
    ) -> Drivers:
        """Starts this host's share of `user_count` users and of `totals`."""
        if self.hosts.is_leader and self.hosts.host_count > 1:
            return []
        host_count = self.store.host_count
        shares = {name: total / host_count for name, total in totals.items()}
        users = range(math.ceil(min(user_count, self.arguments.users) / host_count))
        return self.start_drivers(users, start_time, shares, *options)

    def finish_trace(self, name: str, drivers: Drivers) -> LoadResult:
        """Reports and returns the queries of all hosts."""
        value = dataclasses.asdict(finish_drivers(drivers, check=False)) if drivers else None
        values = filter(None, self.hosts.gather_values(value))
        return self.report.add_load(name, [LoadResult.parse_json(value) for value in values])


def count_cohort_batches(cluster: Cluster) -> int:
    """Refuses a cluster with other data, to which synthetic samples must not be added."""
    names = [line.split()[0] for line in cluster.run_command("batches").stdout.splitlines()]
    if other_names := set(names) - {f"batch-{index}" for index in range(len(names))}:
        raise SystemExit(f"the cluster has batches of another cohort: {sorted(other_names)[:5]}")
    return len(names)


@contextlib.contextmanager
def open_existing_store(arguments: argparse.Namespace, hosts: HostGroup) -> Iterator[LoadedStore]:
    """Each host ingests its share of the missing batches, and adds its own users."""
    with tempfile.TemporaryDirectory(prefix="fidelis-", dir=arguments.directory) as directory:
        environment = {"FIDELIS_CONFIG": str(arguments.config)}
        cluster = Cluster(Path(arguments.store or directory) / "cluster", environment=environment)
        cluster.directory.parent.mkdir(parents=True, exist_ok=True)
        cluster.config_path = arguments.config
        cluster.machine_count = len(cluster.get_status()["machines"])
        store = LoadedStore(cluster, make_cohort(arguments), arguments)

        stored_count = min(hosts.gather_values(count_cohort_batches(cluster)))
        batch_indexes = range(stored_count + hosts.host_index, arguments.batches, hosts.host_count)
        ingest_batches(store, batch_indexes, arguments.ingest_option)
        hosts.gather_values()
        # Waiting would repair the chunks of machines that are already down.
        is_repair_input = "repair" in arguments.scenarios and stored_count >= arguments.batches
        if hosts.is_leader and not is_repair_input:
            cluster.wait_for_chunks(WAIT_TIMEOUT)

        store.host_count = max(1, hosts.host_count - 1)
        store.host_index = max(0, hosts.host_index - 1)
        user_count = math.ceil(arguments.users / store.host_count)
        store.add_users(user_count, first_index=hosts.host_index * user_count)
        yield store


@contextlib.contextmanager
def open_testbed(arguments: argparse.Namespace) -> Iterator[Testbed]:
    report = Report(arguments, arguments.output if arguments.host_index == 0 else None)
    generator_path = get_program_path("fidelis-generate")
    if arguments.programs:
        os.environ["FIDELIS_BIN_DIRECTORY"] = str(arguments.programs)
    with contextlib.ExitStack() as stack:
        hosts = stack.enter_context(
            open_host_group(arguments.host_index, arguments.hosts, arguments.leader)
        )
        if arguments.config:
            store = stack.enter_context(open_existing_store(arguments, hosts))
        else:
            store = stack.enter_context(
                open_concurrently_loaded_store(arguments, arguments.ingest_option)
            )
            store.restart_nodes(arguments.node_options)
        yield Testbed(arguments, store, hosts, report, generator_path)
        hosts.gather_values()
