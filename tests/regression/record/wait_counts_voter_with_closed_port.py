"""OPS10, DUR3: `wait` counts a voter whose coordinator port refuses connections as healthy.

After `wait`, 3 other voters stop. With --control that voter is killed, and a standby replaces it.
"""

import time

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command, write_batch

from harness.deployment import read_server_config


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 9))
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    leader = faults.find_maintenance_leader()
    victim = min(set(cluster.get_status()["voter_machines"]) - {leader})
    if IS_CONTROL:
        faults.kill_machines([victim])
    else:
        address = read_server_config(cluster, victim, "coordinator")["listen_address"]
        port = address.rpartition(":")[2]
        faults.packet_filter.run_script(
            f"add rule inet faults input tcp dport {port} counter reject with tcp reset"
        )
    time.sleep(15)
    cluster.run_command("wait", "--timeout=90")
    voters = set(cluster.get_status()["voter_machines"])
    faults.kill_machines(sorted(voters - {victim, leader})[:3])
    try_command(cluster, "ingest", "--batch=b", write_batch(directory, "b"))
    result = try_command(cluster, "view", "--threads=2")
    return victim in voters or result.returncode != 0, (
        f"after `wait`, is_voter={victim in voters}; "
        f"without 3 other voters, `view` has exit_code={result.returncode}"
    )


run_reproducer(check_promise)
