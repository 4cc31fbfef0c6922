"""The main benchmark: users read genes and genomes during an ingest, while machines fail.

It runs each case for each of --disks and --mixes, and checks every answer.
docs/internals/benchmarks.md describes the cases.
"""

import argparse
import contextlib
import dataclasses
import functools
import itertools
import json
import os
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

from concurrent_ingest import WAIT_TIMEOUT
from scenarios.host_group import HostGroup, add_host_options, check_host_options, open_host_group
from scenarios.report import Report

from harness import Cluster
from main_benchmark.breakdown_case import run_breakdown
from main_benchmark.cost_cases import run_disk_share, run_roofline
from main_benchmark.devices import TRUE_DISKS, add_speed_option
from main_benchmark.latency_cases import MACHINE_FAULTS, run_capacity, run_fairness, run_open_loop
from main_benchmark.maintenance_cases import run_rebuild, run_transposition
from main_benchmark.programs import select_programs
from main_benchmark.queries import MIXES, QueryFactory
from main_benchmark.shape import StoreShape, add_shape_options
from main_benchmark.store import Store, ingest_batches, list_missing_batches
from main_benchmark.summary import format_summary
from main_benchmark.workload import Workload, list_process_indexes

CASES: dict[str, Callable[[Workload], None]] = {
    "capacity": run_capacity,
    **{
        name: functools.partial(run_open_loop, name) for name in ("healthy", *MACHINE_FAULTS, "lag")
    },
    "fairness": run_fairness,
    "disk-share": run_disk_share,
    "rebuild": run_rebuild,
    "transposition": run_transposition,
    "roofline": run_roofline,
    "breakdown": run_breakdown,
}


def add_load_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("load").add_argument
    add_option("--users", type=int, default=120, help="with a certificate each")
    add_option("--processes", type=int, default=30, help="with a link each")
    add_option("--rate", type=float, help="open-loop queries/s; None for half of the capacity")
    add_option("--seconds", type=float, default=180, help="of each measurement")
    add_option(
        "--warmup-seconds", type=float, default=30, help="load before it, and half as much after"
    )
    add_option("--trace-seed", type=int, default=1, help="of the queries and their arrivals")
    add_option("--jobs", type=int, default=2000, help="fairness, combined: scans of one user")
    add_option("--job-hosts", type=int, default=0, help="the last of --hosts run only the --jobs")
    add_option("--hot-scans", type=int, default=80, help="fairness: concurrent scans of one gene")
    add_option("--lagging-batches", type=int, default=1, help="lag, transposition")
    add_option("--roofline-queries", type=int, default=4, help="roofline: queries of each class")


def parse_arguments(texts: Sequence[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "runner main", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--disks", nargs="+", choices=TRUE_DISKS, default=["ssd"], help="profiles")
    parser.add_argument("--mixes", nargs="+", choices=MIXES, default=["full"], help="query mixes")
    parser.add_argument("--store", type=Path, help="keep the store here for further runs")
    parser.add_argument("--output", type=Path, default=Path(os.devnull), help="JSON file of host 0")
    parser.add_argument("--programs", type=Path, help="build/release/bin of another checkout")
    add_speed_option(parser)
    add_load_options(parser)
    add_shape_options(parser)
    add_option = parser.add_argument_group("local cluster").add_argument
    add_option("--node-options", type=json.loads, default={}, help="JSON object of node keys")
    add_option("--no-repair", action="store_true", help="pause maintenance during a machine fault")
    add_host_options(parser)
    arguments = parser.parse_args(texts)

    check_host_options(parser, arguments)
    if not 0 < arguments.processes <= arguments.users // 2:
        parser.error(f"--processes={arguments.processes} needs 2 of --users={arguments.users} each")
    if not 0 <= arguments.job_hosts <= max(0, arguments.hosts - 2):
        parser.error(f"--job-hosts={arguments.job_hosts} must leave 2 of --hosts={arguments.hosts}")
    if not 0 < arguments.lagging_batches <= arguments.batches:
        parser.error(f"--lagging-batches must be from 1 to --batches={arguments.batches}")
    if arguments.config and arguments.no_repair:
        parser.error("--no-repair does not apply to the cluster of --config")
    if (
        arguments.fault_time or (arguments.config and set(arguments.cases) & set(MACHINE_FAULTS))
    ) and not (
        all((arguments.config, arguments.fault_time, arguments.rate))
        and len(arguments.cases) == len(arguments.disks) == len(arguments.mixes) == 1
    ):
        parser.error(
            "a fault in an existing cluster needs --config, --fault-time, --rate and one case"
        )
    return arguments


def copy_leader_directory(hosts: HostGroup, directory: Path) -> None:
    """Gives all hosts the leader's user, since the servers share their resources by user."""
    paths = directory.iterdir() if hosts.is_leader else []
    texts = hosts.gather_values({path.name: path.read_text() for path in paths})[0]
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    for name, text in texts.items():
        (directory / name).touch(mode=0o600)
        (directory / name).write_text(text)


def open_existing_cluster(arguments: argparse.Namespace, store: Store, hosts: HostGroup) -> Cluster:
    """Each host ingests its share of the missing batches, and adds the users of its processes."""
    cluster = Cluster(
        store.directory / "absent", environment={"FIDELIS_CONFIG": str(arguments.config)}
    )
    cluster.config_path = arguments.config
    node_count = sum(len(machine["nodes"]) for machine in cluster.get_status()["machines"])
    if node_count != arguments.machines:
        raise SystemExit(
            f"--machines={arguments.machines} differs from the cluster's {node_count=}"
        )
    batches = list_missing_batches(cluster, store.shape)
    hosts.gather_values()
    ingest_batches(cluster, batches[hosts.host_index :: hosts.host_count])
    hosts.gather_values()
    if hosts.is_leader and batches:
        cluster.wait_for_chunks(WAIT_TIMEOUT)
    processes = list_process_indexes(arguments)
    users = [index for index in range(arguments.users) if index % arguments.processes in processes]
    store.add_users(cluster, [arguments.users, *users] if hosts.is_leader else users)
    copy_leader_directory(hosts, store.get_user_config_path(arguments.users).parent)
    return cluster


def run_main_benchmark(texts: Sequence[str]) -> Report:
    arguments = parse_arguments(texts)
    select_programs(arguments.programs)
    shape = StoreShape.parse_arguments(arguments)
    vars(arguments).update(dataclasses.asdict(shape))
    report = Report(arguments, arguments.output if arguments.host_index == 0 else None)
    with contextlib.ExitStack() as stack:
        hosts = stack.enter_context(
            open_host_group(arguments.host_index, arguments.hosts, arguments.leader)
        )
        directory = arguments.store or stack.enter_context(
            tempfile.TemporaryDirectory(prefix="fidelis-")
        )
        # The last user runs the --jobs.
        store = Store(Path(directory), shape, arguments.users + 1)
        cluster = open_existing_cluster(arguments, store, hosts) if arguments.config else None
        factory = QueryFactory(store)
        for profile, mix, case in itertools.product(
            arguments.disks, arguments.mixes, arguments.cases
        ):
            CASES[case](Workload(arguments, store, cluster, hosts, report, factory, profile, mix))
        hosts.gather_values()
    if hosts.is_leader:
        print(f"\n{format_summary(report.figures)}", flush=True)
    return report
