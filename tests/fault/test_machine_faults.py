"""Three voters fail under load, the etcd leader and the maintenance leader among them."""

import signal

import pytest
from history.model import Matrix

from harness import wait_until

SECONDS_PER_DAY = 86400


def test_killed_machines_with_several_nodes(start_scenario):
    scenario = start_scenario(machine_count=8, nodes_per_machine=3)
    # Without the second layout and repair, only the placement of each stripe keeps it readable.
    scenario.cluster.run_command("admin", "pause-maintenance")
    scenario.wait_for_batches(4)
    for choose_victims in (scenario.faults.choose_worst_victims, scenario.faults.choose_victims):
        scenario.faults.kill_machines(choose_victims())
        scenario.client.scan_cells()
        scenario.assert_promises()
        scenario.wait_for_progress()
        scenario.cluster.start_cluster()
    scenario.cluster.run_command("admin", "resume-maintenance")
    scenario.finish_run()


@pytest.mark.parametrize("matrix", [Matrix(seed=1, has_private_records=True)], ids=["private"])
def test_private_records_stay_hidden_while_machines_are_down(start_scenario):
    """Regression test for S58. The machines are down before the erasures, and then during them."""
    scenario = start_scenario(withdraws_samples=True, runs_all_commands=True)
    scenario.cluster.run_command("admin", "pause-maintenance")
    scenario.wait_for_batches(3)
    scenario.faults.kill_machines(scenario.faults.choose_victims())
    scenario.wait_for_progress()
    scenario.cluster.run_command("admin", "resume-maintenance")
    scenario.wait_for_progress()
    scenario.cluster.start_cluster()
    scenario.finish_run()
    assert scenario.history.select_operations("withdraw", only_succeeded=True)


def test_paused_machines(start_scenario):
    scenario = start_scenario(withdraws_samples=True)
    victims = scenario.faults.choose_victims()
    assert scenario.cluster.signal_machines(victims, signal.SIGSTOP)
    try:
        wait_until(lambda: scenario.cluster.get_status()["live_machine_count"] == 7)
        scenario.wait_for_progress()
    finally:
        scenario.cluster.signal_machines(victims, signal.SIGCONT)
    scenario.wait_for_progress()
    scenario.finish_run()


@pytest.mark.parametrize(
    ("fault_name", "values"),
    [
        ("disk_delay_milliseconds", [20, 100, 400]),
        ("full_disk", [1, 1, 1]),
        ("failed_fsync", [1, 1, 1]),
        ("clock_offset_seconds", [-3 * SECONDS_PER_DAY, 90, 30 * SECONDS_PER_DAY]),
    ],
    ids=["slow_disk", "full_disk", "failed_fsync", "clock_skew"],
)
def test_disk_and_clock_faults(start_scenario, fault_name, values):
    scenario = start_scenario()
    victims = scenario.faults.choose_victims()
    faults = [getattr(scenario.faults.shims[machine].control, fault_name) for machine in victims]
    for fault, value in zip(faults, values, strict=True):
        fault.value = value
    scenario.wait_for_progress()
    wait_until(lambda: all(fault.hit_count for fault in faults), description="faults to occur")
    for fault in faults:
        fault.value = 0

    # Whatever the victims acknowledged must be on their disks, and must suffice without 3 others.
    scenario.faults.cut_power(victims)
    scenario.cluster.start_cluster()
    scenario.wait_for_repair()
    others = scenario.faults.get_other_machines(victims)
    scenario.faults.kill_machines(scenario.faults.generator.sample(others, 3))
    scenario.client.scan_cells()
    scenario.finish_run()


def test_empty_disks(start_scenario):
    scenario = start_scenario(withdraws_samples=True)
    scenario.wait_for_batches()
    victims = scenario.faults.choose_victims()
    assert scenario.faults.get_chunk_files(victims)
    scenario.faults.wipe_machines(victims)
    scenario.cluster.start_cluster()
    scenario.wait_for_progress()
    scenario.finish_run()


def test_old_disks(start_scenario):
    scenario = start_scenario(withdraws_samples=True)
    victims = scenario.faults.choose_victims()
    scenario.faults.save_disks(victims)
    old_files = set(scenario.faults.get_chunk_files(victims))
    scenario.cluster.start_cluster()
    scenario.wait_for_progress()
    wait_until(lambda: set(scenario.faults.get_chunk_files(victims)) - old_files)
    scenario.faults.restore_disks(victims)
    scenario.cluster.start_cluster()
    scenario.wait_for_progress()
    scenario.finish_run()


def test_old_disk_of_a_member_of_the_only_quorum(start_scenario):
    """Plain etcd loses the batches that only 4 members had once one of them rolls back."""
    scenario = start_scenario(machine_count=7, withdraws_samples=True)
    absent = scenario.faults.choose_victims()
    present = scenario.faults.get_other_machines(absent)
    scenario.faults.save_disks(present[:1])
    scenario.cluster.start_cluster()
    scenario.wait_for_repair()
    scenario.faults.kill_machines(absent)
    scenario.wait_for_progress()
    with scenario.client.record_outage():
        scenario.faults.cut_power(present)
        scenario.faults.restore_disks(present[:1])
        scenario.cluster.start_cluster()
    scenario.wait_for_progress()
    scenario.finish_run()


@pytest.mark.parametrize("withdraws_samples", [False, True], ids=["ingest_only", "with_erasure"])
def test_power_cut_of_the_whole_cluster(start_scenario, withdraws_samples):
    """Deletions sync the directories too, so only `ingest_only` shows that each write does."""
    scenario = start_scenario(withdraws_samples=withdraws_samples)
    for _ in range(2):
        scenario.wait_for_batches()
        # One write is certain to be unsynced when the power fails.
        wait_until(scenario.faults.arm_failpoint("write_before_file_sync", "pause").exists)
        with scenario.client.record_outage():
            assert scenario.faults.cut_power(scenario.faults.machines) > 0
            scenario.cluster.start_cluster()
        scenario.client.scan_cells()
        scenario.assert_promises()
    scenario.wait_for_progress()
    scenario.finish_run()
