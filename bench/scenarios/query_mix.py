"""Capacity and network bytes: the query mix in a closed loop."""

from load_records import LoadResult
from loaded_store import QUERY_MIX, subtract_counters

from scenarios.report import summarize_classes, summarize_load
from scenarios.testbed import Testbed

# For a trace that ends after a number of queries.
UNTIMED_OPTIONS = ("--warmup-seconds=0", "--seconds=86400")
# Far below saturation, at which hedged reads would add bytes.
NETWORK_BYTES_CONCURRENCY_PER_HOST = 2


def run_closed_loop(
    testbed: Testbed, name: str, totals: dict[str, float], *options: str
) -> LoadResult:
    """Also reports the nodes' own counts of bytes per query, including the warm-up."""
    before = testbed.drop_caches()
    start_time = testbed.choose_start_time()
    user_count = testbed.arguments.users
    drivers = testbed.start_trace(user_count, start_time, totals, *options)
    result = testbed.finish_trace(name, drivers)
    if testbed.hosts.is_leader:
        nodes = subtract_counters(before, testbed.store.read_node_counters())
        sent_bytes = [node.bytes_sent for node in nodes]
        query_count = len(result.records)
        figures = {
            "disk_bytes_per_query": sum(node.disk_bytes_read for node in nodes) / query_count,
            "sent_bytes_per_query": sum(sent_bytes) / query_count,
            "max_to_mean_sent_bytes": max(sent_bytes) * len(nodes) / max(1, sum(sent_bytes)),
        }
        testbed.report.add_figures(name, figures)
    return result


def measure_saturation(testbed: Testbed) -> float:
    """Returns the queries per second when every user always has one running."""
    totals = {"concurrency": testbed.arguments.users}
    result = run_closed_loop(testbed, "capacity", totals, f"--classes={QUERY_MIX}")
    testbed.report.add_figures("capacity", summarize_load(result))
    return result.get_rate()


def run_capacity(testbed: Testbed) -> None:
    measure_saturation(testbed)


def run_network_bytes(testbed: Testbed) -> None:
    """Every build runs the same queries, whatever its speed."""
    totals = {
        "concurrency": NETWORK_BYTES_CONCURRENCY_PER_HOST * testbed.store.host_count,
        "queries": testbed.arguments.queries,
    }
    options = (f"--classes={QUERY_MIX}", *UNTIMED_OPTIONS)
    result = run_closed_loop(testbed, "network-bytes", totals, *options)
    testbed.report.add_figures("network-bytes", {"classes": summarize_classes(result)})
