"""Plots p50 and p99 per query class from JSON results of runner.py."""

import argparse
import json
from pathlib import Path

from load_records import LoadResult, get_percentile
from matplotlib.figure import Figure


def read_latencies(paths: list[str], load_name: str) -> dict[str, list[float]]:
    latencies: dict[str, list[float]] = {}
    for path in paths:
        for host_result in json.loads(Path(path).read_text())["loads"][load_name]:
            for name, seconds in LoadResult.parse_json(host_result).get_latencies().items():
                latencies.setdefault(name, []).extend(seconds)
    return latencies


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--series",
        nargs="+",
        action="append",
        required=True,
        help="a label, then JSON files whose queries are pooled; repeat it for each series",
    )
    parser.add_argument("--load", default="tail-latency/healthy", help="name of the measurement")
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()

    figure = Figure(figsize=(7.5, 4.5), layout="constrained")
    axes = figure.subplots()
    series = {label: read_latencies(paths, arguments.load) for label, *paths in arguments.series}
    names = sorted(set.intersection(*map(set, series.values())))
    for index, (label, latencies) in enumerate(series.items()):
        rows = [row + 0.6 * ((index + 0.5) / len(series) - 0.5) for row in range(len(names))]
        p50, p99 = ([get_percentile(latencies[name], p) for name in names] for p in (50, 99))
        axes.hlines(rows, p50, p99, colors=f"C{index}", linewidth=4, label=label)
    axes.set_yticks(range(len(names)), names)
    axes.invert_yaxis()
    axes.set(xscale="log", xlabel="seconds, from p50 to p99")
    axes.grid(axis="x", which="both", alpha=0.3)
    figure.legend(loc="outside upper center", ncols=2)
    figure.savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()
