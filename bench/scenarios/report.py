"""The JSON results of a run."""

import argparse
import dataclasses
import json
import statistics
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from load_records import LoadResult, QueryRecord, get_percentile

Figures = dict[str, Any]


def summarize_latencies(seconds: Sequence[float]) -> Figures:
    return {
        "query_count": len(seconds),
        "min_seconds": min(seconds),
        "p50_seconds": get_percentile(seconds, 50),
        "p99_seconds": get_percentile(seconds, 99),
        "max_seconds": max(seconds),
    }


def summarize_queries(records: Sequence[QueryRecord]) -> Figures:
    figures = summarize_latencies([record.seconds for record in records])
    for field in ("read_bytes", "useful_bytes", "hedged_read_count", "degraded_read_count"):
        figures[f"mean_{field}"] = statistics.fmean(getattr(record, field) for record in records)
    if figures["mean_useful_bytes"]:
        figures["read_amplification"] = figures["mean_read_bytes"] / figures["mean_useful_bytes"]
    return figures


def summarize_classes(result: LoadResult) -> Figures:
    groups = result.group_by_class()
    return {name: summarize_queries(records) for name, records in groups.items() if records}


def summarize_load(result: LoadResult) -> Figures:
    return {
        "queries_per_second": result.get_rate(),
        "useful_bytes_per_second": result.get_rate("useful_bytes"),
        "read_bytes_per_second": result.get_rate("read_bytes"),
        "client_core_count": result.client_core_count,
        "classes": summarize_classes(result),
    }


def format_figure(value: float | list[float]) -> str:
    """A list has the value of each repeat."""
    return ",".join(f"{number:.4g}" for number in (value if isinstance(value, list) else [value]))


class Report:
    """Rewrites `output_path` after each measurement, so that an error loses no earlier one."""

    def __init__(self, arguments: argparse.Namespace, output_path: Path | None) -> None:
        self.arguments = arguments
        self.output_path = output_path
        self.figures: dict[str, Figures] = {}
        self.loads: dict[str, list[dict[str, Any]]] = {}
        self.errors: list[str] = []
        self.write_file()

    def add_load(self, name: str, host_results: Sequence[LoadResult]) -> LoadResult:
        """Keeps every host's queries, and returns them merged."""
        self.loads[name] = [dataclasses.asdict(result) for result in host_results]
        result = LoadResult.merge_results(host_results)
        self.errors += [f"{name}: {error}" for error in result.list_errors()]
        return result

    def add_figures(self, name: str, figures: Mapping[str, Any]) -> None:
        self.figures.setdefault(name, {}).update(figures)
        self.write_file()
        if self.output_path:
            headline = {**figures, **figures.get("classes", {}).get("all", {})}
            headline = {
                key: value for key, value in headline.items() if not isinstance(value, dict)
            }
            texts = (f"{key}={format_figure(value)}" for key, value in headline.items())
            print(name, *texts, flush=True)

    def write_file(self) -> None:
        if self.output_path:
            content = {
                "arguments": vars(self.arguments),
                "errors": self.errors,
                "figures": self.figures,
                "loads": self.loads,
            }
            self.output_path.write_text(json.dumps(content, default=str) + "\n")

    def exit_on_errors(self) -> None:
        """Names a wrong answer before a failed query."""
        if self.errors:
            error = max(self.errors, key=lambda text: "wrong answer" in text)
            raise SystemExit(f"error_count={len(self.errors)}, such as: {error:.300}")
