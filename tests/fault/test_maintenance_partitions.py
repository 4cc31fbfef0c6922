"""Repair, scrubs and `wait` beside broken links."""

import signal
import subprocess
import time

import partitions
import pytest
from fault_clusters import start_faulty_cluster
from network import format_set
from partitions import cut_connections

from harness import wait_until
from harness.batch_inputs import write_batch
from harness.chunk_files import get_chunk_machine, list_chunk_files
from harness.command_results import try_command
from harness.deployment import read_server_config
from harness.etcd_gateway import find_etcd_leader
from harness.modes import IS_CONTROL
from harness.random_batches import RandomBatch, SiteList
from harness.server_logs import count_maintenance_elections
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


# A term with failing transfers lasts about 40 s, and longer while others succeed.
STABLE_TERM_SECONDS = 120


def break_links(faults, machines):
    def drop_calls(callers, callees):
        ports = faults.get_ports(callees, "node")
        faults.packet_filter.drop_packets("original", faults.get_group_ids(callers), ports)

    if IS_CONTROL:
        drop_calls(machines, machines[1:3])
        drop_calls(machines[-1:], machines[:-1])
        return
    for index, machine in enumerate(machines):
        callees = {machines[(index + offset) % len(machines)] for offset in (1, 3)}
        drop_calls([machine], set(machines) - callees)


def count_failed_transfers(cluster):
    paths = cluster.directory.glob("logs/*.coordinator.log")
    return sum(path.read_text(errors="replace").count("transfer failed") for path in paths)


def test_failing_transfers_end_elections(directory, exit_stack):
    """Regression test for H97. Elections end although transfers fail under every maintenance
    leader, and repair then finishes.

    Of 7 machines, one is killed. Each other one can call only 2 nodes, which cannot call each
    other. So every coordinator misses 5 machines, and no two miss the same. Each of the 5 followers
    may be elected once. The links are repaired when a leader has stayed for 120 s with failing
    transfers. In the control, 5 coordinators miss the same 3 machines, which must cause no
    election.
    """
    timeout_seconds = 720
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "first", sample_count=40)
    options = ["--part=1/1", "--threads=2", "--samples-per-tile=1"]
    cluster.ingest_batch("first", path, *options, wait=True)
    leader = faults.find_maintenance_leader()
    killed_machine, *followers = faults.get_other_machines([leader])
    initial_count = count_maintenance_elections(cluster)
    break_links(faults, [leader, *followers])
    cluster.kill_machines([killed_machine])

    max_election_count = 0 if IS_CONTROL else len(followers)
    election_count = failure_count = 0
    start_time = stable_since = time.monotonic()
    while time.monotonic() < stable_since + STABLE_TERM_SECONDS:
        assert time.monotonic() < start_time + timeout_seconds, "timeout before a stable term"
        time.sleep(1)
        previous_count = election_count
        election_count = count_maintenance_elections(cluster) - initial_count
        if election_count > max_election_count:
            pytest.fail(f"election_count={election_count}, expected at most {max_election_count}")
        if election_count != previous_count:
            print(f"election_count={election_count} seconds={time.monotonic() - start_time:.0f}")
            stable_since = time.monotonic()
            failure_count = count_failed_transfers(cluster)
    assert count_failed_transfers(cluster) > failure_count, "no transfer failed in the last term"

    faults.packet_filter.remove_rules()
    exit_code = try_command(cluster, "ingest", "--batch=first", "--commit").returncode
    assert exit_code == 0, f"election_count={election_count} exit_code={exit_code}"


def test_idle_cluster_repairs_unreachable_node(directory, exit_stack):
    """Regression test for H86. An idle cluster never repairs a machine that sends heartbeats but
    accepts no connection.

    The control partitions the machine in both directions.
    """
    options = {"maintenance.grace_period_seconds": 1}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 7, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)

    def list_holders():
        return list(map(get_chunk_machine, list_chunk_files(cluster, "*-primary-*")))

    primary_count = len(list_holders())
    leaders = {find_etcd_leader(cluster), faults.find_maintenance_leader()}
    victim = min(set(list_holders()) - leaders)
    apply_partition = (
        partitions.isolate_from_all if IS_CONTROL else partitions.refuse_incoming_connections
    )
    apply_partition(faults, [victim], faults.get_other_machines([victim]))
    # `status` and `wait` would make the leader ask every node, so neither may run here.
    try:
        wait_until(
            lambda: sum(holder != victim for holder in list_holders()) >= primary_count,
            timeout=120,
            description="the repair",
        )
    except TimeoutError as error:
        pytest.fail(str(error))


