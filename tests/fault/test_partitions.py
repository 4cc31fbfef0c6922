"""Three voters lose packets under load, the etcd leader and the maintenance leader among them."""

import itertools

import pytest
from network import format_set
from partitions import CLIENT_MARK, PARTITIONS, cut_connections
from scenario import TIMEOUT_SECONDS

from harness import wait_until
from harness.deployment import read_server_config
from harness.etcd_gateway import call_etcd, find_etcd_leader, list_voters


@pytest.fixture
def scenario(has_private_network, start_scenario):
    if not has_private_network:
        pytest.skip("partitions need the right to create a network namespace")
    return start_scenario(withdraws_samples=True)


@pytest.mark.parametrize("partition_network", PARTITIONS)
def test_partition(scenario, partition_network):
    faults = scenario.faults
    victims = faults.choose_victims()
    partition_network(faults, victims, faults.get_other_machines(victims))
    try:
        scenario.wait_for_progress()
        scenario.wait_for_scans(20)
    finally:
        dropped_packet_count = faults.packet_filter.remove_rules()
    assert dropped_packet_count > 0
    scenario.assert_promises()
    wait_until(lambda: scenario.cluster.get_status()["live_machine_count"] == 10)
    scenario.wait_for_progress()
    scenario.finish_run()


def get_coordinator_port(cluster, machine, key):
    config = read_server_config(cluster, machine, "coordinator")
    return int((config["etcd"] | config)[key].rpartition(":")[2])


def count_elections(cluster):
    paths = (cluster.directory / "logs").glob("*.coordinator.log")
    return sum(path.read_text().count("elected maintenance leader") for path in paths)


def test_coordinators_that_reach_only_etcd_do_not_keep_replacing_each_other(scenario):
    faults, cluster = scenario.faults, scenario.cluster

    victims = faults.choose_victims()
    initial_count = count_elections(cluster)
    for victim in victims:
        port = get_coordinator_port(cluster, victim, "listen_address")
        callers = faults.get_group_ids(set(victims) - {victim})
        faults.packet_filter.drop_packets("original", callers, [port])
    try:
        wait_until(lambda: count_elections(cluster) > initial_count)
        # Long enough for several rounds of failed probes.
        scenario.wait_for_batches(25)
        assert count_elections(cluster) - initial_count < len(victims)
    finally:
        faults.packet_filter.remove_rules()
    scenario.finish_run()


def test_cycle_of_broken_links_ends_the_elections(scenario):
    """Two faulty machines have no link to two others, so each former leader reaches a later one."""
    faults, cluster = scenario.faults, scenario.cluster
    leader = faults.find_maintenance_leader()
    machines = [leader, *(name for name in list_voters(cluster) if name != leader)][:4]
    initial_count = count_elections(cluster)
    for callers, servers in itertools.permutations([machines[:2], machines[2:]]):
        ports = [get_coordinator_port(cluster, name, "listen_address") for name in servers]
        faults.packet_filter.run_script(
            f"add rule inet faults input ct mark {format_set(faults.get_group_ids(callers))}"
            f" tcp dport {format_set(ports)} counter reject with tcp reset"
        )
    try:
        wait_until(lambda: count_elections(cluster) > initial_count)
        scenario.wait_for_batches(8)
        assert count_elections(cluster) - initial_count < len(machines)
    finally:
        faults.packet_filter.remove_rules()
    scenario.finish_run()


def test_wait_ends_without_a_link_between_the_two_leaders(scenario):
    faults, cluster = scenario.faults, scenario.cluster
    scenario.workload.stop_clients()
    leader = faults.find_maintenance_leader()
    victim = next(name for name in list_voters(cluster) if name != leader)
    member_id = call_etcd(cluster, victim, "maintenance/status")["header"]["member_id"]

    def move_etcd_leader():
        request = {"targetID": member_id}
        call_etcd(cluster, find_etcd_leader(cluster), "maintenance/transfer-leadership", request)
        return find_etcd_leader(cluster) == victim

    wait_until(move_etcd_leader)
    for caller, server in itertools.permutations([leader, victim]):
        port = get_coordinator_port(cluster, server, "supervisor_address")
        faults.packet_filter.drop_packets("original", faults.get_group_ids([caller]), [port])
    try:
        scenario.wait_for_repair()
        # Each of the two may have the other replaced.
        assert not {leader, victim} <= set(cluster.get_status()["voter_machines"])
    finally:
        faults.packet_filter.remove_rules()
    scenario.finish_run()


def test_node_that_only_answers_counts_as_down(scenario):
    faults, cluster = scenario.faults, scenario.cluster
    victims = faults.machines[-1:]

    def get_victim_node():
        return cluster.get_status()["machines"][-1]["nodes"][0]

    wait_until(lambda: faults.get_chunk_files(victims, "*-primary-*"), TIMEOUT_SECONDS, "a chunk")
    scenario.wait_for_batches()
    cut_connections(faults, victims, faults.get_other_machines(victims))
    try:
        wait_until(lambda: get_victim_node()["chunk_count"] == 0, TIMEOUT_SECONDS, "the repair")
        assert not get_victim_node()["is_live"]
        scenario.wait_for_progress()
    finally:
        faults.packet_filter.remove_rules()
    wait_until(lambda: get_victim_node()["is_live"], TIMEOUT_SECONDS, "the node's return")
    scenario.finish_run()


@pytest.mark.parametrize("direction", ["calls", "heartbeats"])
def test_leader_without_contact_to_the_nodes_is_replaced(scenario, direction):
    faults = scenario.faults
    leader = faults.find_maintenance_leader()
    others = faults.get_other_machines([leader])
    if direction == "calls":
        callers, ports = [leader], faults.get_ports(others, "node")
    else:
        # Only the standbys are cut off, so that the voters' probes still reach the leader.
        callers, ports = others[-3:], faults.get_ports([leader], "coordinator")
        faults.kill_machines(others[:1])
    faults.packet_filter.drop_packets("original", faults.get_group_ids(callers), ports)
    try:
        wait_until(lambda: faults.find_maintenance_leader() != leader, TIMEOUT_SECONDS, "a leader")
        scenario.wait_for_progress()
    finally:
        faults.packet_filter.remove_rules()
    scenario.finish_run()


def test_ingest_avoids_every_node_of_an_unreachable_machine(has_private_network, start_scenario):
    if not has_private_network:
        pytest.skip("partitions need the right to create a network namespace")
    scenario = start_scenario(machine_count=7, nodes_per_machine=4)
    faults = scenario.faults
    scenario.workload.stop_clients()
    batch_index = scenario.workload.batch_count
    ports = faults.get_ports(faults.machines[-3:], "node")
    faults.packet_filter.drop_packets("original", [CLIENT_MARK], ports)
    try:
        ingest = scenario.client.ingest_batch(batch_index)
    finally:
        assert faults.packet_filter.remove_rules() > 0
    assert ingest.succeeded, ingest.error
    scenario.finish_run()
