"""The catalog starts after a power cut beside faulty machines and links."""

import os
import shutil
import signal
import subprocess
import time

import pytest
from fault_clusters import block_connections, start_faulty_cluster, start_shim_cluster
from partitions import cut_connections, isolate_from_servers

from harness import Cluster, wait_until
from harness.batch_inputs import ingest_small_batch, write_batch
from harness.catalog_faults import delete_etcd_data
from harness.command_results import get_error, get_last_line, try_command
from harness.etcd_gateway import find_etcd_leader, list_voters
from harness.modes import IS_CONTROL
from harness.servers import (
    kill_all_machines,
    read_coordinator_config,
    read_coordinator_log,
    start_machines_without_waiting,
)
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)
REQUEST_TIMEOUT_SECONDS = 30


def assert_scan_succeeds(cluster):
    scan = try_command(cluster, "view")
    assert scan.returncode == 0, f"running_members={list_voters(cluster)} {get_error(scan)}"


def start_with_partition(cluster):
    """Returns the partitioned machine. Among equal logs, the highest peer address is selected."""
    *others, machine = sorted(
        cluster.get_machine_names(),
        key=lambda name: read_coordinator_config(cluster, name)["etcd"]["peer_address"],
    )
    block_connections(cluster, [machine], others)
    start_machines_without_waiting(cluster, cluster.get_machine_names())
    return machine


def test_start_beside_faulty_member(directory, exit_stack):
    """Regression test for H11. After a restart of the cluster, one faulty machine keeps the catalog
    down.

    "A member that cannot run yields to the next." A start without a quorum selects exactly 4
    members. If one of them answers its peers but never starts or makes no progress, the other 3
    healthy voters wait for it without a timeout. The connections that one machine opens are
    dropped, in a private network namespace; connections to it work. The control kills that machine
    instead.
    """
    cluster = exit_stack.enter_context(start_shim_cluster(directory, has_packet_filter=True))
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    cluster.kill_machines(cluster.get_machine_names())
    faulty_machine = (start_with_partition)(cluster)
    if IS_CONTROL:
        cluster.kill_machines([faulty_machine])
    assert_scan_succeeds(cluster)


def test_scan_waits_for_a_slow_start(directory, start_cluster):
    """Regression test for T11. Each faulty voter delays a start by 15 s, and a scan failed after
    30 s. Here all etcd members are held for longer than that.
    """
    program, block_path = directory / "gated-etcd", directory / "blocks"
    program.write_text(
        f"""#!/bin/sh
        while [ -e {block_path} ]; do sleep 0.2; done
        exec {shutil.which("etcd")} "$@"
        """
    )
    program.chmod(0o755)
    cluster = start_cluster(coordinator_options={"etcd.program": str(program)})
    ingest_small_batch(cluster, directory, "first")
    expected = cluster.run_command("view").stdout
    kill_all_machines(cluster)
    block_path.touch()
    start_machines_without_waiting(cluster, cluster.get_machine_names())
    with cluster.start_command("view", stdout=subprocess.PIPE, text=True) as scan:
        with pytest.raises(subprocess.TimeoutExpired):
            scan.wait(REQUEST_TIMEOUT_SECONDS + 3)
        block_path.unlink()
        assert (scan.communicate()[0], scan.returncode) == (expected, 0)


def wait_for_deletions(cluster, machines):
    """Returns when each machine has deleted its data or has started its member without that."""
    deadline = time.monotonic() + 60
    while not all(
        "the others restarted without it" in log or "beside a running quorum" in log
        for log in (
            read_coordinator_log(cluster, machine).rpartition("coordinator is serving")[2]
            for machine in machines
        )
    ):
        assert time.monotonic() < deadline, "the late voters did not return within timeout=60 s"
        time.sleep(0.002)


def wait_for_voters(cluster):
    wait_until(lambda: "7 of 7 healthy" in cluster.run_command("status").stdout)
    time.sleep(2)