def test_leader_without_nodes_is_replaced(directory):
    """Regression test for H21. A maintenance leader that cannot reach the nodes keeps its
    leadership.

    docs/reference/guarantees.md, "Down covers every fault of one machine [...] Ingest and
    withdrawal continue too". One machine, that of the maintenance leader, loses its connections to
    and from the other machines' node ports. Its coordinator and etcd connections work. The control
    gives another machine the same partition.
    """
    site_list = SiteList(300)
    first, second = (
        RandomBatch(site_list, "week1", 60, seed=1),
        RandomBatch(site_list, "week2", 60, seed=2),
    )
    options = ["--threads=2", "--samples-per-tile=4"]
    with start_faulty_cluster(directory, 10) as faults:
        cluster = faults.cluster
        cluster.ingest_batch(first.name, first.write_vcf(directory / "1.vcf"), *options, wait=True)
        victims = [faults.find_maintenance_leader()]
        if IS_CONTROL:
            victims = faults.get_other_machines(victims)[:1]
        others = faults.get_other_machines(victims)
        for callers, servers in ((victims, others), (others, victims)):
            faults.packet_filter.drop_packets(
                "original", faults.get_group_ids(callers), faults.get_ports(servers, "node")
            )
        time.sleep(20)
        start_time = time.monotonic()
        path = second.write_vcf(directory / "2.vcf")
        result = cluster.run_command("ingest", "--batch", second.name, path, *options, check=False)
        seconds = time.monotonic() - start_time
        status = cluster.run_command("status", check=False)
        print(status.stdout, status.stderr)
    description = (
        f"with {victims[0]} partitioned, ingest exited with {result.returncode} after "
        f"{seconds:.0f} s: {result.stderr.strip().splitlines()[-1]}"
    )
    assert result.returncode == 0, description


def test_wait_returns_beside_broken_link(directory, exit_stack):
    """Regression test for H61. With standbys, `wait` must return while one link between voters is
    broken.
    """
    options = {"etcd.replacement_timeout_seconds": 4}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 9, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    while (leader := faults.find_maintenance_leader()) == find_etcd_leader(cluster):
        faults.kill_machines([leader])
        time.sleep(2)
        cluster.start_cluster()
        cluster.wait_for_chunks()
    voters = set(cluster.get_status()["voter_machines"]) - {leader, find_etcd_leader(cluster)}
    # The control partitions the maintenance leader from all other machines.
    peers = faults.get_other_machines([leader]) if IS_CONTROL else [min(voters)]
    cut_connections(faults, [leader], peers)
    cut_connections(faults, peers, [leader])
    time.sleep(5)
    result = try_command(cluster, "wait", "--timeout=50")
    assert result.returncode == 0, f"wait has exit_code={result.returncode}"


PASS_SECONDS = 75


def test_scrub_finishes_beside_broken_link(directory, exit_stack):
    """Regression test for H62. A scrub of over a minute must finish while one link between two
    voters is broken.
    """
    timeout_seconds = 200
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "a", 100, site_count=5000)
    cluster.ingest_batch("a", path, "--samples-per-tile=4", "--threads=2", wait=True)
    size_bytes = sum(path.stat().st_size for path in faults.get_chunk_files(faults.machines))
    # A pass reads each file, and then each primary: 1.8 times the stored bytes.
    cluster.node_options["disk_bytes_per_second"] = int(1.8 * size_bytes / 7 / PASS_SECONDS)
    cluster.node_options["disk_request_size_bytes"] = 16384
    print(cluster.node_options)
    cluster.stop_cluster()
    cluster.start_cluster()
    cluster.run_command("admin", "pause-maintenance")

    leader = faults.find_maintenance_leader()
    others = faults.get_other_machines([leader])
    # The control partitions the leader from all other machines.
    peers = others if IS_CONTROL else others[:1]
    for callers, servers in (([leader], peers), (peers, [leader])):
        faults.packet_filter.run_script(
            f"add rule inet faults input ct mark {format_set(faults.get_group_ids(callers))}"
            f" tcp dport {format_set(faults.get_ports(servers))} reject with tcp reset"
        )
    time.sleep(10)
    try:
        try_command(cluster, "admin", "scrub", timeout=timeout_seconds).check_returncode()
    except subprocess.TimeoutExpired:
        paths = cluster.directory.glob("logs/*.coordinator.log")
        count = sum(path.read_text().count("no longer the maintenance leader") for path in paths)
        pytest.fail(f"no pass has ended in {timeout_seconds} s: leader_change_count={count}")


