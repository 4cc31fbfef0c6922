"""VIS1, VIS4, WDR1: nodes that missed a fence renew the lease of a replaced catalog.

Each of 11 machines has 2 nodes. On 4 voters, node-1 is paused until the machine list lacks it,
and then the coordinator and etcd are too. So `recover-catalog` succeeds without --allow-incomplete.
A withdrawal is acknowledged. The 4 machines are then partitioned from the other servers, their
node-0 ends, and the paused processes resume. They serve the former catalog.
--all-machines does that to the nodes of all machines, and ends the other coordinators.
--control does not pause node-1.
"""

import contextlib
import signal
import subprocess
import sys
import time

import partitions
from common import (
    IS_CONTROL,
    run_reproducer,
    signal_servers,
    start_faulty_cluster,
    try_command,
    write_batch,
)

from harness import wait_until
from harness.client_config import write_client_config
from harness.deployment import read_server_config

# Starts an element of MachineListRecord.machine_nodes with two node IDs below 128.
TWO_NODE_PREFIX = b"\x12\x04\x0a\x02"


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 11, nodes_per_machine=2))
    cluster, machines = faults.cluster, faults.machines[:4]
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    servers = ["coordinator", "etcd"]
    node_machines = faults.machines if "--all-machines" in sys.argv else machines
    if not IS_CONTROL:
        paths = list(cluster.directory.glob("machines/*/chunks/node-0/records/machines.record"))
        expected_count = len(faults.machines) - len(node_machines)
        signal_servers(cluster, node_machines, ["node-1"], signal.SIGSTOP)
        wait_until(
            lambda: all(
                path.read_bytes().count(TWO_NODE_PREFIX) == expected_count for path in paths
            )
        )
    # Otherwise the new epoch would wait in the paused coordinators' sockets.
    faults.packet_filter.drop_packets(
        "original",
        faults.get_group_ids(faults.get_other_machines(machines)),
        faults.get_ports(machines, "coordinator"),
    )
    signal_servers(cluster, machines, servers, signal.SIGSTOP)
    assert try_command(cluster, "admin", "recover-catalog", "--timeout=120").returncode == 0
    assert try_command(cluster, "withdraw", "--yes", "first_0").returncode == 0
    cluster.ingest_batch("second", write_batch(directory, "second"), "--threads=2")
    other_machines = faults.get_other_machines(machines)
    if node_machines == machines:
        partitions.isolate_from_servers(faults, machines, other_machines)
    else:
        cluster.wait_for_exit(signal_servers(cluster, other_machines, servers, signal.SIGKILL))
    cluster.wait_for_exit(signal_servers(cluster, node_machines, ["node-0"], signal.SIGKILL))
    signal_servers(cluster, node_machines, ["node-1"], signal.SIGCONT)
    signal_servers(cluster, machines, servers, signal.SIGCONT)

    address = read_server_config(cluster, machines[0], "coordinator")["listen_address"]
    config_path = write_client_config(cluster, [address])
    resume_time, stale_seconds = time.monotonic(), []
    with contextlib.suppress(subprocess.TimeoutExpired):
        while time.monotonic() < resume_time + 12:
            result = cluster.run_command("samples", "--config", config_path, check=False, timeout=8)
            if "first_0" in result.stdout:
                stale_seconds.append(round(time.monotonic() - resume_time, 1))
            time.sleep(0.5)
    return bool(stale_seconds), f"listings with the withdrawn sample, by second: {stale_seconds}"


run_reproducer(check_promise)
