"""P5, AVL1, AVL3: after one broken link to the etcd leader, 3 losses stop the catalog.

The etcd leader's machine loses its link to one voter. That voter takes its intact database for
damaged, and stops its member. Then the leader's machine and 2 others are killed. The 4 remaining
machines are healthy and fully linked, and have their logs, but no scan succeeds.
--control breaks no link.
"""

import contextlib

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

# The voter check stops the member after about 25 s.
PARTITION_SECONDS = 50


def check_promise(directory, exit_stack):
    # A longer election timeout keeps a loaded machine from electing another leader by chance.
    options = {"etcd.election_timeout_seconds": 2}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 7, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    leader = find_etcd_leader(cluster)
    *others, voter = faults.get_other_machines([leader])
    if not IS_CONTROL:
        partitions.isolate_from_servers(faults, [leader], [voter])
    cluster.run_command("freeze", "create", "release")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not cluster.get_process_ids(voter, "etcd"), PARTITION_SECONDS)
    cluster.kill_machines([leader, *others[:2]])
    faults.packet_filter.remove_rules()
    result = try_command(cluster, "view")
    return result.returncode != 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


run_reproducer(check_promise)
