"""Summarizes the output of fidelis-load and fidelis-client."""

import json
import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Self


@dataclass(frozen=True, kw_only=True)
class QueryRecord:
    """A query through the CLI has no statistics."""

    query_class: str
    regions: list[str]
    sample_indexes: list[int]
    arrival_time: float
    seconds: float
    plan_seconds: float = 0
    decode_seconds: float = 0
    cell_count: int = 0
    useful_bytes: int = 0
    read_bytes: int = 0
    hedged_read_count: int = 0
    degraded_read_count: int = 0
    # The node with the longest mean request time.
    slowest_machine: str = ""
    slowest_request_seconds: float = 0
    slowest_machine_bytes: int = 0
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
        window, *lines = map(json.loads, text.splitlines())
        return cls([QueryRecord(**line) for line in lines], **window)

    @classmethod
    def parse_json(cls, value: Mapping[str, Any]) -> Self:
        """Inverts dataclasses.asdict."""
        return cls(**{**value, "records": [QueryRecord(**record) for record in value["records"]]})

    @classmethod
    def merge_results(cls, results: Sequence[Self]) -> Self:
        """The window of the result is the interval in which all drivers were measuring."""
        return cls(
            [record for result in results for record in result.records],
            max(result.start_time for result in results),
            min(result.end_time for result in results),
            sum(result.client_core_count for result in results),
        )

    def list_errors(self) -> list[str]:
        """Returns a message for each failed query or wrong answer, in the warm-up too."""
        return [record.error for record in self.records if record.error]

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
        records = [
            record
            for record in self.records
            if self.start_time <= record.arrival_time <= self.end_time
        ]
        groups: dict[str, list[QueryRecord]] = {}
        for record in sorted(records, key=lambda record: record.query_class):
            groups.setdefault(record.query_class, []).append(record)
        return {**groups, "all": records}

    def get_latencies(self) -> dict[str, list[float]]:
        groups = self.group_by_class()
        return {name: [record.seconds for record in groups[name]] for name in groups}
