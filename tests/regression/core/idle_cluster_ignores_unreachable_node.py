"""OPS8: an idle cluster never repairs a machine that sends heartbeats but accepts no connection.

--control partitions the machine in both directions.
"""

import partitions
from common import (
    IS_CONTROL,
    get_chunk_machine,
    list_chunk_files,
    run_reproducer,
    start_faulty_cluster,
    write_batch,
)

from harness import wait_until
from harness.etcd_gateway import find_etcd_leader


def check_promise(directory, exit_stack):
    options = {"maintenance.grace_period_seconds": 1}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 7, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)

    def list_holders():
        return list(map(get_chunk_machine, list_chunk_files(cluster, "*-primary-*")))

    primary_count = len(list_holders())
    leaders = {find_etcd_leader(cluster), faults.find_maintenance_leader()}
    victim = min(set(list_holders()) - leaders)
    apply_partition = (
        partitions.isolate_from_all if IS_CONTROL else partitions.refuse_incoming_connections
    )
    apply_partition(faults, [victim], faults.get_other_machines([victim]))
    # `status` and `wait` would make the leader ask every node, so neither may run here.
    try:
        wait_until(
            lambda: sum(holder != victim for holder in list_holders()) >= primary_count,
            timeout=120,
            description="the repair",
        )
    except TimeoutError as error:
        return True, str(error)
    return False, f"the primaries of {victim} were rebuilt elsewhere"


run_reproducer(check_promise)
