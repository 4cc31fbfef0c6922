"""Capacity, and the latency at half of it: healthy, with faults, and beside heavy users."""

import contextlib
import dataclasses
import functools
import itertools
import random
import signal
import time
from collections.abc import Iterator

from scenarios.local_faults import choose_victims
from scenarios.report import Figures
from scenarios.testbed import sleep_until

from harness import Cluster
from main_benchmark.clients import Trace
from main_benchmark.maintenance_cases import make_batches_lag, resume_maintenance
from main_benchmark.store import ingest_batch
from main_benchmark.workload import Action, Window, Workload

MACHINE_FAULTS = ("kill", "pause", "slow-disk", "rack", "combined")
SLOW_DISK_FACTOR = 10
# Relative to the SSDs, a batch in this time is the 750 M cells/s of a true ingest on 16 hosts.
INGEST_INTERVAL_SECONDS = 50
# Above those of the stored batches, and within the generator's 32 bits.
INGEST_SAMPLE_INDEXES = range(2**31, 2**32 - 2**28)
# So steep that every query draws the most popular gene.
HOT_ZIPF_EXPONENT = 100
# A true heavy load decodes on other hosts, and so takes no CPU time from the other users' clients.
HEAVY_NICE_INCREMENT = 19


def run_capacity(workload: Workload) -> None:
    traces = workload.make_closed_loop(workload.mix, workload.arguments.users)
    with workload.open_cluster() as cluster:
        workload.measure_load("capacity", cluster, traces)


def choose_rate(workload: Workload) -> float:
    if workload.arguments.rate:
        return float(workload.arguments.rate)
    name = workload.get_name("capacity")
    if name not in workload.report.figures:
        run_capacity(workload)
    return float(workload.report.figures[name]["queries_per_second"] / 2)


@contextlib.contextmanager
def open_ingests(workload: Workload, cluster: Cluster) -> Iterator[Action]:
    """Yields the action that ingests batches. An existing cluster withdraws them afterwards."""
    shape = workload.store.shape
    batch_names = []

    def run_ingests(window: Window) -> Figures:
        # The cluster refuses the sample names that an earlier run has withdrawn.
        batch_indexes = itertools.count(random.choice(INGEST_SAMPLE_INDEXES) // shape.samples)
        start_time = window.load_start_time
        seconds = []
        while start_time < window.end_time:
            sleep_until(start_time)
            batch = shape.make_gene_batch(next(batch_indexes))
            try:
                ingest_batch(cluster, batch, thread_count=1)
                batch_names.append(batch.name)
            except RuntimeError as error:
                workload.report.errors.append(f"ingest: {error}")
            seconds.append(time.time() - start_time)
            start_time += max(seconds[-1], INGEST_INTERVAL_SECONDS * workload.arguments.slowdown)
        return {"ingest_count": len(batch_names), "max_ingest_seconds": max(seconds)}

    try:
        yield run_ingests
    finally:
        for name in batch_names if workload.existing_cluster else []:
            cluster.run_command("withdraw", "--yes", "--batch", name)


def prepare_fault(workload: Workload, cluster: Cluster, fault: str) -> Action:
    """Returns the action that injects `fault` as the measurement begins."""
    if fault == "lag":
        make_batches_lag(workload, cluster)
        return functools.partial(resume_maintenance, cluster)
    if fault in ("rack", "combined"):
        # The names differ in their length, and the number in a name determines its rack.
        machines = sorted(cluster.get_machine_names(), key=lambda name: (len(name), name))
        stopped_machines = machines[:: workload.store.shape.racks]
        slow_machines = machines[-1:] if fault == "combined" else []
    elif fault == "slow-disk":
        stopped_machines, slow_machines = [], choose_victims(cluster)
    else:
        stopped_machines, slow_machines = choose_victims(cluster), []
    slow_speed = workload.disk_speed.slow_down(SLOW_DISK_FACTOR)

    def inject_fault(window: Window) -> Figures:
        sleep_until(window.start_time)
        for machine in slow_machines:
            workload.set_disk_speed(cluster, slow_speed, machine)
        cluster.signal_machines(
            stopped_machines, signal.SIGSTOP if fault == "pause" else signal.SIGKILL
        )
        return {"victim_count": len(stopped_machines) + len(slow_machines)}

    return inject_fault


def make_job_traces(workload: Workload) -> list[Trace]:
    """Returns a closed loop of one user's --jobs scans, each of a gene in one batch."""
    arguments = workload.arguments
    config_paths = [workload.store.get_user_config_path(arguments.users)]
    return [
        dataclasses.replace(trace, config_paths=config_paths)
        for trace in workload.make_closed_loop({"job/all": 1}, arguments.jobs, zipf_exponent=0)
    ]


def make_burst_traces(workload: Workload) -> list[Trace]:
    """Each job starts as the measurement begins, and runs once."""
    return [
        Trace(
            trace.config_paths,
            list(itertools.islice(itertools.cycle(trace.queries), trace.concurrency)),
            [workload.arguments.warmup_seconds] * trace.concurrency,
        )
        for trace in make_job_traces(workload)
    ]


def run_open_loop(case: str, workload: Workload) -> None:
    """`case` is "healthy" or a fault. Each runs during the same ingests."""
    traces = workload.make_open_loop(choose_rate(workload))
    if case == "combined":
        traces += make_burst_traces(workload)
    with workload.open_cluster() as cluster, open_ingests(workload, cluster) as run_ingests:
        actions = [run_ingests]
        if case == "lag" or (case in MACHINE_FAULTS and not workload.existing_cluster):
            actions.append(prepare_fault(workload, cluster, case))
        if workload.arguments.no_repair:
            cluster.run_command("admin", "pause-maintenance")
        workload.measure_load(case, cluster, traces, *actions)


def run_fairness(workload: Workload) -> None:
    """The heavy load has processes and links of its own, and is not in the pools."""
    arguments = workload.arguments
    traces = workload.make_open_loop(choose_rate(workload))
    jobs = [
        dataclasses.replace(trace, nice_increment=HEAVY_NICE_INCREMENT)
        for trace in make_job_traces(workload)
    ]
    # Of each process's users, the first sends the mix and the others the hot scans.
    others = [dataclasses.replace(trace, config_paths=trace.config_paths[:1]) for trace in traces]
    hot_scans = [
        dataclasses.replace(
            trace, config_paths=trace.config_paths[1:], nice_increment=HEAVY_NICE_INCREMENT
        )
        for trace in workload.make_closed_loop(
            {"hot/all": 1}, arguments.hot_scans, HOT_ZIPF_EXPONENT
        )
    ]
    for name, heavy_traces in (("alone", []), ("jobs", jobs), ("hot-gene", hot_scans)):
        with workload.open_cluster() as cluster:
            workload.measure_load(f"fairness/{name}", cluster, [*others, *heavy_traces])
