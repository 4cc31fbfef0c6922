"""OPS10, OPS5: no member can join while the client port of etcd's leader refuses every machine.

It resets the connections of its own coordinator too. Another voter's etcd process is then killed,
and must start again. With --control the port is a follower's.
"""

import contextlib
import signal

from common import IS_CONTROL, run_reproducer, start_faulty_cluster

from harness import wait_until
from harness.deployment import end_servers, read_server_config
from harness.etcd_gateway import find_etcd_leader, list_voters


def check_promise(directory, exit_stack):
    # An election on a loaded machine would remove the trigger.
    options = {"etcd.election_timeout_seconds": 2}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 7, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.wait_for_chunks()
    leader = find_etcd_leader(cluster)
    stopped_voter, follower, *_ = faults.get_other_machines([leader])
    config = read_server_config(cluster, follower if IS_CONTROL else leader, "coordinator")
    client_port = config["etcd"]["client_address"].rpartition(":")[2]
    faults.packet_filter.run_script(
        f"add rule inet faults input tcp dport {client_port} counter reject with tcp reset"
    )
    end_servers(cluster, [stopped_voter], "etcd", signal.SIGKILL)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: stopped_voter in list_voters(cluster), timeout=60)
    assert faults.packet_filter.count_drops_by_rule() != [0]
    running_voters = list_voters(cluster)
    return stopped_voter not in running_voters, f"{stopped_voter=} {running_voters=}"


run_reproducer(check_promise)
