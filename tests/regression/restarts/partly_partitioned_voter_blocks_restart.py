"""P5, AVL1: after a power cut, one voter with only one working link keeps the catalog down.

machine-03 has one of the 4 longest logs, and reaches only machine-06, which has the fifth longest.
machine-03 sees too few logs to start, and machine-06 waits for it, so only 3 members run.
--control partitions machine-03 from all others. With --one-way it cannot call machine-06 either.
"""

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

TIMEOUT_SECONDS = 80


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster, machines = faults.cluster, faults.machines
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    for freeze_name, stopped_machines in (("first", machines[4:6]), ("second", machines[6:])):
        faults.kill_machines(stopped_machines)
        cluster.run_command("freeze", "create", freeze_name)
        time.sleep(1)
    kill_all_machines(cluster)
    peers = machines[:3] + machines[4 : 7 if IS_CONTROL else 6]
    cut_connections(faults, [machines[3]], peers)
    cut_connections(faults, peers, [machines[3]])
    if "--one-way" in sys.argv:
        cut_connections(faults, [machines[3]], [machines[6]])
    faults.start_machines(machines)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while try_command(cluster, "view").returncode != 0:
        if time.monotonic() > deadline:
            running = [machine for machine in machines if cluster.get_process_ids(machine, "etcd")]
            return True, f"no scan has succeeded in timeout_seconds={TIMEOUT_SECONDS}: {running=}"
    return False, "a scan has succeeded"


run_reproducer(check_promise)