def count_transposed_chunks(faults, directory):
    """Returns the total and its expected value, or None after an election, which resets it."""
    cluster = faults.cluster
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("a", write_batch(directory, "a"))
    expected_count = cluster.get_status()["lagging_chunk_count"]
    leader = faults.find_maintenance_leader()
    election_count = count_maintenance_elections(cluster)
    assert election_count > 0
    followers = faults.get_other_machines([leader, find_etcd_leader(cluster)])
    hit_path = faults.arm_failpoint("maintenance_before_publish", "pause")
    with cluster.start_command("admin", "resume-maintenance"):
        wait_until(hit_path.exists)
        time.sleep(0.1)
        if not IS_CONTROL:
            faults.pause_processes(followers, "etcd")
        cluster.signal_machines([leader], signal.SIGCONT)
        time.sleep(5.3)
        cluster.signal_machines([leader, *followers], signal.SIGCONT)
    cluster.wait_for_chunks()
    chunk_count = cluster.get_status()["repair"]["transposed"]["chunk_count"]
    return (
        (chunk_count, expected_count)
        if count_maintenance_elections(cluster) == election_count
        else None
    )


def test_totals_include_timed_out_write(directory):
    """Regression test for D36. The maintenance totals of `status` omit the transfers of a catalog
    write that has timed out.

    In the control, etcd does not stall.
    """
    for attempt_index in range(5):
        attempt_directory = directory / str(attempt_index)
        attempt_directory.mkdir()
        with start_faulty_cluster(attempt_directory, 7) as faults:
            counts = count_transposed_chunks(faults, attempt_directory)
        if counts:
            chunk_count, expected_count = counts
            assert chunk_count == expected_count, f"transposed: {chunk_count=} {expected_count=}"
            return
    raise AssertionError("the maintenance leader changed in every attempt")


@pytest.mark.parametrize("variant", ["default", "drop+standby"], indirect=True)
def test_wait_excludes_voter_with_closed_port(directory, exit_stack, variant):
    """Regression test for H59. `wait` counts a voter whose coordinator port refuses connections as
    healthy.

    After `wait`, 3 other voters stop. In the control that voter is killed, and a standby replaces
    it. In the variant "drop" the port drops packets. In the variant "standby" the first standby has
    a closed port too.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 9))
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    leader = faults.find_maintenance_leader()
    victim = min(set(cluster.get_status()["voter_machines"]) - {leader})
    closed_machines = [victim, faults.machines[7]] if "standby" in variant else [victim]
    if IS_CONTROL:
        faults.kill_machines([victim])
    else:
        action = "drop" if "drop" in variant else "reject with tcp reset"
        for machine in closed_machines:
            address = read_server_config(cluster, machine, "coordinator")["listen_address"]
            port = address.rpartition(":")[2]
            faults.packet_filter.run_script(
                f"add rule inet faults input tcp dport {port} counter {action}"
            )
    time.sleep(15)
    cluster.run_command("wait", "--timeout=90")
    voters = set(cluster.get_status()["voter_machines"])
    faults.kill_machines(sorted(voters - {victim, leader})[:3])
    try_command(cluster, "ingest", "--batch=b", write_batch(directory, "b"))
    result = try_command(cluster, "view", "--threads=2")
    is_voter = not voters.isdisjoint(closed_machines)
    assert not is_voter and result.returncode == 0, (
        f"after `wait`, {is_voter=}; "
        f"without 3 other voters, `view` has exit_code={result.returncode}"
    )


def test_leader_that_reaches_no_node_lists_no_damage(directory, exit_stack):
    """Regression test for W172. The nodes' heartbeats still arrive, and every scan succeeds."""
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 10))
    cluster = faults.cluster
    cluster.ingest_batch("batch", write_small_vcf(directory / "a.vcf", ["A", "B"]), wait=True)
    leader = faults.find_maintenance_leader()
    leader_address = cluster.get_status()["leader_address"]
    ports = faults.get_ports(faults.get_other_machines([leader]), "node")
    faults.packet_filter.drop_packets("original", faults.get_group_ids([leader]), ports)

    def has_new_leader():
        assert cluster.run_command("admin", "list-damage", check=False).stdout == ""
        result = cluster.run_command("status", "--json", check=False)
        return result.returncode == 0 and leader_address not in result.stdout

    wait_until(has_new_leader, timeout=300)
    assert cluster.run_command("admin", "list-damage").stdout == ""
