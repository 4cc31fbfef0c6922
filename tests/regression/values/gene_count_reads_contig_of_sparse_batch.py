"""Each `count` of 2 kb reads GT on the whole contig of an earlier batch with mostly no-calls (B1).

tests/fixtures/write_stored_sparse_batch.py wrote the store. The control assumes no genotypes.
"""

import sys
import tempfile
import time
from pathlib import Path

from harness import REPOSITORY_DIRECTORY, Cluster
from harness.deployment import fetch_metrics
from harness.stored_deployment import lock_fixed_ports, restore_deployment

ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/format-2/sparse_batch.tar.xz"
MAX_BYTE_RATIO = 3
TIMEOUT_SECONDS = 90


def count_sent_bytes(cluster):
    return sum(
        value
        for machine in cluster.get_machine_names()
        for name, value in fetch_metrics(cluster, machine, "node-0").items()
        if name.startswith("fidelis_node_sent_bytes_total")
    )


def measure_query_bytes(cluster, policy):
    start_bytes = count_sent_bytes(cluster)
    cluster.run_command("count", "-rchr1:2000000-2002000", f"--unlisted={policy}")
    return count_sent_bytes(cluster) - start_bytes


def check_promise(cluster, policy):
    """Repeats the queries, because maintenance reads the batch once after the upgrade."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        baseline = min(measure_query_bytes(cluster, "missing") for _ in range(3))
        actual = measure_query_bytes(cluster, policy)
        has_bug = not 0 < actual <= MAX_BYTE_RATIO * baseline
        if not has_bug or time.monotonic() > deadline:
            return has_bug, f"sent_bytes={actual:.0f} with {policy=}, and {baseline=:.0f}"
        time.sleep(1)


with tempfile.TemporaryDirectory() as directory, lock_fixed_ports():
    restore_deployment(ARCHIVE_PATH, Path(directory))
    with Cluster(Path(directory)) as stored_cluster:
        is_violated, summary = check_promise(
            stored_cluster, "missing" if "--control" in sys.argv else "reference"
        )
print(("BUG: " if is_violated else "OK: ") + summary)
sys.exit(int(is_violated))
