"""Ingests succeed beside unreachable machines and slow disks."""

import contextlib
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import partitions
import pytest
from disk_faults import DiskFaults, start_disk_fault_cluster
from fault_clusters import start_faulty_cluster

from harness import Cluster, run_program, wait_until
from harness.batch_inputs import generate_batch, write_batch
from harness.chunk_files import get_chunk_machine, list_chunk_files
from harness.command_results import get_last_line, run_query, summarize_status, try_command
from harness.deployment import read_server_config
from harness.errors import TriggerError
from harness.modes import IS_CONTROL
from harness.random_batches import RandomBatch, SiteList
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


MACHINE_EXCLUSION_SECONDS = 60


def test_ingest_beside_drain_and_unreachable_machine(directory, exit_stack):
    """Regression test for H87. A drain and one unreachable machine fail an ingest that has enough
    healthy machines.

    The client cannot reach one of 8 machines, which has 2 empty nodes. A stripe is written
    elsewhere, and one of its machines is drained before it is recorded. The new placement chooses
    the unreachable machine's other node, and the ingest ends at that first error. The ingest is
    paused for the 60 s in which it avoids that machine. The control omits the drain.
    """
    options = {"ingest_timeout_seconds": 600}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 8, nodes_per_machine=2, coordinator_options=options)
    )
    cluster, unreachable_machine = faults.cluster, faults.machines[-1]
    # This leaves the machine empty, so each placement prefers its nodes.
    cluster.run_command("admin", "drain", unreachable_machine)
    path = write_batch(directory, "first", sample_count=100)
    cluster.ingest_batch("first", path, "--threads=2", "--samples-per-tile=2", wait=True)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("admin", "drain", "--cancel", unreachable_machine)
    ports = faults.get_ports([unreachable_machine])
    faults.packet_filter.drop_packets("original", [partitions.CLIENT_MARK], ports)

    earlier_paths = set(list_chunk_files(cluster))
    hit_path = faults.arm_failpoint("ingest.stripe_written", "pause")
    arguments = ["ingest", "--batch=second", "--threads=2", write_batch(directory, "second")]
    ingest = cluster.start_command(*arguments, stderr=subprocess.PIPE, text=True)
    exit_stack.callback(ingest.kill)
    wait_until(hit_path.exists, description="the written stripe")
    if not IS_CONTROL:
        holder = get_chunk_machine(min(set(list_chunk_files(cluster)) - earlier_paths))
        # During the pause, the command exits with 1 once the machine is marked as drained.
        result = cluster.run_command("admin", "drain", holder, check=False)
        assert "is marked as drained" in result.stderr, result.stderr
    time.sleep(MACHINE_EXCLUSION_SECONDS)
    ingest.send_signal(signal.SIGCONT)
    stderr = ingest.communicate(timeout=300)[1]
    assert "placing stripe_index=0 again" in stderr, stderr
    assert ingest.returncode == 0, f"exit_code={ingest.returncode} {get_last_line(stderr)}"


PART_COUNT = 16


@pytest.mark.parametrize("variant", ["default", "freezes"], indirect=True)
def test_ingest_after_disk_replacements(directory, variant):
    """Regression test for H96. After disk replacements, one node that accepts no connection fails
    ingests.

    The disks of 6 of 7 machines have been replaced over time, each followed by `wait`. One such
    node then accepts no connection, while its heartbeats arrive. Each attempt of a
    BeginIngestRequest waits 4 s for it between its snapshot and its compare-and-swap, so most of 16
    parts that start together time out. In the variant "freezes" one ordinary ingest runs beside a
    `freeze create` each second. In the control no disk is replaced.
    """

    def ingest_part(number):
        path = write_small_vcf(directory / f"part{number}.vcf", ["C"], contig=f"chr{number}")
        options = [f"--part={number}/{PART_COUNT}"] if is_in_parts else []
        return try_command(cluster, "ingest", "--batch=second", "--threads=1", *options, path)

    is_in_parts = "freezes" not in variant
    with contextlib.ExitStack() as exit_stack:
        faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
        cluster = faults.cluster
        path = write_small_vcf(directory / "first.vcf", [f"S{index}" for index in range(20)])
        cluster.ingest_batch("first", path, "--samples-per-tile=1", "--threads=2", wait=True)
        for machines in [] if IS_CONTROL else [faults.machines[1:4], faults.machines[4:]]:
            faults.wipe_machines(machines)
            cluster.start_cluster()
            cluster.wait_for_chunks()
        leader = faults.find_maintenance_leader()
        victim = next(name for name in faults.machines[1:] if name != leader)
        # Group 0 is that of the clients.
        group_ids = {0, *faults.get_group_ids(faults.machines)}
        faults.packet_filter.drop_packets("original", group_ids, faults.get_ports([victim], "node"))
        pool = exit_stack.enter_context(ThreadPoolExecutor(PART_COUNT + 8))
        numbers = range(1, PART_COUNT + 1) if is_in_parts else [1]
        ingests = [pool.submit(ingest_part, number) for number in numbers]
        while not is_in_parts and not ingests[0].done():
            pool.submit(cluster.run_command, "freeze", "create", f"at{time.time_ns()}")
            time.sleep(1)
        results = [ingest.result() for ingest in ingests]
    errors = [get_last_line(result.stderr) for result in results if result.returncode != 0]
    assert not errors, f"{len(errors)} of {len(results)} ingests failed: {errors[0]}"


