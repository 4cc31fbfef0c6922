"""Three voters lose packets under load, the etcd leader and the maintenance leader among them."""

import pytest

from harness import wait_until

# Clients belong to no machine, so their connections have no mark.
CLIENT_MARK = 0


@pytest.fixture
def scenario(has_private_network, start_scenario):
    if not has_private_network:
        pytest.skip("partitions need the right to create a network namespace")
    return start_scenario(withdraws_samples=True)


def cut_connections(faults, callers, servers, directions=("original", "reply")):
    for direction in directions:
        faults.packet_filter.drop_packets(
            direction, faults.get_group_ids(callers), faults.get_ports(servers)
        )


def isolate_from_servers(faults, victims, others):
    """Clients still reach the victims, whose coordinators then hold a stale catalog."""
    cut_connections(faults, victims, others)
    cut_connections(faults, others, victims)


def isolate_from_all(faults, victims, others):
    isolate_from_servers(faults, victims, others)
    faults.packet_filter.drop_packets("original", [CLIENT_MARK], faults.get_ports(victims))


def refuse_incoming_connections(faults, victims, others):
    """The victims' heartbeats still arrive, so they look alive, but nobody can call them."""
    cut_connections(faults, others, victims)
    faults.packet_filter.drop_packets("original", [CLIENT_MARK], faults.get_ports(victims))


def drop_outgoing_packets(faults, victims, others):
    """Requests on open connections still reach the victims, and their answers are lost."""
    cut_connections(faults, victims, others, ["original"])
    cut_connections(faults, others, victims, ["reply"])
    faults.packet_filter.drop_packets("reply", [CLIENT_MARK], faults.get_ports(victims))


@pytest.mark.parametrize(
    "partition_network",
    [isolate_from_servers, isolate_from_all, refuse_incoming_connections, drop_outgoing_packets],
)
def test_partition(scenario, partition_network):
    faults = scenario.faults
    victims = faults.choose_victims()
    partition_network(faults, victims, [name for name in faults.machines if name not in victims])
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
