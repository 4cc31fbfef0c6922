"""P5, AVL1: after a restart of all machines, 2 broken links must not keep the catalog down.

With --one-link the power fails during a write, and one link is broken.
"""

import signal
import sys
import time

from common import (
    IS_CONTROL,
    kill_all_machines,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)
from partitions import cut_connections

from harness import wait_until
from harness.etcd_gateway import find_etcd_leader

FAILPOINT = "commit_before_transaction"
TIMEOUT_SECONDS = 80


def stop_with_four_longest_logs(faults):
    """Returns 2 disjoint pairs of the machines whose etcd members will start first."""
    faults.kill_machines(faults.machines[4:])
    faults.cluster.run_command("freeze", "create", "first")
    time.sleep(1)
    kill_all_machines(faults.cluster)
    return [faults.machines[0:2], faults.machines[2:4]]


def stop_during_commit(faults, directory):
    """Returns the 2 machines that lose power last, and so alone have the commit's log entry."""
    cluster = faults.cluster
    leader = find_etcd_leader(cluster)
    faults.arm_failpoint(FAILPOINT, "pause")
    ingest = cluster.start_command("ingest", "--batch=b", write_batch(directory, "b"))
    [writer] = wait_until(lambda: faults.find_failpoint_machines(FAILPOINT))
    pair = [leader, writer if writer != leader else faults.get_other_machines([leader])[0]]
    cluster.signal_machines(faults.get_other_machines(pair), signal.SIGKILL)
    cluster.signal_machines([writer], signal.SIGCONT)
    time.sleep(1)
    ingest.kill()
    ingest.wait()
    kill_all_machines(cluster)
    return [pair]


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster, machines = faults.cluster, faults.machines
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    if "--one-link" in sys.argv:
        links = stop_during_commit(faults, directory)
    else:
        links = stop_with_four_longest_logs(faults)
    for faulty_machine, peer in links:
        # The control partitions each faulty machine from all others.
        peers = faults.get_other_machines([faulty_machine]) if IS_CONTROL else [peer]
        cut_connections(faults, [faulty_machine], peers)
        cut_connections(faults, peers, [faulty_machine])
    faults.start_machines(machines)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while try_command(cluster, "view").returncode != 0:
        if time.monotonic() > deadline:
            return True, f"no scan has succeeded in timeout_seconds={TIMEOUT_SECONDS}"
    return False, "a scan has succeeded"


run_reproducer(check_promise)
