"""Compares JSON results of runner.py: each run's figures, and the ratio of their medians."""

import argparse
import json
import re
import statistics
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any


def flatten_figures(figures: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, float]]:
    for name, value in figures.items():
        if isinstance(value, dict):
            yield from flatten_figures(value, f"{prefix}{name}.")
        elif not isinstance(value, list):
            yield prefix + name, value


def read_figures(paths: Iterable[Path]) -> dict[str, list[float]]:
    figures: dict[str, list[float]] = {}
    for path in paths:
        for name, value in flatten_figures(json.loads(path.read_text())["figures"]):
            figures.setdefault(name, []).append(value)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baseline", nargs="+", type=Path, required=True)
    parser.add_argument("--candidate", nargs="+", type=Path, required=True)
    parser.add_argument("--match", default="", help="regular expression for the figures' names")
    arguments = parser.parse_args()
    baseline, candidate = read_figures(arguments.baseline), read_figures(arguments.candidate)
    print("| Figure | Baseline | Candidate | Candidate ÷ baseline |\n|---|---|---|---|")
    for name in filter(re.compile(arguments.match).search, baseline | candidate):
        old, new = baseline.get(name, []), candidate.get(name, [])
        cells = [", ".join(f"{value:.4g}" for value in values) for values in (old, new)]
        has_ratio = old and new and statistics.median(old)
        ratio = f"{statistics.median(new) / statistics.median(old):.2f}" if has_ratio else ""
        print(f"| {name} | {cells[0]} | {cells[1]} | {ratio} |")


if __name__ == "__main__":
    main()
