"""OPS6, OPS10, DUR3: with standbys, `wait` must return while one link between voters is broken."""

import time

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command, write_batch
from partitions import cut_connections

from harness.etcd_gateway import find_etcd_leader


def check_promise(directory, exit_stack):
    options = {"etcd.replacement_timeout_seconds": 4}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 9, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    while (leader := faults.find_maintenance_leader()) == find_etcd_leader(cluster):
        faults.kill_machines([leader])
        time.sleep(2)
        cluster.start_cluster()
        cluster.wait_for_chunks()
    voters = set(cluster.get_status()["voter_machines"]) - {leader, find_etcd_leader(cluster)}
    # The control partitions the maintenance leader from all other machines.
    peers = faults.get_other_machines([leader]) if IS_CONTROL else [min(voters)]
    cut_connections(faults, [leader], peers)
    cut_connections(faults, peers, [leader])
    time.sleep(5)
    result = try_command(cluster, "wait", "--timeout=50")
    return result.returncode != 0, f"wait has exit_code={result.returncode}"


run_reproducer(check_promise)
