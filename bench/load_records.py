"""Summarizes the output of fidelis-load. As a program it merges the files of several drivers."""

import argparse
import json
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self


@dataclass(frozen=True)
class QueryRecord:
    query_class: str
    regions: list[str]
    sample_indexes: list[int]
    arrival_time: float
    seconds: float
    plan_seconds: float
    decode_seconds: float
    cell_count: int
    useful_bytes: int
    read_bytes: int
    hedged_read_count: int
    degraded_read_count: int
    # The node with the longest mean request time.
    slowest_machine: str
    slowest_request_seconds: float
    slowest_machine_bytes: int
    error: str


def get_percentile(values: Iterable[float], percent: float) -> float:
    """Returns the nearest-rank percentile."""
    ordered = sorted(values)
    return ordered[max(0, math.ceil(len(ordered) * percent / 100) - 1)]


@dataclass(frozen=True)
class LoadResult:
    """The queries of a run, and the window after the warm-up that its figures describe."""

    records: Sequence[QueryRecord]
    start_time: float
    end_time: float
    client_core_count: float

    @classmethod
    def parse_output(cls, text: str) -> Self:
        lines = [json.loads(line) for line in text.splitlines()]
        windows = [line for line in lines if "start_time" in line]
        return cls(
            [QueryRecord(**line) for line in lines if "query_class" in line],
            max(window["start_time"] for window in windows),
            min(window["end_time"] for window in windows),
            sum(window["client_core_count"] for window in windows),
        )

    def get_seconds(self) -> float:
        return self.end_time - self.start_time

    def get_rate(self, field: str = "") -> float:
        """Returns `field`, or queries, per second. A query counts by its time in the window."""
        total = 0.0
        for record in self.records:
            start = max(record.arrival_time, self.start_time)
            end = min(record.arrival_time + record.seconds, self.end_time)
            total += (getattr(record, field) if field else 1) * max(0, end - start) / record.seconds
        return total / self.get_seconds()

    def group_by_class(self) -> dict[str, list[QueryRecord]]:
        """Returns the queries that arrived in the window, by class and for all."""
        records = [record for record in self.records if record.arrival_time >= self.start_time]
        groups: dict[str, list[QueryRecord]] = {}
        for record in sorted(records, key=lambda record: record.query_class):
            groups.setdefault(record.query_class, []).append(record)
        return {**groups, "all": records}

    def get_latencies(self) -> dict[str, list[float]]:
        groups = self.group_by_class()
        return {name: [record.seconds for record in groups[name]] for name in groups}

    def format_throughput(self) -> str:
        useful_rate = self.get_rate("useful_bytes")
        return (
            f"{self.get_rate():.1f} queries/s, {useful_rate / 1e6:.1f} MB/s useful, "
            f"read amplification {self.get_rate('read_bytes') / useful_rate:.3f}, "
            f"{self.get_rate('cell_count') / 1e6:.0f} M cells/s, "
            f"{self.client_core_count:.1f} client cores, "
            f"{sum(bool(record.error) for record in self.records)} of {len(self.records)} failed"
        )

    def format_latencies(self, baseline: "LoadResult | None" = None) -> str:
        """Returns a table by class, with the p99 relative to that of `baseline`."""
        baselines = baseline.get_latencies() if baseline else {}
        lines = [f"{'class':20}{'queries':>8}{'p50 ms':>9}{'p99 ms':>9}{'max ms':>9}"]
        for name, values in self.get_latencies().items():
            line = f"{name:20}{len(values):8}"
            line += "".join(f"{get_percentile(values, p) * 1e3:9.1f}" for p in (50, 99, 100))
            if name in baselines:
                ratio = get_percentile(values, 99) / get_percentile(baselines[name], 99)
                line += f"  p99 ratio {ratio:.2f}"
            lines.append(line)
        return "\n".join(lines)

    def format_slowest_queries(self) -> str:
        """Returns a line for the slowest query of each class, with the machine that delayed it."""
        lines = []
        for name, records in self.group_by_class().items():
            record = max(records, key=lambda record: record.seconds)
            lines.append(
                f"{name:20}at {record.arrival_time - self.start_time:4.1f} s: "
                f"{record.seconds:.2f} s, plan {record.plan_seconds:.2f} s, "
                f"{record.degraded_read_count} degraded reads; {record.slowest_machine} sent "
                f"{record.slowest_machine_bytes / 1e6:.2f} MB, "
                f"{record.slowest_request_seconds:.2f} s per request"
            )
        return "\n".join(lines)


def read_result(paths: Iterable[Path]) -> LoadResult:
    return LoadResult.parse_output("".join(path.read_text() for path in paths))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--baseline", nargs="+", type=Path, help="files of the healthy run")
    arguments = parser.parse_args()
    result = read_result(arguments.files)
    print(result.format_throughput())
    print(result.format_latencies(read_result(arguments.baseline) if arguments.baseline else None))


if __name__ == "__main__":
    main()
