"""Hot region: many concurrent scans of one gene, and their cost to the other users."""

import contextlib
import functools
import os
from collections.abc import Callable, Iterator

from scenarios.query_mix import UNTIMED_OPTIONS, run_closed_loop
from scenarios.report import summarize_classes, summarize_load
from scenarios.testbed import Drivers, Testbed

# So steep that every query draws the most popular gene.
HOT_OPTIONS = ("--classes=region/all", "--zipf=100")
OTHER_OPTIONS = ("--classes=variant/all,region/gt", "--zipf=0")


@contextlib.contextmanager
def limit_hot_cores(testbed: Testbed) -> Iterator[None]:
    """On a single host, processes that start inside the context get a quarter of its cores."""
    cores = sorted(os.sched_getaffinity(0))
    if testbed.hosts.host_count == 1:
        os.sched_setaffinity(0, cores[::4])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def start_other_users(testbed: Testbed, start_time: float) -> Drivers:
    """They are the last third of the leader's users."""
    if not testbed.hosts.is_leader:
        return []
    user_count = len(testbed.store.user_config_paths)
    totals = {"rate": testbed.arguments.other_rate}
    users = range(user_count * 2 // 3, user_count)
    return testbed.start_drivers(users, start_time, totals, *OTHER_OPTIONS)


def measure_burst(testbed: Testbed) -> None:
    totals = dict.fromkeys(("concurrency", "queries"), testbed.arguments.hot_scans)
    name = "hot-region/burst"
    with limit_hot_cores(testbed):
        result = run_closed_loop(testbed, name, totals, *HOT_OPTIONS, *UNTIMED_OPTIONS)
    if testbed.hosts.is_leader:
        disk_bytes = testbed.report.figures[name]["disk_bytes_per_query"] * len(result.records)
        figures = {
            "disk_to_region_bytes": disk_bytes / max(1, result.records[0].useful_bytes),
            "classes": summarize_classes(result),
        }
        testbed.report.add_figures(name, figures)


def report_trace(testbed: Testbed, name: str, drivers: Drivers) -> None:
    testbed.report.add_figures(name, summarize_load(testbed.finish_trace(name, drivers)))


def measure_other_users(
    testbed: Testbed, scenario: str, run_hot_load: Callable[[float], None]
) -> None:
    """Runs the other users' trace alone, and then beside `run_hot_load(start_time)`."""
    testbed.drop_caches()
    drivers = start_other_users(testbed, testbed.choose_start_time())
    report_trace(testbed, f"{scenario}/others-alone", drivers)

    testbed.drop_caches()
    start_time = testbed.choose_start_time()
    drivers = start_other_users(testbed, start_time)
    # The hot load's cold start falls into the other users' measurement.
    run_hot_load(start_time + testbed.arguments.warmup_seconds)
    report_trace(testbed, f"{scenario}/others", drivers)


def measure_hot_scans(testbed: Testbed, start_time: float) -> None:
    scan_count = testbed.arguments.hot_scans
    with limit_hot_cores(testbed):
        hot_drivers = testbed.start_trace(
            scan_count, start_time, {"concurrency": scan_count}, *HOT_OPTIONS, "--warmup-seconds=0"
        )
    report_trace(testbed, "hot-region/scans", hot_drivers)


def run_hot_region(testbed: Testbed) -> None:
    measure_burst(testbed)
    measure_other_users(testbed, "hot-region", functools.partial(measure_hot_scans, testbed))
