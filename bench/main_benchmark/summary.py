"""One line for each measurement."""

from scenarios.report import Figures

from main_benchmark.breakdown_case import format_breakdown
from main_benchmark.queries import KINDS_BY_POOL

MIN_P99_QUERY_COUNT = 300
# Above this, the host's cores distort the result.
MAX_CPU_UTILIZATION = 0.8
LABELS = {
    "queries_per_second": "q/s",
    "disk_share": "share",
    "maintenance_share": "share",
    "built_bytes_per_second": "built",
    "scan_throughput_kept": "kept",
}
UTILIZATIONS = {
    "disk_utilization": "disk",
    "max_disk_utilization": "max",
    "max_link_utilization": "link",
    "cpu_utilization": "cpu",
}


def format_roofline(figures: Figures) -> str:
    return (
        f"{figures['scan_disk_bytes'] / 1e6:.3g}MB/{figures['scan_disk_request_count']:.0f} "
        f"link={figures['link_bytes'] / 1e6:.3g} "
        f"cpu={figures['client_cpu_seconds']:.2f}+{figures['node_cpu_seconds']:.2f}"
    )


def format_pool(name: str, pool: Figures) -> str:
    percentile = "p99" if pool["query_count"] >= MIN_P99_QUERY_COUNT else "p95"
    return f"{name}:{percentile}={pool[f'{percentile}_seconds']:.3g}({pool['query_count']})"


def format_load(figures: Figures) -> str:
    pools = figures["pools"]
    parts = [f"{label}={figures[key]:.3g}" for key, label in LABELS.items() if key in figures]
    parts += [format_pool(name, pools[name]) for name in KINDS_BY_POOL if name in pools]
    if jobs := figures["classes"].get("job/all"):
        parts.append(f"jobs:max={jobs['max_seconds']:.3g}({jobs['query_count']})")
    parts += [
        f"{label}={figures[key]:.0%}" for key, label in UTILIZATIONS.items() if key in figures
    ]
    cpu_seconds = sum(value for key, value in figures.items() if key.endswith("_cpu_seconds"))
    parts.append(f"cores={cpu_seconds / figures['seconds']:.1f}")
    if figures["failed_query_count"]:
        parts.append(f"FAILED={figures['failed_query_count']}/{figures['checked_query_count']}")
        parts.append(f"wrong={figures['wrong_answer_count']}")
    if figures["cpu_utilization"] > MAX_CPU_UTILIZATION:
        parts.append("CPU-BOUND")
    return " ".join(parts)


def format_figures(figures: Figures) -> str:
    if "finish_seconds" in figures:
        return format_breakdown(figures)
    return format_load(figures) if "pools" in figures else format_roofline(figures)


def format_summary(figures_by_name: dict[str, Figures]) -> str:
    return "\n".join(
        f"{name} {format_figures(figures)}" for name, figures in figures_by_name.items()
    )
