"""Faults of the machine that runs etcd's leader."""

import contextlib
import signal
import subprocess
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import partitions
import pytest
from fault_clusters import start_faulty_cluster

from harness import Cluster, wait_until
from harness.batch_inputs import write_batch
from harness.command_results import get_last_line, try_command
from harness.deployment import end_servers, read_server_config
from harness.errors import PromiseViolationError, require_condition
from harness.etcd_gateway import call_etcd, find_etcd_leader, list_voters, move_etcd_leader
from harness.modes import IS_CONTROL

pytestmark = pytest.mark.timeout(900)


def test_scans_survive_partly_partitioned_leader(directory, exit_stack):
    """Regression test for H75. Faults of 2 machines stop every scan, although 5 voters are fully
    linked.

    The etcd leader's machine loses its links to 3 voters. It keeps its quorum, so those 3 get no
    later revision. Then another voter's coordinator is paused, and a freeze is requested. Only 3
    running coordinators hold its revision, so none can confirm it, and none serves an earlier one.
    The control also breaks the leader's other 3 links, after which the other voters elect a new
    one.
    """
    # A longer election timeout keeps a loaded machine from electing another leader by chance.
    options = {"etcd.election_timeout_seconds": 2}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 7, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    leader = find_etcd_leader(cluster)
    others = faults.get_other_machines([leader])
    partitions.isolate_from_servers(faults, [leader], others if IS_CONTROL else others[:3])
    wait_until(lambda: any(faults.packet_filter.count_drops_by_rule()), description="a drop")
    faults.pause_processes(others[-1:], "coordinator")
    try_command(cluster, "freeze", "create", "release")
    result = try_command(cluster, "view")
    assert result.returncode == 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


def drop_sent_packets(faults, machine, min_size_bytes):
    others = faults.get_other_machines([machine])
    for direction, callers, port_field, servers in [
        ("original", [machine], "dport", others),
        ("reply", others, "sport", [machine]),
    ]:
        faults.packet_filter.run_script(
            f"add rule inet faults input ct direction {direction} "
            f"ct mark {faults.get_group_ids(callers)} tcp {port_field} {faults.get_ports(servers)} "
            f"meta length >= {min_size_bytes} counter drop"
        )


def test_writes_survive_leader_that_drops_large_packets(directory):
    """Regression test for H98. One machine that loses its large packets stops all writes if it runs
    etcd's leader.

    Packets of over 1,500 bytes that the machine sends to other servers are dropped, as with an MTU
    that exceeds its switch port's. Raft's heartbeats have their own connection and still arrive, so
    the member stays the leader, but no entry reaches a follower. In the control all of those
    packets are dropped, whatever their size.
    """
    with start_faulty_cluster(directory, 9) as faults, ThreadPoolExecutor() as pool:
        cluster = faults.cluster
        cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
        victim = find_etcd_leader(cluster)
        print(f"victim={victim} maintenance_leader={faults.find_maintenance_leader()}")
        drop_sent_packets(faults, victim, 0 if IS_CONTROL else 1501)
        path = write_batch(directory, "second", sample_count=2000)
        commands = [
            ["ingest", "--batch=second", "--threads=2", path],
            ["withdraw", "--yes", "first_1"],
            ["view", "--threads=2", "--no-info", "--samples=first_0"],
        ]
        # The first ingest gives the cluster time to react.
        try_command(cluster, *commands[0])
        results = list(pool.map(lambda command: try_command(cluster, *command), commands))
        print(f"etcd_leader={find_etcd_leader(cluster)}")
    violations = [
        f"{command[0]} failed: {get_last_line(result.stderr)}"
        for command, result in zip(commands, results, strict=True)
        if result.returncode != 0
    ]
    assert not violations


PART_COUNT = 100
TIMEOUT_SECONDS = 100


