"""Reads what a local cluster's servers have logged."""

from harness.cluster import Cluster
from harness.commands import wait_until


def wait_for_log_text(cluster: Cluster, text: str) -> None:
    def is_logged() -> bool:
        paths = cluster.directory.glob("logs/*.log")
        return any(text in path.read_text(errors="replace") for path in paths)

    wait_until(is_logged, description=f"a log line with text={text!r}")
