"""Voters that answer their peers, but take no part in etcd."""

import pytest
from hung_disks import hang_disks
from partitions import CLIENT_MARK, cut_connections
from scenario import TIMEOUT_SECONDS

from harness import wait_until
from harness.deployment import read_server_config
from harness.etcd_gateway import find_etcd_leader


@pytest.fixture(autouse=True)
def require_private_network(has_private_network):
    if not has_private_network:
        pytest.skip("partitions need the right to create a network namespace")


def get_peer_port(cluster, machine):
    address = read_server_config(cluster, machine, "coordinator")["etcd"]["peer_address"]
    return int(address.rpartition(":")[2])


def test_restart_skips_three_voters_that_answer_but_cannot_vote(start_scenario):
    scenario = start_scenario(machine_count=7)
    faults, cluster = scenario.faults, scenario.cluster

    peer_ports = {machine: get_peer_port(cluster, machine) for machine in faults.machines}
    scenario.workload.stop_clients()
    scenario.wait_for_repair()
    faults.kill_machines(faults.machines)
    # Among equal logs, the highest peer addresses start first.
    *_, hung, one_way, isolated = sorted(faults.machines, key=peer_ports.get)
    cut_connections(faults, [one_way], faults.get_other_machines([one_way]))
    others = faults.get_other_machines([isolated])
    for callers, servers in (([isolated], others), (others, [isolated])):
        ports = {peer_ports[machine] for machine in servers}
        faults.packet_filter.drop_packets("original", faults.get_group_ids(callers), ports)
    try:
        with hang_disks(faults, [hung], ["hung_write"]) as has_blocked_operation:
            faults.start_machines(faults.machines)
            wait_until(
                lambda: cluster.run_command("view", check=False).returncode == 0,
                TIMEOUT_SECONDS,
                "a scan",
            )
            assert has_blocked_operation()
    finally:
        faults.packet_filter.remove_rules()
    cluster.start_cluster()
    wait_until(faults.has_seven_running_voters, TIMEOUT_SECONDS, "7 voters")
    scenario.finish_run()


def test_etcd_leader_that_accepts_no_connection_is_replaced(start_scenario):
    scenario = start_scenario(coordinator_options={"etcd.replacement_timeout_seconds": 4})
    faults, cluster = scenario.faults, scenario.cluster
    leader = find_etcd_leader(cluster)
    # Without its peer port, etcd itself would elect another leader.
    ports = faults.get_ports([leader]) - {get_peer_port(cluster, leader)}
    callers = faults.get_group_ids(faults.get_other_machines([leader]))
    faults.packet_filter.drop_packets("original", [*callers, CLIENT_MARK], ports)
    try:
        wait_until(
            lambda: leader not in cluster.get_status()["voter_machines"],
            TIMEOUT_SECONDS,
            "the replacement",
        )
        scenario.workload.stop_clients()
        scenario.wait_for_repair()
    finally:
        faults.packet_filter.remove_rules()
    scenario.finish_run()
