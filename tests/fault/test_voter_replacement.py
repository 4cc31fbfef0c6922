"""A standby replaces a dead, unreachable or drained voter."""

import contextlib
import re
import subprocess
import time

import partitions
import pytest
from disk_faults import mount_full_disk
from fault_clusters import start_faulty_cluster
from partitions import isolate_from_servers

from harness import wait_until
from harness.batch_inputs import ingest_small_batch, write_batch
from harness.command_results import get_error, get_last_line, try_command
from harness.deployment import read_server_config
from harness.etcd_gateway import find_etcd_leader, list_voters
from harness.host_deployment import Deployment
from harness.modes import IS_CONTROL
from harness.servers import list_etcd_members, read_coordinator_config, read_coordinator_log
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


def check_replacement(cluster, machines):
    cluster.kill_machines(machines[:1])
    start_time = time.monotonic()
    result = try_command(cluster, "wait", "--timeout", 140, timeout=None)
    elapsed_seconds = time.monotonic() - start_time
    for machine in machines:
        for line in read_coordinator_log(cluster, machine).splitlines():
            if "adding an etcd learner" in line or "removing an etcd member" in line:
                print(line)
    members = list_etcd_members(cluster)
    assert members, "no etcd member answers"
    voters = sorted(member["name"] for member in members if not member.get("isLearner"))
    return machines[0] in voters, (
        f"{elapsed_seconds:.0f} s after the loss of {machines[0]}, voters={voters}; `wait` had "
        f"exit_code={result.returncode} {get_error(result)}"
    )


@pytest.mark.mount_namespace
def test_replacement_skips_faulty_standby(directory, start_cluster):
    """Regression test for H24. One standby whose etcd cannot start prevents every voter
    replacement.

    "A standby replaces a voter that is drained or dead for 60 s." The cluster has 10 machines, and
    so 3 standbys. The disk for the etcd directory of the first standby is full (a tmpfs of 1 MiB in
    a private mount namespace). One voter is killed. The leader adds that standby as a learner,
    removes it after 10 minutes, and adds the same one again; the 2 healthy standbys are never
    tried. The control leaves the disk as it is.
    """
    cluster = start_cluster(machine_count=10)
    machines = cluster.get_machine_names()
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    if IS_CONTROL:
        is_violated, description = check_replacement(cluster, machines)
        assert not is_violated, description
        return
    standby = min(
        machines[7:],
        key=lambda name: read_coordinator_config(cluster, name)["etcd"]["supervisor_address"],
    )
    with mount_full_disk(cluster.get_machine_directory(standby) / "etcd"):
        is_violated, description = check_replacement(cluster, machines)
        assert not is_violated, description


# The voter check stops the member after about 25 s.
PARTITION_SECONDS = 50


def test_broken_link_keeps_healthy_voter(directory, exit_stack):
    """Regression test for H83. After one broken link to the etcd leader, 3 losses stop the catalog.

    The etcd leader's machine loses its link to one voter. That voter takes its intact database for
    damaged, and stops its member. Then the leader's machine and 2 others are killed. The 4
    remaining machines are healthy and fully linked, and have their logs, but no scan succeeds. The
    control breaks no link.
    """
    # A longer election timeout keeps a loaded machine from electing another leader by chance.
    options = {"etcd.election_timeout_seconds": 2}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 7, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    leader = find_etcd_leader(cluster)
    *others, voter = faults.get_other_machines([leader])
    if not IS_CONTROL:
        partitions.isolate_from_servers(faults, [leader], [voter])
    cluster.run_command("freeze", "create", "release")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not cluster.get_process_ids(voter, "etcd"), PARTITION_SECONDS)
    cluster.kill_machines([leader, *others[:2]])
    faults.packet_filter.remove_rules()
    result = try_command(cluster, "view")
    assert result.returncode == 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


def test_one_way_partition_deletes_no_intact_member(directory, exit_stack):
    """Regression test for L62. Voters that accept no connection delete their intact etcd data.

    The only standby replaces one of 3 such voters, so the other 2 repeat the voter check. Their
    members answer no read, while the other voters answer theirs.
    """
    options = {"etcd.replacement_timeout_seconds": 4}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 8, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.wait_for_chunks()
    victims = sorted(set(list_voters(cluster)) - {find_etcd_leader(cluster)})[:3]

    def list_victims(pattern):
        return [name for name in victims if re.search(pattern, read_coordinator_log(cluster, name))]

    partitions.refuse_incoming_connections(faults, victims, faults.get_other_machines(victims))
    restart_pattern = r"(?s)etcd member (answers no read|differs).*starting the etcd member"
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: list_victims(restart_pattern), PARTITION_SECONDS)
    print(f"restarted_victims={list_victims(restart_pattern)}")
    assert not list_victims(r"deleted \S+ because (?!it is no longer a member|it belongs to)")


DEAD_MACHINE = "machine-03"