def test_writes_survive_leader_with_slow_fsync(directory):
    """Regression test for H99. One slow disk fails ingests and withdrawals if it is that of etcd's
    leader.

    strace delays each fsync of that member by 300 ms, which is below the election timeout, so it
    stays the leader. The 100 parts of a batch start together, and a withdrawal follows. In the
    control a follower has the slow disk.
    """

    def stop_at_exit(process):
        exit_stack.enter_context(process)
        exit_stack.callback(process.kill)
        return process

    def start_command(*arguments):
        return stop_at_exit(cluster.start_command(*arguments, stderr=subprocess.PIPE, text=True))

    with contextlib.ExitStack() as exit_stack:
        cluster = exit_stack.enter_context(Cluster(directory / "cluster", 9))
        cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
        leader = find_etcd_leader(cluster)
        victim = next(name for name in list_voters(cluster) if (name == leader) != IS_CONTROL)
        trace_path = directory / "trace"
        command = ["strace", "-fqq", f"-o{trace_path}", "-etrace=fsync,fdatasync"]
        command += ["-einject=fsync,fdatasync:delay_enter=300ms"]
        stop_at_exit(
            subprocess.Popen([*command, f"-p{cluster.get_process_ids(victim, 'etcd')[0]}"])
        )
        time.sleep(1)
        start_time, processes = time.monotonic(), []
        for number in range(1, PART_COUNT + 1):
            path = write_batch(directory, "second", contig=f"chr{number}")
            options = ["--batch=second", "--threads=1", f"--part={number}/{PART_COUNT}"]
            processes.append(start_command("ingest", *options, path))
        time.sleep(3)
        require_condition("DELAYED" in trace_path.read_text(), "no fsync was delayed")
        processes.append(start_command("withdraw", "--yes", "first_1"))
        while time.monotonic() - start_time < TIMEOUT_SECONDS:
            exit_codes = [process.poll() for process in processes]
            if None not in exit_codes or any(exit_codes):
                break
            time.sleep(0.2)
        print(f"seconds={time.monotonic() - start_time:.0f} exit_codes={Counter(exit_codes)}")
        print(f"victim={victim} etcd_leader={find_etcd_leader(cluster)}")
        errors = [get_last_line(item.stderr.read()) for item in processes if item.returncode]
        require_condition(errors or None not in exit_codes, "commands are still running")
    assert not errors, f"{len(errors)} of {len(processes)} commands failed: {errors[0]}"


def drop_large_packets(faults, machine):
    others = faults.get_other_machines([machine])
    for direction, callers, port_field, servers in [
        ("original", [machine], "dport", others),
        ("reply", others, "sport", [machine]),
    ]:
        faults.packet_filter.run_script(
            f"add rule inet faults input ct direction {direction} "
            f"ct mark {faults.get_group_ids(callers)} tcp {port_field} {faults.get_ports(servers)} "
            "meta length > 1500 counter drop"
        )


def test_leadership_avoids_faulty_voters(directory):
    """Regression test for H100. Three machines that lose their large packets pass etcd's leadership
    among them.

    Packets of over 1,500 bytes that the first 3 voters send to other servers are dropped, and one
    of them leads. Its supervisor stops the member, which then rejoins by moving the leadership to
    the first follower: another faulty machine. In the control the faulty followers are the last 2
    voters.
    """
    with start_faulty_cluster(directory, 9) as faults:
        cluster = faults.cluster
        cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
        voters = list_voters(cluster)
        victims = [voters[0], *voters[-2:]] if IS_CONTROL else voters[:3]
        move_etcd_leader(cluster, victims[0])
        print(f"{victims=} maintenance_leader={faults.find_maintenance_leader()}")
        for victim in victims:
            drop_large_packets(faults, victim)
        path = write_batch(directory, "second", sample_count=2000)
        result = try_command(cluster, "ingest", "--batch=second", "--threads=2", path)
        lines = [
            f"{line} ({path.name})"
            for path in cluster.directory.glob("logs/*.log")
            for line in path.read_text().splitlines()
            if "reach no majority" in line
        ]
        print(*sorted(lines), sep="\n")
    if result.returncode == 0:
        return
    raise PromiseViolationError(
        f"ingest failed after {len(lines)} stopped leaders: {get_last_line(result.stderr)}"
    )


ROUND_COUNT = 8
TAKEOVER_DELAY_SECONDS = 3


def has_early_takeover(log_path, log_offset, start_time):
    """A takeover after the delay is correct, because the reports may have stalled."""
    while True:
        has_takeover = b"taking the etcd leadership" in log_path.read_bytes()[log_offset:]
        if time.monotonic() - start_time >= TAKEOVER_DELAY_SECONDS:
            return False
        if has_takeover:
            return True
        time.sleep(0.1)


def test_previous_leader_does_not_retake_leadership(directory):
    """Regression test for H101. An etcd leader that has resigned, as for a slow disk, takes the
    leadership back at once.

    The first member of etcd's list takes the leadership after 3 s in which no report shows a
    leader. It leads for longer than that, and then the leadership is transferred to another member.
    In the control the last member of the list leads instead.
    """
    with Cluster(directory / "cluster", 9) as cluster:
        members = wait_until(
            lambda: call_etcd(cluster, find_etcd_leader(cluster), "cluster/member/list"),
            description="etcd's member list",
        )["members"]
        machines = [member["name"] for member in members if "name" in member]
        leader = machines.pop(-1 if IS_CONTROL else 0)
        log_path = cluster.directory / "logs" / f"{leader}.coordinator.log"
        takeover_count = 0
        for index in range(ROUND_COUNT):
            move_etcd_leader(cluster, leader)
            time.sleep(TAKEOVER_DELAY_SECONDS + 1 + index / ROUND_COUNT)
            start_time, log_offset = time.monotonic(), log_path.stat().st_size
            move_etcd_leader(cluster, machines[index % len(machines)])
            takeover_count += has_early_takeover(log_path, log_offset, start_time)
            # A stalled supervisor may miss one period in which its member leads.
            if takeover_count > 1:
                pytest.fail(f"{leader=} took the leadership back twice in {index + 1} rounds")


