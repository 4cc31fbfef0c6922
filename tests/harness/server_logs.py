"""Reads what a local cluster's servers have logged."""

from harness.cluster import Cluster
from harness.commands import wait_until


def has_log_text(cluster: Cluster, text: str) -> bool:
    paths = cluster.directory.glob("logs/*.log")
    return any(text in path.read_text(errors="replace") for path in paths)


def count_maintenance_elections(cluster: Cluster) -> int:
    paths = cluster.directory.glob("logs/*.coordinator.log")
    texts = (path.read_text(errors="replace") for path in paths)
    return sum(text.count("elected maintenance leader") for text in texts)


def wait_for_log_text(cluster: Cluster, text: str) -> None:
    wait_until(lambda: has_log_text(cluster, text), description=f"a log line with text={text!r}")
