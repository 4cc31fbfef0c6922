"""`ingest --commit` succeeds while its parts need repair."""

import collections
import re
import time
from collections import defaultdict

import partitions
import pytest
from fault_clusters import start_faulty_cluster

from harness import Cluster, wait_until
from harness.batch_inputs import write_batch
from harness.catalog_faults import delete_etcd_data
from harness.chunk_files import get_chunk_machine, list_chunk_files
from harness.command_results import get_last_line, try_command
from harness.etcd_gateway import find_etcd_leader
from harness.modes import IS_CONTROL
from harness.random_batches import RandomBatch, SiteList

pytestmark = pytest.mark.timeout(900)


def test_commit_retries_site_reads(directory, exit_stack):
    """Regression test for H47. `ingest --commit` fails at once on a node's retryable error.

    Another batch is committed after a part, so the commit reads the part's site chunks. After a
    catalog recovery and `wait`, the nodes are still fetching the access list, and the commit exits
    with 1. The control runs a scan first, which retries until the nodes serve.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.ingest_batch("parted", "--part=1/1", "--threads=2", write_batch(directory, "parted"))
    cluster.ingest_batch("other", "--threads=2", write_batch(directory, "other"))
    delete_etcd_data(cluster)
    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog")
    cluster.wait_for_chunks()
    if IS_CONTROL:
        assert try_command(cluster, "view").returncode == 0
    result = try_command(cluster, "ingest", "--batch=parted", "--commit", "--threads=2")
    assert result.returncode == 0, get_last_line(result.stderr)


def test_commit_with_unreachable_repair_source(directory, exit_stack):
    """Regression test for H97. The repair targets cannot call the only sources that the maintenance
    leader reaches.

    Of 7 machines, one is killed after a part has finished. No other machine can call the nodes of
    the leader and of one follower, and those two cannot call the nodes of 2 healthy machines. These
    5 hold a stripe. Every coordinator misses 3 machines, but only those of the 4 healthy ones can
    repair it. The control breaks the same links of 2 followers.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "first", sample_count=40)
    options = ["--part=1/1", "--threads=2", "--samples-per-tile=1"]
    cluster.ingest_batch("first", path, *options, wait=True)
    leader = faults.find_maintenance_leader()
    stripe_machines = defaultdict(set)
    for chunk_path in list_chunk_files(cluster):
        stripe_machines[chunk_path.name.rsplit("-", 4)[0]].add(get_chunk_machine(chunk_path))
    machines = next(names for names in stripe_machines.values() if (leader in names) != IS_CONTROL)
    killed_machine, *other_machines = sorted(machines, key=lambda name: (name == leader, name))
    assert len(other_machines) == 4, f"expected 5 machines: machines={machines}"
    source_machines, partitioned_machines = other_machines[:2], other_machines[2:]
    ports = faults.get_ports(source_machines, "node")
    faults.packet_filter.drop_packets("original", faults.get_group_ids(partitioned_machines), ports)
    group_ids = faults.get_group_ids(faults.get_other_machines(partitioned_machines))
    ports = faults.get_ports(partitioned_machines, "node")
    faults.packet_filter.drop_packets("original", group_ids, ports)

    def count_down_machines():
        statuses = cluster.get_status()["machines"]
        return sum(not any(node["is_live"] for node in status["nodes"]) for status in statuses)

    wait_until(lambda: count_down_machines() == 2, description="2 machines that count as down")
    cluster.kill_machines([killed_machine])
    result = try_command(cluster, "ingest", "--batch=first", "--commit")
    assert result.returncode == 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