def test_replacement_skips_unreachable_standby(directory, exit_stack):
    """Regression test for H46. One standby that accepts no connection prevents the replacement of a
    dead voter.

    Its own connections still work, so it is chosen as the learner, and 3 healthy standbys stay
    idle. The control partitions it in both directions.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 11))
    cluster = faults.cluster

    def get_supervisor_address(machine):
        return read_server_config(cluster, machine, "coordinator")["etcd"]["supervisor_address"]

    standby = min(faults.machines[7:], key=get_supervisor_address)
    apply_partition = (
        partitions.isolate_from_all if IS_CONTROL else partitions.refuse_incoming_connections
    )
    apply_partition(faults, [standby], faults.get_other_machines([standby]))
    time.sleep(4)
    faults.kill_machines([DEAD_MACHINE])
    result = try_command(cluster, "wait", "--timeout=40")
    is_voter = DEAD_MACHINE in cluster.get_status()["voter_machines"]
    assert not is_voter and result.returncode == 0, f"{is_voter=} {get_last_line(result.stderr)}"


REPLACEMENT_TIMEOUT_SECONDS = 4


def test_unreachable_voter_is_replaced(directory, exit_stack):
    """Regression test for H46. A voter that nobody can reach is never replaced, and `wait` never
    returns.

    One of 11 machines, a voter, accepts no connection from any other server or client, and its own
    connections still work. Its chunks are repaired, but none of the 4 idle standbys replaces it.
    The control partitions the machine in both directions.
    """
    options = {"etcd.replacement_timeout_seconds": REPLACEMENT_TIMEOUT_SECONDS}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 11, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    leaders = {find_etcd_leader(cluster), faults.find_maintenance_leader()}
    victim = next(machine for machine in faults.machines if machine not in leaders)
    apply_partition = (
        partitions.isolate_from_all if IS_CONTROL else partitions.refuse_incoming_connections
    )
    apply_partition(faults, [victim], faults.get_other_machines([victim]))
    time.sleep(2 * REPLACEMENT_TIMEOUT_SECONDS)
    result = try_command(cluster, "wait", "--timeout=35")
    is_voter = victim in cluster.get_status()["voter_machines"]
    assert not is_voter and result.returncode == 0, f"{is_voter=} {get_last_line(result.stderr)}"


def test_drained_voters_are_replaced(directory, exit_stack):
    """Regression test for H14. Scans continue while hosts are retired, and a drained voter is
    replaced.

    A cluster of 11 hosts has `--coordinators 7`, which is also the state of a default cluster whose
    standbys have all been retired. Four voters are retired one at a time, as documented: drain,
    switch off, revoke. Each drain exits with 0 although its host is still a voter. After the
    fourth, no scan starts and `admin recover-catalog` fails. In the control the cluster has 4
    standbys.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 11)
    deployment.deploy_hosts(hosts, f"--coordinators={11 if IS_CONTROL else 7}")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    expected_records = deployment.view_records()

    for host in hosts[:4]:
        try:
            result = deployment.run_command("admin", "drain", host, check=False, timeout=60)
        except subprocess.TimeoutExpired:
            return
        if result.returncode != 0:
            return
        status = deployment.get_status()
        print(
            f"drain {host}: exit_code=0 stderr={result.stderr!r} margin={status['margin']} "
            f"is_voter={host in status['voter_machines']}"
        )
        deployment.stop_hosts([host])
        result = deployment.run_command("view", check=False)
        if result.returncode != 0:
            recovery = deployment.run_command(
                "admin", "recover-catalog", "--timeout=20", check=False
            )
            pytest.fail(
                f"after the drain of {host}, view failed ({get_last_line(result.stderr, 160)}) and "
                f"recover-catalog exited with {recovery.returncode} "
                f"({get_last_line(recovery.stderr, 200)})"
            )
        deployment.run_command("user", "revoke", "--machine", host)
        assert deployment.view_records() == expected_records


def test_wait_covers_rejoining_voters(directory, exit_stack):
    """Regression test for H15. Scans continue while hosts are rebooted 3 at a time, with `fidelis
    wait` in between.

    On 7 hosts, 3 reboot and their coordinators fail to start, or start later than their nodes.
    `wait` exits with 0 although only 4 of 7 voters run, so the reboot of the next 3 hosts stops
    every scan. In the control the coordinators have rejoined before `wait`.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 7)
    deployment.deploy_hosts(hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.run_command("wait", "--timeout=60")

    deployment.stop_hosts(hosts[:3])
    deployment.start_hosts(hosts[:3], "node-*")
    if IS_CONTROL:
        deployment.start_hosts(hosts[:3])
        deployment.wait_for_hosts(7)
    result = deployment.run_command("wait", "--timeout=30", check=False)
    if result.returncode != 0:
        return
    healthy_voter_count = deployment.get_status()["healthy_voter_count"]

    deployment.stop_hosts(hosts[3:6])
    result = deployment.run_command("view", check=False)
    assert result.returncode == 0, (
        f"wait exited with 0 at healthy_voter_count={healthy_voter_count}; during the next 3 "
        f"reboots view exited with {result.returncode} {get_last_line(result.stderr)}"
    )


def test_replacement_while_leader_reaches_no_standby(directory, exit_stack):
    """Regression test for H78. A dead voter must be replaced while only etcd's leader reaches no
    standby.

    The 5 other running voters reach all 4 standbys. The control partitions that leader from all
    other machines.
    """
    # An election on a loaded machine would remove the trigger.
    options = {"etcd.replacement_timeout_seconds": 4, "etcd.election_timeout_seconds": 2}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 11, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.wait_for_chunks()
    voters, leader = cluster.get_status()["voter_machines"], find_etcd_leader(cluster)
    dead_voter = min(set(voters) - {leader})
    peers = faults.get_other_machines([leader] if IS_CONTROL else voters)
    isolate_from_servers(faults, [leader], peers)
    faults.kill_machines([dead_voter])
    result = try_command(cluster, "wait", "--timeout=90")
    is_replaced = dead_voter not in cluster.get_status()["voter_machines"]
    assert result.returncode == 0, f"wait has exit_code={result.returncode}; {is_replaced=}"