MACHINE_COUNT = 7
NODES_PER_MACHINE = 12
PARTITIONED_MACHINE_COUNT = 1


def test_ingest_beside_unreachable_multi_disk_machine(directory):
    """Regression test for H23. An ingest fails when machines with many disks send heartbeats but
    cannot be reached.

    docs/reference/guarantees.md, "Down covers every fault of one machine: killed, paused,
    partitioned in one or both directions [...] Ingest and withdrawal continue too". Each machine
    has 12 nodes. Some machines are down during the first ingest, so their disks are the emptiest.
    They return behind a one-way partition: connections to them are dropped, and their own
    connections work. In the control they return without the partition.
    """
    site_list = SiteList(300)
    first_path = RandomBatch(site_list, "week1", 200, seed=1).write_vcf(directory / "week1.vcf")
    batch = RandomBatch(site_list, "week2", 20, seed=2)
    path = batch.write_vcf(directory / "week2.vcf")
    with start_faulty_cluster(
        directory,
        MACHINE_COUNT,
        nodes_per_machine=NODES_PER_MACHINE,
        node_options={"io_thread_count": 1},
    ) as faults:
        victims = faults.machines[-PARTITIONED_MACHINE_COUNT:]
        faults.kill_machines(victims)
        time.sleep(6)
        faults.cluster.ingest_batch("week1", first_path, "--threads=2", "--samples-per-tile=8")
        if IS_CONTROL:
            pass
        else:
            others = faults.get_other_machines(victims)
            partitions.refuse_incoming_connections(faults, victims, others)
        faults.start_machines(victims)
        # Longer than node_timeout_seconds and an election.
        time.sleep(15)
        start_time = time.monotonic()
        result = faults.cluster.run_command(
            "ingest", "--batch", batch.name, "--threads=2", path, check=False
        )
        seconds = time.monotonic() - start_time
    print(result.stderr)
    description = (
        f"ingest exited with {result.returncode} after {seconds:.0f} s: "
        f"{result.stderr.strip().splitlines()[-1]}"
    )
    assert result.returncode == 0, description


INGEST_TIMEOUT_SECONDS = 400


def test_ingest_beside_three_stalled_disks(directory):
    """Regression test for H4. An ingest fails while the disks of 3 machines do not answer.

    docs/reference/guarantees.md, "Down covers every fault of one machine [...] Ingest and
    withdrawal continue too". The 3 machines are not voters. Their nodes keep reporting themselves
    writable, so every stripe is placed on them, and each such write waits for 120 s. The control
    kills the same machines instead. This takes up to 6 minutes, because that timeout is a constant.
    """
    batch = RandomBatch(SiteList(300), "week1", 20, seed=1)
    with start_faulty_cluster(directory, 10) as faults:
        victims = faults.machines[-3:]
        if IS_CONTROL:
            faults.kill_machines(victims)
        else:
            for machine in victims:
                faults.shims[machine].control.disk_delay_milliseconds.value = 3_600_000
        command = ["ingest", "--batch", batch.name, batch.write_vcf(directory / "in.vcf")]
        command += ["--threads=2", "--samples-per-tile=1", "--write-window=8"]
        start_time = time.monotonic()
        try:
            result = faults.cluster.run_command(
                *command, check=False, timeout=INGEST_TIMEOUT_SECONDS
            )
        except subprocess.TimeoutExpired as error:
            pytest.fail(f"an ingest of 900 sites had not ended after {error.timeout:.0f} s")
        seconds = time.monotonic() - start_time
    description = (
        f"ingest exited with {result.returncode} after {seconds:.0f} s: "
        f"{result.stderr.strip().splitlines()[-1]}"
    )
    assert result.returncode == 0, description


