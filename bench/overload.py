"""Scans per second at 30 times the concurrency that saturates coordinators on one core."""

import argparse
import dataclasses
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from catalog_overload import read_cpu_seconds
from load_records import LoadResult, get_percentile
from loaded_store import LoadedStore, make_parser, open_loaded_store

from harness.affinity import pin_processes

OVERLOAD_FACTOR = 30
# The saturating concurrency is the least that reaches this fraction of the peak.
SATURATION_FRACTION = 0.9
PROBE_QUERIES_PER_SECOND = 20
RECOVERY_SECONDS = 6
# A second is normal if its median latency is at most this multiple of the unloaded one.
NORMAL_LATENCY_FACTOR = 2
# Opening the sessions of a driver takes less.
START_DELAY_SECONDS = 3
# A session takes about 17 descriptors on 7 machines.
MAX_DRIVER_SESSION_COUNT = 360
MAX_ERROR_LENGTH = 400
SCAN_OPTION = "--classes=genome/gt"


def isolate_coordinators(store: LoadedStore) -> None:
    """Puts all coordinators on one core, and all other processes on the other cores."""
    *other_cores, core = sorted(os.sched_getaffinity(0))
    for machine in store.cluster.get_machine_names():
        pin_processes(store.cluster.get_process_ids(machine), other_cores)
        pin_processes(store.cluster.get_process_ids(machine, "coordinator"), {core})
    os.sched_setaffinity(0, other_cores)


def run_probes(store: LoadedStore, *options: object) -> LoadResult:
    """Runs one user's scans at a low rate. Those that failed are records with an error."""
    rate_option = f"--rate={PROBE_QUERIES_PER_SECOND}"
    driver = store.start_load(SCAN_OPTION, rate_option, *options, users=slice(1))
    return LoadResult.parse_output(driver.communicate()[0])


def count_failures(result: LoadResult) -> int:
    return sum(bool(record.error) for record in result.records)


def compute_success_rate(result: LoadResult) -> float:
    """Returns the scans per second that ended in the window with the right answer."""
    end_times = [r.arrival_time + r.seconds for r in result.records if not r.error]
    return (
        sum(result.start_time <= end < result.end_time for end in end_times) / result.get_seconds()
    )


def run_closed_loop(store: LoadedStore, concurrency: int, *options: object) -> LoadResult:
    """Each scan has a session of its own, as separate processes have."""
    paths = store.user_config_paths
    configs = [f"--config={paths[index % len(paths)]}" for index in range(concurrency)]
    machines = store.cluster.get_machine_names()
    cpu_seconds = -sum(read_cpu_seconds(store.cluster, machines, "coordinator"))
    drivers = []
    for first_index in range(0, concurrency, MAX_DRIVER_SESSION_COUNT):
        sessions = configs[first_index : first_index + MAX_DRIVER_SESSION_COUNT]
        driver_options = (SCAN_OPTION, f"--concurrency={len(sessions)}", *sessions, *options)
        drivers.append(store.start_load(*driver_options, users=slice(0)))
    outputs = [driver.communicate()[0] for driver in drivers]
    result = LoadResult.merge_results([LoadResult.parse_output(output) for output in outputs])
    cpu_seconds += sum(read_cpu_seconds(store.cluster, machines, "coordinator"))
    seconds = [record.seconds for record in result.records]
    plan_seconds = sum(record.plan_seconds for record in result.records)
    print(
        f"{concurrency:5} at once: {compute_success_rate(result):5.0f} scans/s, "
        f"p99 {get_percentile(seconds, 99):.3f} s, {plan_seconds / sum(seconds):.0%} in planning, "
        f"{cpu_seconds / len(seconds) * 1e3:.2f} coordinator ms/scan, "
        f"{count_failures(result)} failed",
        flush=True,
    )
    if errors := [record.error for record in result.records if record.error]:
        print(f"first error: {errors[0][:MAX_ERROR_LENGTH]}")
    return result


def measure_recovery_seconds(
    probes: LoadResult, load_end_time: float, normal_seconds: float
) -> int:
    """Returns the whole seconds after `load_end_time` from which on every second is normal."""
    for second in reversed(range(RECOVERY_SECONDS)):
        start_time = load_end_time + second
        latencies = [r.seconds for r in probes.records if 0 <= r.arrival_time - start_time < 1]
        if statistics.median(latencies) > NORMAL_LATENCY_FACTOR * normal_seconds:
            return second + 1
    return 0


def measure_overload(store: LoadedStore, arguments: argparse.Namespace) -> None:
    warmup_option = f"--warmup-seconds={arguments.warmup_seconds}"
    unloaded = run_probes(store, "--seconds=3")
    normal_seconds = statistics.median(record.seconds for record in unloaded.records)
    results = {count: run_closed_loop(store, count, warmup_option) for count in arguments.sweep}
    rates = {count: compute_success_rate(result) for count, result in results.items()}
    peak_rate = max(rates.values())
    saturating_count = min(
        count for count, rate in rates.items() if rate >= SATURATION_FRACTION * peak_rate
    )

    start_time = time.time() + START_DELAY_SECONDS
    load_seconds = arguments.ramp_seconds + arguments.overload_seconds
    start_option = f"--start-time={start_time}"
    with ThreadPoolExecutor() as executor:
        probe_options = (start_option, f"--seconds={load_seconds + RECOVERY_SECONDS}")
        pending_probes = executor.submit(run_probes, store, *probe_options)
        overload = run_closed_loop(
            store,
            arguments.sessions or OVERLOAD_FACTOR * saturating_count,
            f"--warmup-seconds={arguments.ramp_seconds}",
            *(start_option, f"--seconds={arguments.overload_seconds}"),
            f"--check-delay={RECOVERY_SECONDS}",
        )
    probes = pending_probes.result()
    recovery_seconds = measure_recovery_seconds(probes, start_time + load_seconds, normal_seconds)
    failure_count = sum(map(count_failures, [unloaded, *results.values(), overload, probes]))
    recovery_text = (
        f"normal latency {recovery_seconds} s after the load"
        if recovery_seconds < RECOVERY_SECONDS
        else f"no normal latency within {RECOVERY_SECONDS - 1} s"
    )
    ramp = dataclasses.replace(overload, start_time=start_time, end_time=overload.start_time)
    print(f"peak: {peak_rate:.0f} scans/s; saturating concurrency: {saturating_count}")
    print(f"while the sessions connect: {compute_success_rate(ramp):.0f} scans/s")
    ratio = compute_success_rate(overload) / peak_rate
    print(f"overload / peak = {ratio:.2f}; {failure_count} failed; {recovery_text}")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument(
        "--sweep",
        type=int,
        nargs="+",
        default=[3, 6, 12, 24, 48, 96, 192],
        help="concurrencies that find the peak",
    )
    parser.add_argument(
        "--sessions", type=int, help="of the overload; None for 30 times the saturating concurrency"
    )
    parser.add_argument(
        "--warmup-seconds", type=float, default=3, help="before each step of the sweep"
    )
    parser.add_argument(
        "--overload-seconds", type=float, default=30, help="duration of the overload"
    )
    parser.add_argument(
        "--ramp-seconds", type=float, default=10, help="for the overload's sessions to connect"
    )
    # Scans of few cells leave the coordinators as the bottleneck.
    parser.set_defaults(
        machines=7, batches=25, samples=16, sites=200, profile="gt", seconds=4, disk_rate=0
    )
    arguments = parser.parse_args()
    with open_loaded_store(arguments) as store:
        isolate_coordinators(store)
        measure_overload(store, arguments)


if __name__ == "__main__":
    main()
