"""A machine whose disk hangs counts as down until the disk works again; a slow one does not."""

import pytest
from hung_disks import ALL_OPERATIONS, hang_disks
from scenario import TIMEOUT_SECONDS

from harness import wait_until


def wait_for_down_machines(cluster, expected_machines):
    def has_expected_machines():
        machines = cluster.get_status()["machines"]
        return [item["name"] for item in machines if not item["is_live"]] == expected_machines

    wait_until(has_expected_machines, TIMEOUT_SECONDS, f"down_machines={expected_machines}")


@pytest.mark.parametrize(
    ("fault_names", "machine_count", "nodes_per_machine"),
    [(ALL_OPERATIONS, 7, 2), (["hung_write"], 10, 1)],
    ids=["all_operations", "writes"],
)
def test_three_voters_have_hung_disks(
    start_scenario, fault_names, machine_count, nodes_per_machine
):
    scenario = start_scenario(machine_count, nodes_per_machine, withdraws_samples=True)
    victims = scenario.faults.choose_victims()
    with hang_disks(scenario.faults, victims, fault_names):
        wait_for_down_machines(scenario.cluster, victims)
        scenario.wait_for_progress()
    scenario.assert_promises()
    wait_for_down_machines(scenario.cluster, [])
    scenario.wait_for_progress()
    scenario.finish_run()


def test_wait_replaces_the_chunks_of_an_idle_disk_that_has_just_hung(start_scenario):
    scenario = start_scenario(coordinator_options={"maintenance.grace_period_seconds": 3600})
    faults = scenario.faults
    scenario.wait_for_batches(2)
    scenario.workload.stop_clients()
    scenario.wait_for_repair()
    victim = faults.machines[-1]
    assert faults.get_chunk_files([victim], "*-primary-*")
    with hang_disks(faults, [victim], ["hung_read"]):
        scenario.wait_for_repair()
        status = scenario.cluster.get_status()
        assert [node["chunk_count"] for node in status["machines"][-1]["nodes"]] == [0]
        assert status["margin"] >= 3
        faults.kill_machines(faults.machines[-4:-1])
        scenario.client.scan_cells()
    scenario.assert_promises()