def test_commit_with_partitioned_repair_target(directory, exit_stack):
    """Regression test for H97. The only repair target that the maintenance leader can call reaches
    no source.

    Of 7 machines, one is killed after a part has finished, and one cannot call the nodes of the
    others. The maintenance leader cannot call the nodes of 2 healthy machines. It misses only 3
    machines, so it stays the leader, and the commit fails although 4 machines are healthy. The
    control also breaks the leader's links to the other nodes, after which a voter replaces it.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "first", sample_count=40)
    options = ["--part=1/1", "--threads=2", "--samples-per-tile=1"]
    cluster.ingest_batch("first", path, *options, wait=True)
    leader = faults.find_maintenance_leader()
    killed_machine, target_machine, *healthy_machines = faults.get_other_machines([leader])
    ports = faults.get_ports(healthy_machines if IS_CONTROL else healthy_machines[:2], "node")
    faults.packet_filter.drop_packets("original", faults.get_group_ids([leader]), ports)
    ports = faults.get_ports(faults.get_other_machines([target_machine]), "node")
    faults.packet_filter.drop_packets("original", faults.get_group_ids([target_machine]), ports)
    cluster.kill_machines([killed_machine])
    result = try_command(cluster, "ingest", "--batch=first", "--commit")
    assert result.returncode == 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


def test_commit_with_partly_partitioned_leader(directory, exit_stack):
    """Regression test for H88. A maintenance leader with 2 broken links blocks a commit beside 2
    other faults.

    Of 7 machines, one is killed after a part has finished, and one has a full disk. The maintenance
    leader cannot call the nodes of 2 healthy machines. It misses only 3 machines, so it stays the
    leader, but it has no repair target, and the commit fails although 4 machines are healthy. The
    control also breaks the leader's links to the other nodes, after which a voter replaces it.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "first", sample_count=40)
    options = ["--part=1/1", "--threads=2", "--samples-per-tile=1"]
    cluster.ingest_batch("first", path, *options, wait=True)
    leader = faults.find_maintenance_leader()
    killed_machine, full_machine, *healthy_machines = faults.get_other_machines([leader])
    ports = faults.get_ports(healthy_machines if IS_CONTROL else healthy_machines[:2], "node")
    faults.packet_filter.drop_packets("original", faults.get_group_ids([leader]), ports)
    faults.shims[full_machine].control.full_disk.value = 1
    cluster.kill_machines([killed_machine])
    result = try_command(cluster, "ingest", "--batch=first", "--commit")
    assert result.returncode == 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