WRITE_DELAY_MILLISECONDS = 2500
SHIM_SOURCE = """
    #include <arpa/inet.h>
    #include <errno.h>
    #include <sys/syscall.h>
    #include <unistd.h>

    int connect(int descriptor, const struct sockaddr* address, socklen_t size) {
      if (address->sa_family != AF_INET || ntohs(((struct sockaddr_in*)address)->sin_port) != PORT)
        return syscall(SYS_connect, descriptor, address, size);
      errno = EHOSTUNREACH;
      return -1;
    }
"""


def test_ingest_beside_slow_audit_log(directory):
    """Regression test for H93. An ingest succeeds with up to 3 faulty machines.

    The client cannot connect to one node, and the maintenance leader's coordinator takes 2.5 s for
    a write. Each placement waits for the leader's audit line, so one that excludes that node times
    out, and the stripe is placed on it again. In the control, the leader's disk is fast.
    """
    with (
        start_disk_fault_cluster(directory, 7) as (cluster, faults),
    ):
        path = generate_batch(directory / "batch.bcf", 64, 500)
        machines = {
            read_server_config(cluster, machine, "coordinator")["listen_address"]: machine
            for machine in cluster.get_machine_names()
        }
        leader = machines.pop(wait_until(lambda: cluster.get_status().get("leader_address")))
        address = read_server_config(cluster, min(machines.values()), "node-0")["listen_address"]
        library_path = directory / "connect_shim.so"
        options = ["-shared", "-fPIC", f"-DPORT={address.rpartition(':')[2]}", "-o", library_path]
        run_program("cc", *options, "-xc", "-", input=SHIM_SOURCE)
        cluster.environment["LD_PRELOAD"] = str(library_path)
        if not IS_CONTROL:
            faults.set_actions(leader, write=-WRITE_DELAY_MILLISECONDS, server="coordinator")
        options = ["--batch=a", "--threads=2", "--samples-per-tile=16"]
        result = run_query(cluster, "ingest", *options, path, timeout=400)
    retry_count = result.stderr.count(" again: ")
    if result.exit_code == 0 and retry_count == 0:
        raise TriggerError("no stripe was placed on the unreachable node")
    description = (
        f"exit_code={result.exit_code} {retry_count=} after {result.seconds:.0f} s: "
        + result.stderr.splitlines()[-1]
    )
    assert result.exit_code == 0, description


BATCH_COUNT = 60
READ_DELAY_MILLISECONDS = 400


def write_growth_batch(directory, index):
    path = directory / f"batch-{index}.vcf"
    path.write_text(
        "##fileformat=VCFv4.2\n##contig=<ID=chr1,length=1000>\n"
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
        f"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tsample-{index}\n"
        "chr1\t10\t.\tA\tC\t.\t.\t.\tGT\t0/1\n"
    )
    return path


def test_ingest_beside_slow_disk_after_growth(directory):
    """Regression test for L27. An ingest succeeds with one slow disk, also after the cluster has
    grown.

    A cluster of 7 machines with 60 small batches grows to 14, and the first 7 are drained. One disk
    then takes 0.4 s per read. The control has the same batches, machines, drains and slow disk, but
    all 14 machines from the start.
    """
    faults = DiskFaults(directory / "faults", 14)
    machine_count = 14 if IS_CONTROL else 7
    cluster = Cluster(directory / "cluster", machine_count, environment=faults.environment)
    with cluster:
        for index in range(BATCH_COUNT):
            cluster.ingest_batch(f"batch-{index}", write_growth_batch(directory, index))
        cluster.machine_count = 14
        cluster.start_cluster()
        machines = cluster.get_machine_names()
        for machine in machines[:7]:
            cluster.run_command("admin", "drain", machine)
        print(summarize_status(cluster))
        faults.set_actions(machines[-1], read=-READ_DELAY_MILLISECONDS)
        start_time = time.monotonic()
        result = cluster.run_command(
            "ingest", "--batch=new", write_growth_batch(directory, "new"), check=False, timeout=300
        )
        seconds = time.monotonic() - start_time
        read_count = faults.get_hit_count()
        faults.clear_actions()
    assert result.returncode == 0, (
        f"ingest exit_code={result.returncode} after {seconds:.1f} s and {read_count} reads of "
        f"the slow disk: {result.stderr.strip()[-250:]}"
    )
