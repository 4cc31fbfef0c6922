"""P5, AVL2, OPS8: one machine that accepts no connection blocks `ingest --commit`.

After a part has finished, one of 7 machines stops accepting connections, and its heartbeats still
arrive. The commit awaits the repair of its chunks. The maintenance leader never asks that node
again, because its inventory version is unchanged, so it starts no repair and the commit fails.
--control partitions the machine in both directions.
"""

import partitions
from common import (
    IS_CONTROL,
    get_chunk_machine,
    get_last_line,
    list_chunk_files,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)

from harness.etcd_gateway import find_etcd_leader


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "first")
    cluster.ingest_batch("first", path, "--part=1/1", "--threads=2", wait=True)
    holders = set(map(get_chunk_machine, list_chunk_files(cluster, "*-primary-*")))
    victim = min(holders - {find_etcd_leader(cluster), faults.find_maintenance_leader()})
    apply_partition = (
        partitions.isolate_from_all if IS_CONTROL else partitions.refuse_incoming_connections
    )
    apply_partition(faults, [victim], faults.get_other_machines([victim]))
    # `status` and `wait` would make the leader ask every node, so neither may run here.
    result = try_command(cluster, "ingest", "--batch=first", "--commit")
    return result.returncode != 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


run_reproducer(check_promise)