def test_returning_voters_keep_their_logs(directory, cluster):
    """Regression test for H17. Two power cuts and the loss of one machine stop the catalog until an
    operator recovers it.

    "The loss of up to 3 machines needs no operator." After a power cut, 3 voters boot a few seconds
    later than the others. Their disks are intact and current, but all 3 delete their etcd data at
    once, because "the others restarted without" them. Until they have copied it again, only 4 logs
    exist. The power fails again in that time, and all machines but one return. The control cuts the
    power after the copies have ended.
    """
    machines = cluster.get_machine_names()
    early_machines, late_machines = machines[:4], machines[4:]
    ingest_small_batch(cluster, directory, "first")
    # The time to copy the catalog grows with its size, which is 1.4 GB at the documented scale.
    genes = "".join(f"chr1\t0\t9\tG{os.urandom(60).hex()}\n" for _ in range(200_000))
    cluster.run_command("genes", "import", "-", input=genes)
    cluster.wait_for_chunks()
    for _ in range(5):
        cluster.kill_machines(machines)
        start_machines_without_waiting(cluster, early_machines)
        cluster.run_command("view")
        start_machines_without_waiting(cluster, late_machines)
        wait_for_deletions(cluster, late_machines)
        if IS_CONTROL:
            wait_for_voters(cluster)
        cluster.kill_machines(reversed(machines))
        start_machines_without_waiting(cluster, machines[1:])
        assert_scan_succeeds(cluster)
        start_machines_without_waiting(cluster, machines)
        wait_for_voters(cluster)


def test_small_voter_set_grows(directory, cluster):
    """Regression test for H16. After a recovery with 2 of 7 machines down, a restart leaves 3
    voters for good.

    The recovery forms an etcd cluster of 5 voters. A restart of those machines then starts only 3
    members, and no supervisor ever reports their leader. So the other voters never start, the 2
    returning machines never become voters, and the loss of 2 machines stops all scans. The control
    leaves out the restart.
    """
    machines = cluster.get_machine_names()
    live_machines = machines[2:]
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    expected = cluster.view_records()

    delete_etcd_data(cluster)
    start_machines_without_waiting(cluster, live_machines)
    cluster.run_command("admin", "recover-catalog", "--timeout", 90)
    assert cluster.view_records() == expected
    if not IS_CONTROL:
        cluster.kill_machines(live_machines)
        start_machines_without_waiting(cluster, live_machines)
        wait_until(lambda: cluster.run_command("batches", check=False).returncode == 0)
        time.sleep(3)

    start_machines_without_waiting(cluster, machines)
    deadline = time.monotonic() + 40
    while len(list_voters(cluster)) < 7 and time.monotonic() < deadline:
        time.sleep(1)
    wait_result = try_command(cluster, "wait", "--timeout", 20)
    running_members = list_voters(cluster)
    print(f"all 7 machines are up; running_members={running_members}")
    print(cluster.run_command("status", check=False).stdout)

    killed_machines = running_members[:2]
    cluster.kill_machines(killed_machines)
    scan = try_command(cluster, "view")
    description = (
        f"with all 7 machines up, member_count={len(running_members)} ran and `wait` had "
        f"exit_code={wait_result.returncode}; with machine_count={len(killed_machines)} killed, "
        f"`view` had exit_code={scan.returncode} {get_error(scan)}"
    )
    assert scan.returncode == 0 and len(running_members) >= 7, description