def test_commit_with_unreachable_node(directory, exit_stack):
    """Regression test for H86. One machine that accepts no connection blocks `ingest --commit`.

    After a part has finished, one of 7 machines stops accepting connections, and its heartbeats
    still arrive. The commit awaits the repair of its chunks. The maintenance leader never asks that
    node again, because its inventory version is unchanged, so it starts no repair and the commit
    fails. The control partitions the machine in both directions.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "first")
    cluster.ingest_batch("first", path, "--part=1/1", "--threads=2", wait=True)
    holders = set(map(get_chunk_machine, list_chunk_files(cluster, "*-primary-*")))
    victim = min(holders - {find_etcd_leader(cluster), faults.find_maintenance_leader()})
    apply_partition = (
        partitions.isolate_from_all if IS_CONTROL else partitions.refuse_incoming_connections
    )
    apply_partition(faults, [victim], faults.get_other_machines([victim]))
    # `status` and `wait` would make the leader ask every node, so neither may run here.
    result = try_command(cluster, "ingest", "--batch=first", "--commit")
    assert result.returncode == 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


def test_commit_with_one_way_partition(directory):
    """Regression test for H20. No commit succeeds while one machine with its chunks cannot open
    connections.

    docs/reference/guarantees.md, "Down covers every fault of one machine: killed, paused,
    partitioned in one or both directions [...] Ingest and withdrawal continue too". After a part is
    finished, the connections that one machine opens are dropped, while those to it work. It is no
    voter. The commit counts its node as down, because its heartbeats stop, and waits for a repair.
    The maintenance leader still reads its inventory, counts it as live, and repairs nothing. The
    control cuts both directions.
    """
    batch = RandomBatch(SiteList(100), "week1", 100, seed=1)
    with start_faulty_cluster(directory, 10) as faults:
        cluster, victims = faults.cluster, faults.machines[-1:]
        path = batch.write_vcf(directory / "in.vcf")
        cluster.ingest_batch(batch.name, path, "--threads=2", "--samples-per-tile=4", "--part=1/1")
        cut_links = partitions.isolate_from_all if IS_CONTROL else partitions.cut_connections
        cut_links(faults, victims, faults.get_other_machines(victims))
        # Longer than node_timeout_seconds.
        time.sleep(10)
        start_time = time.monotonic()
        result = cluster.run_command("ingest", "--batch", batch.name, "--commit", check=False)
        seconds = time.monotonic() - start_time
        status = cluster.run_command("status", check=False)
        print(status.stdout, status.stderr)
    description = (
        f"with {victims[0]} partitioned, the commit exited with {result.returncode} after "
        f"{seconds:.0f} s: {result.stderr.strip()}"
    )
    assert result.returncode == 0, description


FAILED_TRANSFER_PATTERN = (
    r"stripe_index=(\d+): transfer failed: slot_index=(\d+) is_secondary=false target_node_id=(\d+)"
)


def test_repair_avoids_partitioned_target(directory):
    """Regression test for H22. Repair keeps choosing a target that cannot reach the other nodes, so
    a commit fails.

    docs/reference/guarantees.md, With 3 machines down, "Ingest and withdrawal continue too". After
    a part is finished, one machine is killed, and another loses its outgoing connections to node
    ports. The commit waits for the killed machine's chunks. Their repair goes to the second machine
    again after each failure, although healthy machines are free. The control kills both machines.
    """
    batch = RandomBatch(SiteList(100), "week1", 1600, seed=1)
    with start_faulty_cluster(directory, 10) as faults:
        cluster = faults.cluster
        path = batch.write_vcf(directory / "in.vcf")
        options = ["--threads=2", "--samples-per-tile=4", "--part=1/1"]
        cluster.ingest_batch(batch.name, path, *options, wait=True)
        killed, partitioned = faults.get_other_machines([faults.find_maintenance_leader()])[:2]
        if IS_CONTROL:
            faults.kill_machines([partitioned])
        else:
            ports = faults.get_ports(faults.get_other_machines([partitioned]), "node")
            faults.packet_filter.drop_packets(
                "original", faults.get_group_ids([partitioned]), ports
            )
        faults.kill_machines([killed])
        start_time = time.monotonic()
        result = cluster.run_command("ingest", "--batch", batch.name, "--commit", check=False)
        seconds = time.monotonic() - start_time
        logs = "".join(x.read_text(errors="replace") for x in cluster.directory.glob("logs/*.log"))
        failures = collections.Counter(re.findall(FAILED_TRANSFER_PATTERN, logs))
        print(f"failed repairs by stripe, slot and target node: {failures.most_common()}")
    assert result.returncode == 0, (
        f"with {killed} killed and {partitioned} faulty, the commit exited with "
        f"{result.returncode} after {seconds:.0f} s: {result.stderr.strip()}"
    )


def test_commit_outlasts_long_repair(directory, exit_stack):
    """Regression test for H65. `ingest --commit` succeeds with one machine down, also if its repair
    takes minutes.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "a", 40, site_count=15000)
    cluster.ingest_batch("a", path, "--part=1/1", "--samples-per-tile=4", "--threads=2", wait=True)
    # Scales the disks down with the data.
    cluster.node_options.update(disk_bytes_per_second=1500, disk_request_size_bytes=16384)
    cluster.stop_cluster()
    cluster.start_cluster()
    if not IS_CONTROL:
        faults.kill_machines(faults.machines[:1])
    start_time = time.monotonic()
    result = try_command(cluster, "ingest", "--batch=a", "--commit")
    has_outlasted_timeout = time.monotonic() - start_time > 120
    assert IS_CONTROL or result.returncode or has_outlasted_timeout, "the repair was too short"
    assert result.returncode == 0, f"the commit has exit_code={result.returncode}"
