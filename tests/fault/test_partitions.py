"""Three voters lose packets under load, the etcd leader and the maintenance leader among them."""

import pytest
from partitions import PARTITIONS

from harness import wait_until
from harness.deployment import read_server_config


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


def test_coordinators_that_reach_only_etcd_do_not_keep_replacing_each_other(scenario):
    faults, cluster = scenario.faults, scenario.cluster

    def count_elections():
        paths = (cluster.directory / "logs").glob("*.coordinator.log")
        return sum(path.read_text().count("elected maintenance leader") for path in paths)

    victims = faults.choose_victims()
    initial_count = count_elections()
    for victim in victims:
        address = read_server_config(cluster, victim, "coordinator")["listen_address"]
        callers = faults.get_group_ids(set(victims) - {victim})
        faults.packet_filter.drop_packets("original", callers, [int(address.rpartition(":")[2])])
    try:
        wait_until(lambda: count_elections() > initial_count)
        # Long enough for several rounds of failed probes.
        scenario.wait_for_batches(25)
        assert count_elections() - initial_count < len(victims)
    finally:
        faults.packet_filter.remove_rules()
    scenario.finish_run()
