"""A process dies, or pauses and wakes, at each failpoint in the source."""

import dataclasses
import functools
import re
import shutil
import signal
import subprocess
import time

import corruption
import pytest
from history.model import Matrix
from scenario import TIMEOUT_SECONDS

from harness import REPOSITORY_DIRECTORY, wait_until

# These failpoints are in the client, which has no disk to lose.
CLIENT_PREFIX = "ingest."
RECOVERY_FAILPOINT = "recovery_before_end"
# The workload runs no `admin recover-catalog`, `backup` or `admin restripe`. The tests of those
# commands kill them at their failpoints, and test_restore_power_cuts.py and
# test_backup_target_faults.py cut the power there.
ADMIN_COMMAND_PREFIXES = ("recovery_", "backup.", "restore.", "restripe.", "restripe_")
# A scan changes nothing, and a killed one would count as failed. Other tests pause one there.
SCAN_FAILPOINT = "scan.before_slot_read"
# The workload has no FORMAT/LEN, so test_restore_power_cuts.py cuts the power there.
MANIFEST_FAILPOINT = "maintenance_before_manifest_replacement"
SPARSE_PREFIX = "sparse_"
GROUP_COUNT = 5
PROVOCATION_INTERVAL_SECONDS = 3


def find_failpoint_names():
    sources = (path.read_text() for path in (REPOSITORY_DIRECTORY / "src").rglob("*.cc"))
    calls = (call for text in sources for call in re.findall(r" hit_failpoint\(([^;{]*);", text))
    names = {name for call in calls for name in re.findall(r'"([\w.]+)"', call)}
    names.remove(SCAN_FAILPOINT)
    names.remove(MANIFEST_FAILPOINT)
    return sorted(name for name in names if not name.startswith(ADMIN_COMMAND_PREFIXES))


def lose_parity_chunk(scenario):
    scenario.wait_for_repair()
    paths = corruption.find_parity_files(scenario.faults.get_chunk_files(scenario.faults.machines))
    scenario.faults.generator.choice(paths).unlink(missing_ok=True)


def kill_maintenance_leader(scenario):
    scenario.cluster.start_cluster()
    scenario.faults.kill_machines([scenario.faults.find_maintenance_leader()])


def abandon_ingest(scenario):
    """The workload's retry aborts the attempt that this kills."""
    wait_until(scenario.faults.arm_failpoint("ingest.before_commit").exists, TIMEOUT_SECONDS)


# The workload reaches the other failpoints by itself.
PROVOCATIONS = {
    "build_after_parity_decode": lose_parity_chunk,
    "maintenance_after_election": kill_maintenance_leader,
    "maintenance_before_reclaim": abandon_ingest,
    "record_set_after_successor": kill_maintenance_leader,
}


def wait_for_failpoint(scenario, name, action="kill"):
    hit_path = scenario.faults.arm_failpoint(name, action)
    next_provocation_time = 0

    def provoke_and_check():
        nonlocal next_provocation_time
        if name in PROVOCATIONS and time.monotonic() >= next_provocation_time:
            PROVOCATIONS[name](scenario)
            next_provocation_time = time.monotonic() + PROVOCATION_INTERVAL_SECONDS
        return hit_path.exists()

    wait_until(lambda: hit_path.exists() or provoke_and_check(), TIMEOUT_SECONDS, name)


def cut_power_at_failpoints(scenario, names):
    assert names
    for name in names:
        print(f"failpoint {name}")
        wait_for_failpoint(scenario, name)
        if not name.startswith(CLIENT_PREFIX):
            find_machines = functools.partial(scenario.faults.find_failpoint_machines, name)
            scenario.faults.cut_power(wait_until(find_machines))
        scenario.wait_for_scans(2)
        scenario.cluster.start_cluster()
    scenario.wait_for_progress()
    scenario.finish_run()
    wait_until(
        lambda: not list(scenario.cluster.directory.glob("machines/*/chunks/*/*.partial")), 120
    )