def write_with_delay(cluster, process_ids, delay, trace_path):
    leader = find_etcd_leader(cluster)
    command = ["strace", "-fqq", f"-o{trace_path}", "-etrace=fsync,fdatasync"]
    command += [f"-einject=fsync,fdatasync:delay_enter={delay}"]
    command += [f"-p{process_id}" for process_id in process_ids]
    with contextlib.ExitStack() as exit_stack:
        if not IS_CONTROL:
            exit_stack.callback(exit_stack.enter_context(subprocess.Popen(command)).kill)
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            call_etcd(cluster, leader, "kv/deleterange", {"key": "YmFycmllcg=="})
            time.sleep(0.1)
    require_condition(IS_CONTROL or "DELAYED" in trace_path.read_text(), "no fsync was delayed")


def test_uniformly_slow_fsync_keeps_leader(directory):
    """Regression test for H99. Disks that are all slow, or all stall, must not restart a member or
    move etcd's leader.

    strace delays each fsync of every member by 300 ms under writes, and then by 12 s. In the
    control no fsync is delayed.
    """
    with Cluster(directory / "cluster", 7) as cluster:
        cluster.wait_for_chunks()
        process_ids = [cluster.get_process_ids(name, "etcd")[0] for name in list_voters(cluster)]
        for delay in ["300ms", "12s"]:
            write_with_delay(cluster, process_ids, delay, directory / f"trace-{delay}")
        violations = [
            line
            for path in cluster.directory.rglob("*.log")
            for line in path.read_text().splitlines()
            if "reach no majority" in line or "disk is slow" in line
        ]
        assert not violations


def test_member_joins_while_leader_refuses_own_machine(directory, exit_stack):
    """Regression test for H92. No member can join while the client port of etcd's leader refuses
    every machine.

    It resets the connections of its own coordinator too. Another voter's etcd process is then
    killed, and must start again. In the control the port is a follower's.
    """
    # An election on a loaded machine would remove the trigger.
    options = {"etcd.election_timeout_seconds": 2}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 7, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.wait_for_chunks()
    leader = find_etcd_leader(cluster)
    stopped_voter, follower, *_ = faults.get_other_machines([leader])
    config = read_server_config(cluster, follower if IS_CONTROL else leader, "coordinator")
    client_port = config["etcd"]["client_address"].rpartition(":")[2]
    faults.packet_filter.run_script(
        f"add rule inet faults input tcp dport {client_port} counter reject with tcp reset"
    )
    end_servers(cluster, [stopped_voter], "etcd", signal.SIGKILL)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: stopped_voter in list_voters(cluster), timeout=60)
    assert faults.packet_filter.count_drops_by_rule() != [0]
    running_voters = list_voters(cluster)
    assert stopped_voter in running_voters, f"{stopped_voter=} {running_voters=}"


@pytest.mark.parametrize("variant", ["default", "reboot"], indirect=True)
def test_member_joins_while_leader_port_is_closed(directory, exit_stack, variant):
    """Regression test for H92. No member can join while the client port of etcd's leader accepts no
    connection.

    A dead voter is then never replaced, although 2 standbys are healthy. In the variant "reboot"
    the voter returns instead, and its member never starts. The control closes all ports of that
    coordinator.
    """
    # An election on a loaded machine would remove the trigger.
    options = {"etcd.replacement_timeout_seconds": 4, "etcd.election_timeout_seconds": 2}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 9, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.wait_for_chunks()
    voters, leader = list_voters(cluster), find_etcd_leader(cluster)
    config = tomllib.loads(faults.config_texts[leader]["coordinator"])
    client_port = int(config["etcd"]["client_address"].rpartition(":")[2])
    faults.packet_filter.drop_packets(
        "original",
        faults.get_group_ids(faults.get_other_machines([leader])),
        faults.get_ports([leader], "coordinator") if IS_CONTROL else [client_port],
    )
    stopped_voter = min(set(voters) - {leader})
    faults.kill_machines([stopped_voter])
    if "reboot" in variant:
        faults.start_machines([stopped_voter])
    result = try_command(cluster, "wait", "--timeout=90")
    description = f"exit_code={result.returncode} running={list_voters(cluster)}"
    assert result.returncode == 0, description