def test_start_without_drained_machines(directory, exit_stack):
    """Regression test for H18. Scans succeed with 3 machines down, and a drained host can be
    switched off.

    One of 11 machines is drained, the cluster stops (an upgrade, or a power cut), and the drained
    machine stays switched off. The machine list on the nodes still names it, so it counts as one of
    the 3 machines that may be absent. With 3 others down at the start, the catalog never serves. In
    the control the drained machines are switched off 10 s before the cluster stops.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "store", machine_count=11))
    cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A", "B"]), wait=True)
    machines = cluster.get_machine_names()
    drained_machines = machines[10:]
    for machine in drained_machines:
        cluster.run_command("admin", "drain", machine)
    if IS_CONTROL:
        cluster.kill_machines(drained_machines)
    time.sleep(10)
    cluster.stop_cluster()
    cluster.start_cluster("--only=" + ",".join(machines[:7]), "--no-wait")
    time.sleep(10)
    result = cluster.run_command("view", check=False)
    assert result.returncode == 0, (
        f"with drained_machines={drained_machines}, view exits with {result.returncode} "
        f"{get_last_line(result.stderr)}"
    )


FAILPOINT = "commit_before_transaction"


def stop_with_four_longest_logs(faults):
    """Returns 2 disjoint pairs of the machines whose etcd members will start first."""
    faults.kill_machines(faults.machines[4:])
    faults.cluster.run_command("freeze", "create", "first")
    time.sleep(1)
    kill_all_machines(faults.cluster)
    return [faults.machines[0:2], faults.machines[2:4]]


def stop_during_commit(faults, directory):
    """Returns the 2 machines that lose power last, and so alone have the commit's log entry."""
    cluster = faults.cluster
    leader = find_etcd_leader(cluster)
    faults.arm_failpoint(FAILPOINT, "pause")
    ingest = cluster.start_command("ingest", "--batch=b", write_batch(directory, "b"))
    [writer] = wait_until(lambda: faults.find_failpoint_machines(FAILPOINT))
    pair = [leader, writer if writer != leader else faults.get_other_machines([leader])[0]]
    cluster.signal_machines(faults.get_other_machines(pair), signal.SIGKILL)
    cluster.signal_machines([writer], signal.SIGCONT)
    time.sleep(1)
    ingest.kill()
    ingest.wait()
    kill_all_machines(cluster)
    return [pair]


@pytest.mark.parametrize("variant", ["default", "one-link"], indirect=True)
def test_start_beside_broken_links(directory, exit_stack, variant):
    """Regression test for H56. After a restart of all machines, 2 broken links must not keep the
    catalog down.

    In the variant "one-link" the power fails during a write, and one link is broken.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster, machines = faults.cluster, faults.machines
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    if "one-link" in variant:
        links = stop_during_commit(faults, directory)
    else:
        links = stop_with_four_longest_logs(faults)
    for faulty_machine, peer in links:
        # The control partitions each faulty machine from all others.
        peers = faults.get_other_machines([faulty_machine]) if IS_CONTROL else [peer]
        cut_connections(faults, [faulty_machine], peers)
        cut_connections(faults, peers, [faulty_machine])
    faults.start_machines(machines)
    assert_scan_succeeds(cluster)


@pytest.mark.parametrize("variant", ["default", "one-way"], indirect=True)
def test_start_beside_partly_partitioned_voter(directory, exit_stack, variant):
    """Regression test for H73. After a power cut, one voter with only one working link keeps the
    catalog down.

    machine-03 has one of the 4 longest logs, and reaches only machine-06, which has the fifth
    longest. machine-03 sees too few logs to start, and machine-06 waits for it, so only 3 members
    run. The control partitions machine-03 from all others. In the variant "one-way" it cannot call
    machine-06 either.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster, machines = faults.cluster, faults.machines
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    for freeze_name, stopped_machines in (("first", machines[4:6]), ("second", machines[6:])):
        faults.kill_machines(stopped_machines)
        cluster.run_command("freeze", "create", freeze_name)
        time.sleep(1)
    kill_all_machines(cluster)
    peers = machines[:3] + machines[4 : 7 if IS_CONTROL else 6]
    cut_connections(faults, [machines[3]], peers)
    cut_connections(faults, peers, [machines[3]])
    if "one-way" in variant:
        cut_connections(faults, [machines[3]], [machines[6]])
    faults.start_machines(machines)
    assert_scan_succeeds(cluster)


def test_start_finds_followers_behind_broken_links(directory, exit_stack):
    """Regression test for H91. After a power cut, one voter with 2 broken links keeps the catalog
    down.

    machine-00 to machine-03 have the longest logs, and start. machine-03 has no link to machine-01
    and machine-02, so machine-00 is elected. Each follower's supervisor sees fewer than 4 running
    members, and reports no leader, so the other 3 members never join. The control breaks all links
    of machine-03.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster, machines = faults.cluster, faults.machines
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    faults.kill_machines(machines[4:])
    cluster.run_command("freeze", "create", "first")
    kill_all_machines(cluster)
    peers = faults.get_other_machines([machines[3]]) if IS_CONTROL else machines[1:3]
    isolate_from_servers(faults, [machines[3]], peers)
    faults.start_machines(machines)
    assert_scan_succeeds(cluster)