@pytest.mark.parametrize("group_index", range(GROUP_COUNT))
def test_power_fails_at_each_failpoint(start_scenario, group_index):
    names = [name for name in find_failpoint_names() if not name.startswith(SPARSE_PREFIX)]
    scenario = start_scenario(withdraws_samples=True)
    cut_power_at_failpoints(scenario, names[group_index::GROUP_COUNT])


# Every batch has sparse chunks and counts chunks.
@pytest.mark.parametrize(
    "matrix", [Matrix(seed=1, site_count=100, sparse_batch_interval=1)], ids=["wide_batches"]
)
def test_power_fails_at_each_sparse_failpoint(start_scenario):
    names = [name for name in find_failpoint_names() if name.startswith(SPARSE_PREFIX)]
    scenario = start_scenario(withdraws_samples=True, runs_all_commands=True)
    scenario.client.ingest_options = ["--threads=2"]
    scenario.client.sample_group_count = 2
    cut_power_at_failpoints(scenario, names)
    assert scenario.cluster.get_status()["storage"]["sparse_bytes"] > 0
    scenario.client.count_alleles()
    scenario.client.list_calls(min_depth=10)
    scenario.assert_promises()


@pytest.mark.parametrize("name", ["maintenance_before_publish", "maintenance_before_delete"])
def test_former_maintenance_leader_wakes(start_scenario, name):
    scenario = start_scenario(withdraws_samples=True)
    former_leader = scenario.faults.find_maintenance_leader()
    wait_for_failpoint(scenario, name, "pause")
    try:
        wait_until(lambda: scenario.faults.find_maintenance_leader() != former_leader)
        scenario.wait_for_batches()
        scenario.wait_for_repair()
    finally:
        scenario.cluster.signal_machines(scenario.faults.machines, signal.SIGCONT)
    scenario.wait_for_progress()
    scenario.finish_run()
    scenario.faults.kill_machines(scenario.faults.choose_victims())
    scenario.client.scan_cells()
    scenario.assert_promises()


def test_paused_ingester_wakes_after_another_has_committed_its_batch(start_scenario, tmp_path):
    scenario = start_scenario()
    scenario.workload.stop_clients()
    matrix, batch_index = scenario.history.matrix, scenario.workload.batch_count
    # The same batch name and samples with other cells, which no scan may ever return.
    stale_input = tmp_path / "stale.vcf"
    stale_input.write_text(dataclasses.replace(matrix, site_count=300).format_batch(batch_index))

    hit_path = scenario.faults.arm_failpoint("ingest.before_commit", "pause")
    arguments = ["ingest", "--batch", matrix.get_batch_name(batch_index), stale_input]
    with scenario.cluster.start_command(*arguments, stderr=subprocess.PIPE) as ingester:
        try:
            wait_until(hit_path.exists, TIMEOUT_SECONDS)
            assert scenario.client.ingest_batch(batch_index).succeeded
        finally:
            ingester.send_signal(signal.SIGCONT)
        ingester.communicate(timeout=TIMEOUT_SECONDS)
    assert ingester.returncode == 1
    scenario.finish_run()

    def count_stored_attempts():
        paths = scenario.faults.get_chunk_files(scenario.faults.machines)
        return len({path.name[:16] for path in paths})

    wait_until(lambda: count_stored_attempts() == batch_index + 1, description="reclamation")


def test_coordinator_dies_during_catalog_recovery(start_scenario):
    scenario = start_scenario(withdraws_samples=True)
    scenario.wait_for_batches(3)
    faults = scenario.faults
    with scenario.client.record_outage():
        faults.cut_power(faults.machines)
        for directory in scenario.cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(directory)
        scenario.cluster.start_cluster()
        hit_path = faults.arm_failpoint(RECOVERY_FAILPOINT)
        scenario.cluster.run_command("admin", "recover-catalog", check=False)
        assert hit_path.exists()
        scenario.cluster.start_cluster()
        # The first command may already have moved on to another coordinator.
        if not scenario.client.scan_cells().succeeded:
            scenario.cluster.run_command("admin", "recover-catalog")
    scenario.wait_for_progress()
    scenario.finish_run()
