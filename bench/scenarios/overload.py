"""Overload: scans per second at 30 times the concurrency that saturates the cluster.

Each concurrent scan has a session of its own, as separate processes have. All coordinators of a
local cluster share one core.
"""

import argparse
import collections
import contextlib
import dataclasses
import math
import os
import statistics
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from catalog_overload import read_cpu_seconds
from load_records import LoadResult, get_percentile
from loaded_store import finish_drivers

from harness.affinity import pin_processes
from harness.deployment import fetch_metrics
from scenarios.report import Figures
from scenarios.testbed import Drivers, Testbed

OVERLOAD_FACTOR = 30
# The saturating concurrency is the least that reaches this fraction of the peak.
SATURATION_FRACTION = 0.9
PROBE_QUERIES_PER_SECOND = 20
# A second is normal if its median latency is at most this multiple of the unloaded one.
NORMAL_LATENCY_FACTOR = 2
MAX_DRIVER_SESSION_COUNT = 360
# For the drivers of a host to start, and for each of a driver's sessions to load its certificate.
DRIVER_START_SECONDS = 0.5
SESSION_START_SECONDS = 0.005
MAX_HOST_ERROR_COUNT = 10


def add_overload_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("overload").add_argument
    add_option("--overload-class", default="genome/gt", help="as --classes of fidelis-load")
    add_option(
        "--peak-sessions",
        type=int,
        nargs="+",
        default=[12, 24, 48, 96, 192, 384],
        help="concurrencies that find the peak",
    )
    add_option("--step-seconds", type=float, default=2, help="of each, after half as much warm-up")
    add_option("--sessions", type=int, help="None for 30 times the saturating concurrency")
    add_option("--ramp-seconds", type=float, default=12, help="for those sessions to connect")
    add_option("--overload-seconds", type=float, default=8, help="measured after the ramp")
    add_option("--recovery-seconds", type=int, default=6, help="probed after the overload")


@dataclasses.dataclass(frozen=True)
class LoadStep:
    session_count: int
    start_time: float
    warmup_seconds: float
    seconds: float
    check_delay_seconds: float = 0


@contextlib.contextmanager
def isolate_coordinators(testbed: Testbed) -> Iterator[None]:
    """Puts a local cluster's coordinators on one core, and all other processes on the others."""
    cluster = testbed.store.cluster
    machines = [] if testbed.arguments.config else cluster.get_machine_names()
    cores = sorted(os.sched_getaffinity(0))
    other_cores = (cores[:-1] if machines else cores) or cores
    for machine in machines:
        pin_processes(cluster.get_process_ids(machine), other_cores)
        pin_processes(cluster.get_process_ids(machine, "coordinator"), cores[-1:])
    os.sched_setaffinity(0, other_cores)
    yield
    os.sched_setaffinity(0, cores)
    for machine in machines:
        pin_processes(cluster.get_process_ids(machine), cores)


def read_coordinator_counters(testbed: Testbed) -> collections.Counter[str]:
    """Returns the sums over the coordinators of a local cluster."""
    counters: collections.Counter[str] = collections.Counter()
    cluster = testbed.store.cluster
    for machine in [] if testbed.arguments.config else cluster.get_machine_names():
        if cluster.get_process_ids(machine, "coordinator"):
            metrics = fetch_metrics(cluster, machine, "coordinator")
            counters.update(
                cpu_microseconds=int(1e6 * read_cpu_seconds(cluster, [machine], "coordinator")[0]),
                handshakes=int(metrics.get("fidelis_rpc_handshakes_total", 0)),
                plans=int(metrics.get("fidelis_plan_seconds_count", 0)),
                refusals=int(metrics.get("fidelis_rpc_busy_total", 0)),
            )
    return counters


def choose_start_time(testbed: Testbed, session_count: int) -> float:
    host_session_count = min(session_count / testbed.store.host_count, MAX_DRIVER_SESSION_COUNT)
    delay_seconds = DRIVER_START_SECONDS + SESSION_START_SECONDS * host_session_count
    return testbed.hosts.choose_start_time(delay_seconds)


def start_sessions(testbed: Testbed, step: LoadStep) -> Drivers:
    """Starts this host's share of the step's sessions, for its users in turn."""
    store = testbed.store
    if testbed.hosts.is_leader and testbed.hosts.host_count > 1:
        return []
    indexes = range(store.host_index, step.session_count, store.host_count)
    paths = store.user_config_paths
    configs = [f"--config={paths[index % len(paths)]}" for index in range(len(indexes))]
    driver_count = max(
        store.count_drivers(len(configs)), math.ceil(len(configs) / MAX_DRIVER_SESSION_COUNT)
    )
    return [
        store.start_load(
            *configs[index::driver_count],
            f"--concurrency={len(configs[index::driver_count])}",
            f"--classes={testbed.arguments.overload_class}",
            f"--start-time={step.start_time}",
            f"--warmup-seconds={step.warmup_seconds}",
            f"--seconds={step.seconds}",
            f"--check-delay={step.check_delay_seconds}",
            f"--shard-count={step.session_count}",
            f"--shard-index={indexes[index]}",
            *testbed.arguments.load_option,
            users=slice(0),
        )
        for index in range(driver_count)
    ]


