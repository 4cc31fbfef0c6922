"""The maintenance totals of `status` omit the transfers of a catalog write that has timed out.

With --control, etcd does not stall.
"""

import signal
import time

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, write_batch

from harness import wait_until
from harness.etcd_gateway import find_etcd_leader
from harness.server_logs import count_maintenance_elections


def count_transposed_chunks(faults, directory):
    """Returns the total and its expected value, or None after an election, which resets it."""
    cluster = faults.cluster
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("a", write_batch(directory, "a"))
    expected_count = cluster.get_status()["lagging_chunk_count"]
    leader = faults.find_maintenance_leader()
    election_count = count_maintenance_elections(cluster)
    assert election_count > 0
    followers = faults.get_other_machines([leader, find_etcd_leader(cluster)])
    hit_path = faults.arm_failpoint("maintenance_before_publish", "pause")
    with cluster.start_command("admin", "resume-maintenance"):
        wait_until(hit_path.exists)
        time.sleep(0.1)
        if not IS_CONTROL:
            faults.pause_processes(followers, "etcd")
        cluster.signal_machines([leader], signal.SIGCONT)
        time.sleep(5.3)
        cluster.signal_machines([leader, *followers], signal.SIGCONT)
    cluster.wait_for_chunks()
    chunk_count = cluster.get_status()["repair"]["transposed"]["chunk_count"]
    return (
        (chunk_count, expected_count)
        if count_maintenance_elections(cluster) == election_count
        else None
    )


def check_promise(directory, _):
    for attempt_index in range(5):
        attempt_directory = directory / str(attempt_index)
        attempt_directory.mkdir()
        with start_faulty_cluster(attempt_directory, 7) as faults:
            counts = count_transposed_chunks(faults, attempt_directory)
        if counts:
            chunk_count, expected_count = counts
            return chunk_count != expected_count, f"transposed: {chunk_count=} {expected_count=}"
    raise AssertionError("the maintenance leader changed in every attempt")


run_reproducer(check_promise)
