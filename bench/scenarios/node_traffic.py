"""Samples the nodes' traffic counters through fidelis-node-stats."""

import contextlib
import json
import math
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from harness import Cluster, get_program_path, run_program

SCAN_CLASS, INGEST_CLASS, MAINTENANCE_CLASS = range(3)
# Each observation of the written machines compares two samples that are this far apart.
WRITE_SAMPLE_SECONDS = 0.1
WRITE_OBSERVATION_INTERVAL_SECONDS = 0.5


@dataclass(frozen=True)
class NodeTraffic:
    """The sequences are indexed by traffic class."""

    sent_bytes: Sequence[int]
    read_bytes: Sequence[int]
    written_bytes: Sequence[int]
    stored_bytes: int
    disk_request_counts: Sequence[int]
    cpu_seconds: float

    def get_unstored_bytes(self) -> int:
        """Exceeds its earlier value while a chunk file is partly written."""
        return sum(self.written_bytes) - self.stored_bytes


ClusterTraffic = Mapping[int, NodeTraffic]


def parse_traffic(output: str) -> ClusterTraffic:
    return {
        node["node_id"]: NodeTraffic(
            [int(entry["bytes_sent"]) for entry in node["stats"]["traffic"]],
            [int(entry["disk_bytes_read"]) for entry in node["stats"]["traffic"]],
            [int(entry["disk_bytes_written"]) for entry in node["stats"]["traffic"]],
            int(node["stats"]["used_bytes"]),
            [int(entry["disk_request_count"]) for entry in node["stats"]["traffic"]],
            node["stats"]["cpu_seconds"],
        )
        for node in map(json.loads, output.splitlines())
    }


def get_stats_command(cluster: Cluster) -> list[str]:
    return [str(get_program_path("fidelis-node-stats")), f"--config={cluster.config_path}"]


def read_traffic(cluster: Cluster) -> ClusterTraffic:
    """Samples the live nodes at once, and returns when the calls to the others have failed."""
    return parse_traffic(run_program(*get_stats_command(cluster)).stdout)


def read_scheduled_traffic(cluster: Cluster, unix_times: Sequence[float]) -> list[ClusterTraffic]:
    """Connects now, and samples the nodes that still answer at each time."""
    command = [*get_stats_command(cluster), "--repeat-at", *unix_times]
    _, *texts = run_program(*command, timeout=None).stdout.split("\n\n")
    return list(map(parse_traffic, texts))


def subtract_traffic(before: ClusterTraffic, after: ClusterTraffic) -> NodeTraffic:
    """Returns the growth of the counters, summed over the nodes that are in both samples."""
    pairs = [(before[node], after[node]) for node in before.keys() & after.keys()]

    def sum_growth(field: str) -> list[int]:
        return [
            sum(getattr(new, field)[index] - getattr(old, field)[index] for old, new in pairs)
            for index in (SCAN_CLASS, INGEST_CLASS, MAINTENANCE_CLASS)
        ]

    return NodeTraffic(
        sum_growth("sent_bytes"),
        sum_growth("read_bytes"),
        sum_growth("written_bytes"),
        sum(new.stored_bytes - old.stored_bytes for old, new in pairs),
        sum_growth("disk_request_counts"),
        sum(new.cpu_seconds - old.cpu_seconds for old, new in pairs),
    )


def count_written_machines(
    idle: ClusterTraffic, before: ClusterTraffic, after: ClusterTraffic
) -> int:
    """Counts the nodes that wrote between the two samples, or have a partly written chunk."""
    return sum(
        after[node].written_bytes != before[node].written_bytes
        or after[node].get_unstored_bytes() > idle[node].get_unstored_bytes()
        for node in idle.keys() & before.keys() & after.keys()
    )


@contextlib.contextmanager
def observe_written_machines(cluster: Cluster, max_seconds: float) -> Iterator[list[int]]:
    """Needs a settled cluster. On exit the list has the count of each observation."""
    idle = read_traffic(cluster)
    start_time = time.time()
    options = [
        f"--repeat-at={start_time + index * WRITE_OBSERVATION_INTERVAL_SECONDS + offset}"
        for index in range(1, 1 + math.ceil(max_seconds / WRITE_OBSERVATION_INTERVAL_SECONDS))
        for offset in (0, WRITE_SAMPLE_SECONDS)
    ]
    counts: list[int] = []
    with tempfile.TemporaryFile("w+") as output:
        with subprocess.Popen([*get_stats_command(cluster), *options], stdout=output) as process:
            try:
                yield counts
            finally:
                process.kill()
        output.seek(0)
        # The first sample precedes the observations, and the last one may be truncated.
        samples = [parse_traffic(text) for text in output.read().split("\n\n")[1:-1]]
    pairs = zip(samples[::2], samples[1::2], strict=False)
    counts += [count_written_machines(idle, before, after) for before, after in pairs]
