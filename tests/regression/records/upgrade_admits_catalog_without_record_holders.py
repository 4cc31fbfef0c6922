"""P1, P3: the first start after an upgrade admits a copy of etcd that lacks an acknowledged event.

The machine list of an earlier release has no node IDs. The nodes with the event's record start
late, and the copy places no chunk on them, so they look like disks that died long ago.
--control starts one of the 7 holders with the others.
"""

import signal
import subprocess

from common import (
    IS_CONTROL,
    copy_etcd_data,
    ingest_small_batch,
    list_holders,
    restore_etcd_data,
    run_reproducer,
    run_servers_except,
    try_command,
)
from test_dead_disks import write_machine_lists_without_node_ids


def check_promise(cluster, directory):
    cluster.run_command(
        "user", "add", "alice", "--role=reader", "--output-directory", directory / "alice"
    )
    cluster.wait_for_chunks()
    copy_etcd_data(cluster, directory / "backup")
    ingest_small_batch(cluster, directory, "batch")
    cluster.signal_machines(cluster.get_machine_names(), signal.SIGSTOP)
    restore_etcd_data(cluster, directory / "backup")
    write_machine_lists_without_node_ids(cluster)
    # Release 0.1.0 wrote none.
    for path in cluster.directory.glob("machines/*/chunks/*/records/watermark.record"):
        path.unlink()
    late_nodes = sorted(list_holders(cluster, "records/event.0000000002.*.record"))
    assert len(late_nodes) == 7, late_nodes
    with run_servers_except(cluster, late_nodes[1:] if IS_CONTROL else late_nodes):
        try:
            result = try_command(cluster, "samples", timeout=20)
        except subprocess.TimeoutExpired:
            return False, "the catalog waits for the late nodes"
    return result.returncode == 0, f"exit_code={result.returncode} samples={result.stdout.split()}"


run_reproducer(check_promise, nodes_per_machine=2)
