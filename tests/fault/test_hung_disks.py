"""A machine whose disk hangs counts as down until the disk works again; a slow one does not."""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hung_disks import ALL_OPERATIONS, hang_disks
from scenario import TIMEOUT_SECONDS

from harness import wait_until


def start_idle_scenario(start_scenario):
    scenario = start_scenario(coordinator_options={"maintenance.grace_period_seconds": 3600})
    scenario.wait_for_batches(2)
    scenario.workload.stop_clients()
    scenario.wait_for_repair()
    return scenario


def read_logs(cluster, server):
    return [path.read_text() for path in (cluster.directory / "logs").glob(f"*.{server}.log")]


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
    scenario = start_idle_scenario(start_scenario)
    faults = scenario.faults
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


def test_stall_of_all_disks_fails_no_scan_and_starts_no_repair(start_scenario):
    scenario = start_idle_scenario(start_scenario)
    faults, cluster = scenario.faults, scenario.cluster
    expected_files = faults.get_chunk_files(faults.machines)

    def is_every_node_unreachable():
        logs = "".join(read_logs(cluster, "coordinator"))
        return len(set(re.findall(r"unreachable: node_id=(\d+)", logs))) == len(faults.machines)

    with ThreadPoolExecutor() as pool:
        with hang_disks(faults, faults.machines):
            scan = pool.submit(scenario.client.scan_cells)
            wait_until(is_every_node_unreachable, TIMEOUT_SECONDS, "unreachable nodes")
            assert not scan.done()
        assert scan.result().succeeded
    scenario.finish_run()
    assert faults.get_chunk_files(faults.machines) == expected_files


def test_slow_disks_and_paused_processes_are_not_stalled(start_scenario):
    scenario = start_idle_scenario(start_scenario)
    faults, cluster = scenario.faults, scenario.cluster
    paused_machine, *slow_machines = reversed(faults.machines)
    with hang_disks(faults, [paused_machine], ["hung_read"]) as has_blocked_operation:
        wait_until(has_blocked_operation, description="a blocked read")
        faults.pause_processes([paused_machine], "node-*")
        delays = [faults.shims[name].control.disk_delay_milliseconds for name in slow_machines]
        try:
            for delay in delays:
                delay.value = 3000
            scenario.client.scan_cells()
            # The pause must outlast the 10 s after which a read is stalled.
            time.sleep(11)
        finally:
            cluster.signal_machines([paused_machine], signal.SIGCONT)
        # The node checks the blocked read several times.
        time.sleep(1)
    scenario.wait_for_repair()
    assert all(delay.hit_count for delay in delays)
    for delay in delays:
        delay.value = 0
    assert not any("disk is stalled" in log for log in read_logs(cluster, "node-0"))
    scenario.finish_run()
