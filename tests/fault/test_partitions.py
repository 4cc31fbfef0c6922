"""Three voters lose packets under load, the etcd leader and the maintenance leader among them."""

import pytest
from partitions import PARTITIONS

from harness import wait_until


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
