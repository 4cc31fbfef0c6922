"""OPS10, OPS6: a voter that nobody can reach is never replaced, and `wait` never returns.

One of 11 machines, a voter, accepts no connection from any other server or client, and its own
connections still work. Its chunks are repaired, but none of the 4 idle standbys replaces it.
--control partitions the machine in both directions.
"""

import time

import partitions
from common import (
    IS_CONTROL,
    get_last_line,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)

from harness.etcd_gateway import find_etcd_leader

REPLACEMENT_TIMEOUT_SECONDS = 4


def check_promise(directory, exit_stack):
    options = {"etcd.replacement_timeout_seconds": REPLACEMENT_TIMEOUT_SECONDS}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 11, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    leaders = {find_etcd_leader(cluster), faults.find_maintenance_leader()}
    victim = next(machine for machine in faults.machines if machine not in leaders)
    apply_partition = (
        partitions.isolate_from_all if IS_CONTROL else partitions.refuse_incoming_connections
    )
    apply_partition(faults, [victim], faults.get_other_machines([victim]))
    time.sleep(2 * REPLACEMENT_TIMEOUT_SECONDS)
    result = try_command(cluster, "wait", "--timeout=35")
    is_voter = victim in cluster.get_status()["voter_machines"]
    return is_voter or result.returncode != 0, f"{is_voter=} {get_last_line(result.stderr)}"


run_reproducer(check_promise)
