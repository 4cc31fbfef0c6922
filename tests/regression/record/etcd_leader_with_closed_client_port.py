"""OPS10, OPS5: no member can join while the client port of etcd's leader accepts no connection.

A dead voter is then never replaced, although 2 standbys are healthy. With --reboot the voter
returns instead, and its member never starts. --control closes all ports of that coordinator.
"""

import sys
import tomllib

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command

from harness.etcd_gateway import find_etcd_leader, list_voters


def check_promise(directory, exit_stack):
    # An election on a loaded machine would remove the trigger.
    options = {"etcd.replacement_timeout_seconds": 4, "etcd.election_timeout_seconds": 2}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 9, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.wait_for_chunks()
    voters, leader = list_voters(cluster), find_etcd_leader(cluster)
    config = tomllib.loads(faults.config_texts[leader]["coordinator"])
    client_port = int(config["etcd"]["client_address"].rpartition(":")[2])
    faults.packet_filter.drop_packets(
        "original",
        faults.get_group_ids(faults.get_other_machines([leader])),
        faults.get_ports([leader], "coordinator") if IS_CONTROL else [client_port],
    )
    stopped_voter = min(set(voters) - {leader})
    faults.kill_machines([stopped_voter])
    if "--reboot" in sys.argv:
        faults.start_machines([stopped_voter])
    result = try_command(cluster, "wait", "--timeout=90")
    return result.returncode != 0, f"exit_code={result.returncode} running={list_voters(cluster)}"


run_reproducer(check_promise)
