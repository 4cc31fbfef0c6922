"""Plots p50 and p99 per query class from fidelis-load's files of a healthy and a faulty run."""

import argparse
from pathlib import Path

from load_records import get_percentile, read_result
from matplotlib.figure import Figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--healthy", nargs="+", type=Path, required=True)
    parser.add_argument("--faulty", nargs="+", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()

    figure = Figure(figsize=(7.5, 4.5), layout="constrained")
    axes = figure.subplots()
    runs = {"healthy": arguments.healthy, "ingest, 3 machines failed, repair": arguments.faulty}
    names = list(read_result(arguments.healthy).get_latencies())
    for index, (label, paths) in enumerate(runs.items()):
        latencies = read_result(paths).get_latencies()
        rows = [row + 0.3 * index - 0.15 for row in range(len(names))]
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
