"""`admin recover-catalog` finishes beside faulty machines."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from disk_faults import mount_full_disk
from fault_clusters import start_faulty_cluster
from partitions import cut_connections, isolate_from_servers

from harness import Cluster, run_program, wait_until
from harness.batch_inputs import ingest_small_batch, write_batch
from harness.catalog_faults import delete_etcd_data, restart_without_etcd_data
from harness.command_results import get_error, get_last_line, try_command
from harness.etcd_gateway import call_etcd
from harness.modes import IS_CONTROL
from harness.servers import (
    list_etcd_members,
    read_coordinator_config,
    read_coordinator_log,
    start_machines_without_waiting,
    write_first_voter_config,
)
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


TIMEOUT_SECONDS = 90


def count_recovery_runs(cluster):
    return sum(
        read_coordinator_log(cluster, machine).count("recovering the catalog from")
        for machine in cluster.get_machine_names()
    )


def test_concurrent_recoveries_finish(directory, cluster):
    """Regression test for H27. Concurrent `recover-catalog` commands keep each other from
    finishing.

    Each run takes over the key `recovery` and then waits 3.3 s for the former leases. Another
    command's retry takes the key back within that time, so the catalog stays down. The control runs
    one command, which takes 4 s.
    """
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    delete_etcd_data(cluster)
    cluster.start_cluster()
    processes = [cluster.start_command("admin", "recover-catalog", stderr=subprocess.DEVNULL)]
    try:
        wait_until(lambda: count_recovery_runs(cluster), description="the first recovery's start")
        start_time = time.monotonic()
        for _ in range(0 if IS_CONTROL else 3 - 1):
            time.sleep(1)
            processes.append(
                cluster.start_command("admin", "recover-catalog", stderr=subprocess.DEVNULL)
            )
        while time.monotonic() < start_time + TIMEOUT_SECONDS:
            if 0 in (exit_codes := [process.poll() for process in processes]):
                break
            time.sleep(0.2)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    description = (
        f"after {time.monotonic() - start_time:.0f} s, exit_codes={exit_codes} and "
        f"started_run_count={count_recovery_runs(cluster)}"
    )
    assert 0 in exit_codes, description


@pytest.mark.mount_namespace
def test_recovery_beside_full_disk(directory, cluster):
    """Regression test for H26. One voter with a full disk prevents `recover-catalog`.

    4 voters lose their etcd data. The recovery puts every coordinator that answers into the new
    etcd cluster, and the one with the lowest peer address must start before the others. If its disk
    is full, the others wait without a timeout, and no repeated recovery chooses other members. The
    control kills that machine instead.
    """
    machines = sorted(
        cluster.get_machine_names(),
        key=lambda name: read_coordinator_config(cluster, name)["etcd"]["peer_address"],
    )
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    expected = cluster.view_records()
    cluster.kill_machines(machines)
    for machine in machines[:4]:
        shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
    with mount_full_disk(cluster.get_machine_directory(machines[0]) / "etcd"):
        start_machines_without_waiting(cluster, machines[1:] if IS_CONTROL else machines)
        for _ in range(2):
            result = try_command(cluster, "admin", "recover-catalog", "--timeout", 60)
            if result.returncode == 0:
                is_equal = cluster.view_records() == expected
                assert is_equal, f"the recovery succeeded; has_expected_records={is_equal}"
                return
    pytest.fail(f"2 recoveries failed: {get_error(result)}")


def delay_etcd_start(cluster, machine, flag_path):
    """Restarts `machine` with an etcd that waits until `flag_path` exists."""
    (process_id,) = cluster.get_process_ids("machine-00", "etcd")
    program_path = flag_path.with_name("etcd")
    program_path.write_text(
        f"#!/bin/sh\nuntil [ -e {flag_path} ]; do sleep 0.1; done\n"
        f'exec {os.readlink(f"/proc/{process_id}/exe")} "$@"\n'
    )
    program_path.chmod(0o755)
    cluster.kill_machines([machine])
    cluster.coordinator_options["etcd.program"] = str(program_path)
    start_machines_without_waiting(cluster, [machine])


def signal_coordinators(cluster, machines, signal_number):
    for machine in machines:
        for process_id in cluster.get_process_ids(machine, "coordinator"):
            os.kill(process_id, signal_number)


def test_recovery_beside_orphaned_learner(directory, start_cluster):
    """Regression test for H25. A learner that outlives its quorum keeps reporting a leader, and so
    blocks the recovery.

    One voter's disk is lost. The voters' coordinators are paused while its replacement's etcd
    starts, so that stays a learner. 3 more voters then lose their etcd data, and are started again.
    The control also restarts the learner.
    """
    cluster = start_cluster(
        machine_count=8, coordinator_options={"etcd.replacement_timeout_seconds": 3}
    )
    machines = cluster.get_machine_names()
    voters, learner = machines[1:7], machines[7]
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    expected = cluster.view_records()

    delay_etcd_start(cluster, learner, directory / "may_start")
    cluster.wipe_machines(machines[:1])
    wait_until(lambda: cluster.get_process_ids(learner, "etcd"))
    signal_coordinators(cluster, voters, signal.SIGSTOP)
    try:
        (directory / "may_start").touch()
        wait_until(
            lambda: (
                {"leader", "isLearner"} <= set(call_etcd(cluster, learner, "maintenance/status"))
            )
        )
        cluster.kill_machines(voters[:3])
    finally:
        signal_coordinators(cluster, voters, signal.SIGCONT)
    cluster.kill_machines([learner] if IS_CONTROL else [])
    for machine in voters[:3]:
        shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
    start_machines_without_waiting(cluster, machines)

    result = try_command(cluster, "admin", "recover-catalog", "--timeout=60")
    if result.returncode != 0:
        pytest.fail(f"with all machines running, the recovery failed: {get_error(result)}")
    is_equal = cluster.view_records() == expected
    assert is_equal, f"the recovery succeeded; has_expected_records={is_equal}"


def wait_for_promotion(cluster, machines):
    """Returns the leader's machine once it has tried to promote the learner."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        for machine in machines:
            if "promoting the etcd learner" in read_coordinator_log(cluster, machine):
                return machine
        time.sleep(0.002)
    raise TimeoutError("no learner was promoted within timeout=60 s")


