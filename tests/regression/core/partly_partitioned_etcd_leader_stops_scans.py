"""P5, AVL1, AVL3: faults of 2 machines stop every scan, although 5 voters are fully linked.

The etcd leader's machine loses its links to 3 voters. It keeps its quorum, so those 3 get no later
revision. Then another voter's coordinator is paused, and a freeze is requested. Only 3 running
coordinators hold its revision, so none can confirm it, and none serves an earlier one.
--control also breaks the leader's other 3 links, after which the other voters elect a new one.
"""

import partitions
from common import (
    IS_CONTROL,
    get_last_line,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)

from harness import wait_until
from harness.etcd_gateway import find_etcd_leader


def check_promise(directory, exit_stack):
    # A longer election timeout keeps a loaded machine from electing another leader by chance.
    options = {"etcd.election_timeout_seconds": 2}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 7, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    leader = find_etcd_leader(cluster)
    others = faults.get_other_machines([leader])
    partitions.isolate_from_servers(faults, [leader], others if IS_CONTROL else others[:3])
    wait_until(lambda: any(faults.packet_filter.count_drops_by_rule()), description="a drop")
    faults.pause_processes(others[-1:], "coordinator")
    try_command(cluster, "freeze", "create", "release")
    result = try_command(cluster, "view")
    return result.returncode != 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


run_reproducer(check_promise)
