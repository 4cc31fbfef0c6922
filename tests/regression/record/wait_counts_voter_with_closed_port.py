"""OPS10, DUR3: `wait` counts a voter whose coordinator port refuses connections as healthy.

After `wait`, 3 other voters stop. With --control that voter is killed, and a standby replaces it.
With --drop the port drops packets. With --standby the first standby has a closed port too.
"""

import sys
import time

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command, write_batch

from harness.deployment import read_server_config


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 9))
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    leader = faults.find_maintenance_leader()
    victim = min(set(cluster.get_status()["voter_machines"]) - {leader})
    closed_machines = [victim, faults.machines[7]] if "--standby" in sys.argv else [victim]
    if IS_CONTROL:
        faults.kill_machines([victim])
    else:
        action = "drop" if "--drop" in sys.argv else "reject with tcp reset"
        for machine in closed_machines:
            address = read_server_config(cluster, machine, "coordinator")["listen_address"]
            port = address.rpartition(":")[2]
            faults.packet_filter.run_script(
                f"add rule inet faults input tcp dport {port} counter {action}"
            )
    time.sleep(15)
    cluster.run_command("wait", "--timeout=90")
    voters = set(cluster.get_status()["voter_machines"])
    faults.kill_machines(sorted(voters - {victim, leader})[:3])
    try_command(cluster, "ingest", "--batch=b", write_batch(directory, "b"))
    result = try_command(cluster, "view", "--threads=2")
    is_voter = not voters.isdisjoint(closed_machines)
    return is_voter or result.returncode != 0, (
        f"after `wait`, {is_voter=}; "
        f"without 3 other voters, `view` has exit_code={result.returncode}"
    )


run_reproducer(check_promise)
