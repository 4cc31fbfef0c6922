"""Tests of the read paths pass while machines stall."""

import contextlib
import json
import signal
import threading

import test_count

from harness.chunk_files import list_chunks

# Longer than the inactivity timeout, the coordinators' liveness hint and the connection timeout.
STALL_SECONDS = 6


@contextlib.contextmanager
def stall_machines(cluster, machines):
    cluster.signal_machines(machines, signal.SIGSTOP)
    timer = threading.Timer(STALL_SECONDS, cluster.signal_machines, (machines, signal.SIGCONT))
    timer.start()
    try:
        yield
    finally:
        timer.join()


def start_cohort_cluster(directory, start_cluster):
    cluster = start_cluster(machine_count=10)
    cluster.run_command("admin", "pause-maintenance")
    cohort_path = test_count.COHORT.write_batch(directory)
    cluster.ingest_batch("cohort", *test_count.SMALL_TILES, cohort_path)
    return cluster, cohort_path


def test_counts_equal_bcftools_while_nodes_stall(directory, start_cluster):
    """Regression test for T7. Without a second layout, a count would decode from parity."""
    cluster, cohort_path = start_cohort_cluster(directory, start_cluster)
    with stall_machines(cluster, cluster.get_machine_names()[-3:]):
        test_count.test_counts_equal_bcftools(cluster, cohort_path, directory, ())


def test_default_client_counts_beside_paused_machines(directory, start_cluster):
    """The machines stay paused, and hold the only layout of some tiles."""
    cluster, cohort_path = start_cohort_cluster(directory, start_cluster)
    assert "FIDELIS_DISABLE_FAILOVER" not in cluster.environment
    stats_path = directory / "stats.json"
    tiles = [chunk for chunk in list_chunks(cluster) if chunk.path.read_bytes().startswith(b"FTIL")]
    paused_machines = sorted({tile.machine for tile in tiles})[-3:]
    assert len(paused_machines) == 3
    cluster.signal_machines(paused_machines, signal.SIGSTOP)
    try:
        rows = test_count.read_counts(cluster, "--stats", stats_path)
    finally:
        cluster.signal_machines(paused_machines, signal.SIGCONT)
    expected = test_count.read_bcftools_counts(cohort_path)
    assert test_count.convert_to_bcftools_counts(rows) == expected
    assert json.loads(stats_path.read_text())["fallback_tile_count"] > 0