def test_recovery_during_voter_replacement(directory, start_cluster):
    """Regression test for H25. `recover-catalog` never starts if the fourth voter is lost during a
    voter replacement.

    "4 or more voters have lost their data: Run `fidelis admin recover-catalog`." One voter's disk
    is lost. While its replacement is a learner or an eighth voter, 3 more voters lose their etcd
    data, and are started again. The 4 remaining logs cannot form a quorum, but count as enough for
    one, so the recovery is refused until its timeout, also with --allow-incomplete. The control
    loses the 3 voters after the replacement has ended.
    """
    cluster = start_cluster(
        machine_count=8, coordinator_options={"etcd.replacement_timeout_seconds": 3}
    )
    machines = cluster.get_machine_names()
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    expected = cluster.view_records()

    cluster.wipe_machines(machines[:1])
    leader = wait_for_promotion(cluster, machines[1:7])
    if IS_CONTROL:
        wait_until(lambda: len(list_etcd_members(cluster)) == 7)
        time.sleep(3)
    lost_machines = [leader, *[machine for machine in machines[1:7] if machine != leader][:2]]
    cluster.signal_machines([leader], signal.SIGSTOP)
    cluster.kill_machines(lost_machines)
    for machine in lost_machines:
        shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
    members = list_etcd_members(cluster)
    learner_count = sum(member.get("isLearner", False) for member in members)
    print(f"member_count={len(members)} learner_count={learner_count}")
    assert len(members) == (7 if IS_CONTROL else 8)

    start_machines_without_waiting(cluster, machines)
    for options in ([], ["--allow-incomplete"]):
        result = try_command(cluster, "admin", "recover-catalog", "--timeout", 55, *options)
        if result.returncode == 0:
            is_equal = cluster.view_records() == expected
            assert is_equal, f"the recovery succeeded; has_expected_records={is_equal}"
            return
    pytest.fail(f"with all machines running, 2 recoveries failed: {get_error(result)}")


def test_recovery_beside_intermittent_read_errors(directory):
    """Regression test for H49. `recover-catalog` succeeds beside one faulty disk.

    2% of one node's reads of its records fail with EIO. Each record has 6 other copies. In the
    control no read fails.
    """
    library_path = directory / "shim.so"
    source_path = Path(__file__).with_name("intermittent_read_shim.c")
    run_program("cc", "-shared", "-fPIC", "-o", library_path, source_path, "-ldl")
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week", "--threads=2", write_small_vcf(directory / "a.vcf", ["A"]))
        for index in range(60):
            cluster.run_command("freeze", "create", f"freeze{index}")
        machine = "no-machine" if IS_CONTROL else "machine-06"
        cluster.environment["LD_PRELOAD"] = str(library_path)
        cluster.environment["FAULTY_PATH"] = f"{machine}/chunks/node-0/records/"
        restart_without_etcd_data(cluster)
        options = ["--allow-incomplete", "--timeout=60"]
        result = cluster.run_command("admin", "recover-catalog", *options, check=False)
    assert not result.returncode, f"the recovery fails: {get_last_line(result.stderr)}"


def test_recovery_beside_partitioned_voter(directory, exit_stack):
    """Regression test for H64. One voter without a link to 4 machines must not fail a recovery that
    others can run.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 11))
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    delete_etcd_data(cluster)
    # The control partitions the voter from all other machines.
    voters, peers = faults.machines[:1], faults.machines[1 if IS_CONTROL else 7 :]
    cut_connections(faults, voters, peers)
    cut_connections(faults, peers, voters)
    faults.start_machines(faults.machines)
    # The refusal is retryable within 30 s of a node's start.
    time.sleep(35)
    config_option = f"--config={write_first_voter_config(cluster)}"
    result = try_command(cluster, "admin", "recover-catalog", config_option, "--timeout=60")
    assert result.returncode == 0, f"recover-catalog has exit_code={result.returncode}"


@pytest.mark.parametrize("variant", ["default", "current+allow-incomplete"], indirect=True)
def test_recovery_beside_voter_without_peers(directory, exit_stack, variant):
    """Regression test for H82. One voter without a link to the 6 other voters must not fail a
    recovery.

    It reaches the 3 standbys, cannot ask any voter how many nodes that one reaches, and reports a
    loss. In the variant "current" the catalog has lost nothing. The control partitions it from all
    other machines. The variant "allow-incomplete" is passed on, and must not make it replace a
    current catalog.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 10))
    cluster, machines = faults.cluster, faults.machines
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    if "current" not in variant:
        delete_etcd_data(cluster)
    isolate_from_servers(faults, machines[:1], machines[1:] if IS_CONTROL else machines[1:7])
    faults.start_machines(machines)
    # The refusal is retryable within 30 s of a node's start.
    time.sleep(38)
    config_option = f"--config={write_first_voter_config(cluster)}"
    options = ["--allow-incomplete"] if "allow-incomplete" in variant else []
    result = try_command(
        cluster, "admin", "recover-catalog", config_option, "--timeout=120", *options
    )
    if "current" in variant and "Recovered" in result.stderr:
        pytest.fail("the current catalog was replaced")
    assert result.returncode == 0, f"recover-catalog has exit_code={result.returncode}"