def summarize_host(result: LoadResult, step: LoadStep) -> Figures:
    """The records of all hosts would be too many to exchange."""
    end_times = [
        record.arrival_time + record.seconds - step.start_time
        for record in result.records
        if not record.error
    ]
    counts_by_second = collections.Counter(map(int, end_times))
    total_seconds = math.ceil(step.warmup_seconds + step.seconds)
    errors = result.list_errors()
    return {
        "scan_count": len(result.records),
        "measured_count": sum(0 <= end - step.warmup_seconds < step.seconds for end in end_times),
        "failed_count": len(errors),
        "errors": errors[:MAX_HOST_ERROR_COUNT],
        "counts_by_second": [counts_by_second[second] for second in range(total_seconds)],
        "p99_seconds": get_percentile([0, *(record.seconds for record in result.records)], 99),
        "plan_seconds": sum(record.plan_seconds for record in result.records),
        "seconds": sum(record.seconds for record in result.records),
        "client_core_count": result.client_core_count,
    }


def run_step(testbed: Testbed, name: str, step: LoadStep) -> float:
    """Returns the scans per second that ended after the warm-up with the right answer."""
    before = read_coordinator_counters(testbed)
    drivers = start_sessions(testbed, step)
    summary = summarize_host(finish_drivers(drivers, check=False), step) if drivers else None
    hosts = list(filter(None, testbed.hosts.gather_values(summary)))

    def sum_hosts(key: str) -> float:
        return float(sum(host[key] for host in hosts))

    testbed.report.errors += [f"{name}: {error}" for host in hosts for error in host["errors"]]
    rate = sum_hosts("measured_count") / step.seconds
    figures = {
        "session_count": step.session_count,
        "scans_per_second": rate,
        "scan_count": sum_hosts("scan_count"),
        "failed_count": sum_hosts("failed_count"),
        "max_host_p99_seconds": max(host["p99_seconds"] for host in hosts),
        "planning_fraction": sum_hosts("plan_seconds") / (sum_hosts("seconds") or 1),
        "client_core_count": sum_hosts("client_core_count"),
    }
    after = read_coordinator_counters(testbed)
    for key in after:
        count = step.session_count if key == "handshakes" else max(1, sum_hosts("scan_count"))
        unit = "session" if key == "handshakes" else "scan"
        figures[f"coordinator_{key}_per_{unit}"] = (after[key] - before[key]) / count
    testbed.report.add_figures(name, figures)
    counts = zip(*(host["counts_by_second"] for host in hosts), strict=True)
    testbed.report.figures[name]["scans_by_second"] = list(map(sum, counts))
    return rate


def run_probes(testbed: Testbed, *options: str) -> LoadResult | None:
    """Runs one user's scans at a low rate on the leader."""
    if not testbed.hosts.is_leader:
        return None
    driver = testbed.store.start_load(
        f"--classes={testbed.arguments.overload_class}",
        f"--rate={PROBE_QUERIES_PER_SECOND}",
        *options,
        users=slice(1),
    )
    result = finish_drivers([driver], check=False)
    errors = result.list_errors()[:MAX_HOST_ERROR_COUNT]
    testbed.report.errors += [f"overload/probes: {error}" for error in errors]
    return result


def measure_recovery_seconds(
    probes: LoadResult, load_end_time: float, normal_seconds: float
) -> int:
    """Returns the whole seconds after `load_end_time` from which on every second is normal."""
    latencies_by_second = collections.defaultdict(list)
    for record in probes.records:
        latencies_by_second[math.floor(record.arrival_time - load_end_time)].append(record.seconds)
    slow_seconds = [
        second
        for second, latencies in latencies_by_second.items()
        if statistics.median(latencies) > NORMAL_LATENCY_FACTOR * normal_seconds
    ]
    return max([-1, *slow_seconds]) + 1


def find_peak(testbed: Testbed) -> tuple[float, int]:
    """Returns the highest rate of the sweep, and the saturating concurrency."""
    seconds = testbed.arguments.step_seconds
    rates = {}
    for count in testbed.arguments.peak_sessions:
        step = LoadStep(count, choose_start_time(testbed, count), seconds / 2, seconds)
        rates[count] = run_step(testbed, f"overload/sweep-{count}", step)
    peak_rate = max(rates.values())
    return peak_rate, min(
        count for count, rate in rates.items() if rate >= SATURATION_FRACTION * peak_rate
    )


def run_overload(testbed: Testbed) -> None:
    arguments = testbed.arguments
    with isolate_coordinators(testbed), ThreadPoolExecutor() as executor:
        peak_rate, saturating_count = find_peak(testbed)
        unloaded = run_probes(testbed, f"--seconds={arguments.step_seconds}")
        session_count = arguments.sessions or OVERLOAD_FACTOR * saturating_count
        step = LoadStep(
            session_count,
            choose_start_time(testbed, session_count),
            arguments.ramp_seconds,
            arguments.overload_seconds,
            arguments.recovery_seconds,
        )
        load_seconds = step.warmup_seconds + step.seconds
        pending_probes = executor.submit(
            run_probes,
            testbed,
            f"--start-time={step.start_time}",
            f"--seconds={load_seconds + arguments.recovery_seconds}",
        )
        rate = run_step(testbed, "overload/load", step)
        probes = pending_probes.result()
    if unloaded and probes:
        normal_seconds = statistics.median(record.seconds for record in unloaded.records)
        figures = {
            "peak_scans_per_second": peak_rate,
            "saturating_session_count": saturating_count,
            "overload_to_peak": rate / peak_rate if peak_rate else 0,
            "recovery_seconds": measure_recovery_seconds(
                probes, step.start_time + load_seconds, normal_seconds
            ),
        }
        testbed.report.add_figures("overload", figures)
