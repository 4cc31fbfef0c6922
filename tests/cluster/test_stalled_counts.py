"""Tests of the read paths pass while machines stall."""

import contextlib
import signal
import threading

import test_count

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


def test_counts_equal_bcftools_while_nodes_stall(directory, start_cluster):
    """Regression test for T7. Without a second layout, a count would decode from parity."""
    cluster = start_cluster(machine_count=10)
    cluster.run_command("admin", "pause-maintenance")
    cohort_path = test_count.COHORT.write_batch(directory)
    cluster.ingest_batch("cohort", *test_count.SMALL_TILES, cohort_path)
    with stall_machines(cluster, cluster.get_machine_names()[-3:]):
        test_count.test_counts_equal_bcftools(cluster, cohort_path, directory, ())
