"""Disk share and the roofline: what each class costs when no cache or shared read helps."""

from main_benchmark.clients import Trace
from main_benchmark.workload import Workload

SWEPT_CLASSES = ("region/all", "genome/all")
COSTS = (
    "scan_disk_bytes",
    "scan_disk_request_count",
    "disk_bytes",
    "disk_seek_count",
    "link_bytes",
    "client_cpu_seconds",
    "node_cpu_seconds",
    "seconds",
)


def run_disk_share(workload: Workload) -> None:
    for query_class in SWEPT_CLASSES:
        case = f"disk-share/{query_class}"
        traces = workload.make_closed_loop(
            {query_class: 1}, workload.arguments.processes, zipf_exponent=0
        )
        with workload.open_cluster(share_reads=False) as cluster:
            figures = workload.measure_load(case, cluster, traces)
        # An existing cluster serves some of the received bytes from its caches.
        received_bytes = max(1, figures["read_bytes_per_second"] * figures["seconds"])
        useful_rate = figures["useful_bytes_per_second"] * min(
            1, figures["scan_disk_bytes"] / received_bytes
        )
        workload.add_figures(case, {"disk_share": useful_rate / workload.disk_bandwidth})


def run_roofline(workload: Workload) -> None:
    """Reports the costs per query of each class, and the queries/s that each resource allows."""
    query_count = workload.arguments.roofline_queries
    disk = workload.disk_speed
    link_bandwidth = workload.link_speed.bytes_per_second * workload.arguments.processes
    with workload.open_cluster(share_reads=False) as cluster:
        for name in workload.mix:
            queries = workload.factory.draw_queries({name: 1}, query_count, name, zipf_exponent=0)
            traces = [Trace(workload.list_config_paths(0), queries, concurrency=1)]
            figures = workload.measure_queries(
                f"roofline/{name}", cluster, traces if 0 in workload.process_indexes else []
            )
            costs = {key: figures[key] / query_count for key in COSTS if key in figures}
            seek_count = costs.get("disk_seek_count", costs["scan_disk_request_count"])
            disk_seconds = (
                costs["scan_disk_bytes"] / disk.bytes_per_second + seek_count * disk.seek_seconds
            )
            seconds_by_resource = {
                "disks": disk_seconds / workload.store.shape.machines,
                "links": costs["link_bytes"] / link_bandwidth,
                "cores": sum(costs[key] for key in costs if "cpu" in key) / figures["core_count"],
            }
            limits = {
                f"max_rate_of_{key}": 1 / value
                for key, value in seconds_by_resource.items()
                if value
            }
            load = {
                key: figures[key] for key in ("core_count", "load_average", "failed_query_count")
            }
            workload.add_figures(f"roofline/{name}", costs | limits | load)
