"""P5, AVL1: after a power cut, one voter with 2 broken links keeps the catalog down.

machine-00 to machine-03 have the longest logs, and start. machine-03 has no link to machine-01 and
machine-02, so machine-00 is elected. Each follower's supervisor sees fewer than 4 running members,
and reports no leader, so the other 3 members never join. --control breaks all links of machine-03.
"""

import time

from common import (
    IS_CONTROL,
    kill_all_machines,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)
from partitions import isolate_from_servers

TIMEOUT_SECONDS = 80


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster, machines = faults.cluster, faults.machines
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    faults.kill_machines(machines[4:])
    cluster.run_command("freeze", "create", "first")
    kill_all_machines(cluster)
    peers = faults.get_other_machines([machines[3]]) if IS_CONTROL else machines[1:3]
    isolate_from_servers(faults, [machines[3]], peers)
    faults.start_machines(machines)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while try_command(cluster, "view").returncode != 0:
        if time.monotonic() > deadline:
            running = [machine for machine in machines if cluster.get_process_ids(machine, "etcd")]
            return True, f"no scan has succeeded in timeout_seconds={TIMEOUT_SECONDS}: {running=}"
    return False, "a scan has succeeded"


run_reproducer(check_promise)
