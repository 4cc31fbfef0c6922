"""WDR4: an erasure is reported as complete while a running, drained machine has the cells.

Only the maintenance leader cannot call the node of one of 8 machines, whose heartbeats still
arrive. That machine is drained, and a sample is withdrawn. --control breaks no link.
"""

from common import (
    IS_CONTROL,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)

from harness.etcd_gateway import list_voters


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 8))
    cluster = faults.cluster
    path = write_batch(directory, "first", sample_count=20)
    cluster.ingest_batch("first", path, "--threads=2", "--samples-per-tile=2", wait=True)
    [victim] = faults.get_other_machines(list_voters(cluster))
    assert faults.get_chunk_files([victim])
    if not IS_CONTROL:
        group_ids = faults.get_group_ids([faults.find_maintenance_leader()])
        faults.packet_filter.drop_packets("original", group_ids, faults.get_ports([victim], "node"))
    try_command(cluster, "admin", "drain", victim)
    cluster.run_command("withdraw", "--batch=first", "--yes")
    cluster.run_command("wait")
    erasure = cluster.get_status()["erasure"]
    file_count = len(faults.get_chunk_files([victim]))
    return erasure["is_complete"] != (file_count == 0), f"file_count={file_count} {erasure}"


run_reproducer(check_promise)
