"""P5, AVL1: after a restart of the cluster, one faulty machine keeps the catalog down.

"A member that cannot run yields to the next." A start without a quorum selects exactly 4 members.
If one of them answers its peers but never starts or makes no progress, the other 3 healthy voters
wait for it without a timeout. --fault=partition (default): the connections that one machine opens
are dropped, in a private network namespace; connections to it work. --fault=pause: one etcd process
gets SIGSTOP as it starts, like a process that is blocked on its disk. --control kills that machine
instead.
"""

import os
import signal
import time

from common import (
    IS_CONTROL,
    block_connections,
    get_error,
    get_option,
    ingest_small_batch,
    read_coordinator_config,
    run_reproducer,
    start_machines,
    try_command,
)

from harness.etcd_gateway import list_voters

IS_PARTITION = get_option("fault", "partition") == "partition"


def start_with_partition(cluster):
    """Returns the partitioned machine. Among equal logs, the highest peer address is selected."""
    *others, machine = sorted(
        cluster.get_machine_names(),
        key=lambda name: read_coordinator_config(cluster, name)["etcd"]["peer_address"],
    )
    block_connections(cluster, [machine], others)
    start_machines(cluster, cluster.get_machine_names())
    return machine


def start_with_paused_member(cluster):
    """Returns the machine of the first etcd process that starts, which it has stopped."""
    with cluster.start_command("cluster", "up", cluster.directory, "--machines=7", "--no-wait"):
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            for machine in cluster.get_machine_names():
                for process_id in cluster.get_process_ids(machine, "etcd"):
                    os.kill(process_id, signal.SIGSTOP)
                    return machine
            time.sleep(0.002)
    raise TimeoutError("no etcd member started within timeout=60 s")


def check_promise(cluster, directory):
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    cluster.kill_machines(cluster.get_machine_names())
    faulty_machine = (start_with_partition if IS_PARTITION else start_with_paused_member)(cluster)
    if IS_CONTROL:
        cluster.kill_machines([faulty_machine])
    start_time = time.monotonic()
    while (scan := try_command(cluster, "view")).returncode and time.monotonic() < start_time + 85:
        time.sleep(1)
    description = (
        f"{time.monotonic() - start_time:.0f} s after the restart, with faulty_machine="
        f"{faulty_machine} and running_members={list_voters(cluster)}, `view` had "
        f"exit_code={scan.returncode} {get_error(scan)}"
    )
    cluster.kill_machines([faulty_machine])
    return scan.returncode != 0, description


run_reproducer(check_promise, has_packet_filter=IS_PARTITION)
