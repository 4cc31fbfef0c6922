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
    error: str


def get_percentile(values: Iterable[float], percent: float) -> float:
    """Returns the nearest-rank percentile."""
    ordered = sorted(values)
    return ordered[max(0, math.ceil(len(ordered) * percent / 100) - 1)]


@dataclass(frozen=True)
class LoadResult:
    records: Sequence[QueryRecord]
    client_cpu_seconds: float = 0

    @classmethod
    def parse_output(cls, text: str) -> Self:
        lines = [json.loads(line) for line in text.splitlines()]
        return cls(
            [QueryRecord(**line) for line in lines if "query_class" in line],
            sum(line.get("client_cpu_seconds", 0) for line in lines),
        )

    def get_start_time(self) -> float:
        return min(record.arrival_time for record in self.records)

    def get_seconds(self) -> float:
        """Returns the time from the first arrival to the last completion."""
        end_time = max(record.arrival_time + record.seconds for record in self.records)
        return end_time - self.get_start_time()

    def get_total(self, field: str) -> float:
        return float(sum(getattr(record, field) for record in self.records))

    def get_rate(self, field: str) -> float:
        return self.get_total(field) / self.get_seconds()

    def get_latency(self, percent: float) -> float:
        return get_percentile((record.seconds for record in self.records), percent)

    def select_window(self, start_seconds: float, end_seconds: float) -> "LoadResult":
        """Returns the queries that arrived in this window after the first."""
        origin = self.get_start_time()
        return LoadResult(
            [r for r in self.records if start_seconds <= r.arrival_time - origin < end_seconds]
        )

    def split_by_class(self) -> dict[str, "LoadResult"]:
        names = sorted({record.query_class for record in self.records})
        return {n: LoadResult([r for r in self.records if r.query_class == n]) for n in names}

    def format_throughput(self) -> str:
        amplification = self.get_total("read_bytes") / max(self.get_total("useful_bytes"), 1)
        return (
            f"{len(self.records) / self.get_seconds():.1f} queries/s, "
            f"{self.get_rate('useful_bytes') / 1e6:.1f} MB/s useful, "
            f"read amplification {amplification:.3f}, "
            f"{self.get_rate('cell_count') / 1e6:.0f} M cells/s, "
            f"{self.client_cpu_seconds / self.get_seconds():.1f} client cores"
        )

    def format_latencies(self, baseline: "LoadResult | None" = None) -> str:
        """Returns a table by class, with the p99 relative to that of `baseline`."""
        baselines = {**baseline.split_by_class(), "all": baseline} if baseline else {}
        lines = [f"{'class':20}{'queries':>8}{'failed':>7}{'p50 ms':>9}{'p99 ms':>9}{'max ms':>9}"]
        for name, result in {**self.split_by_class(), "all": self}.items():
            failed_count = sum(bool(record.error) for record in result.records)
            line = f"{name:20}{len(result.records):8}{failed_count:7}"
            line += "".join(f"{result.get_latency(p) * 1e3:9.1f}" for p in (50, 99, 100))
            if name in baselines:
                line += (
                    f"  p99 ratio {result.get_latency(99) / baselines[name].get_latency(99):.3g}"
                )
            lines.append(line)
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
