"""Scans succeed beside servers that are overloaded, or whose disks hang."""

import collections
import ctypes
import os
import re
import signal
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from disk_faults import BLOCK, start_disk_fault_cluster
from fault_clusters import start_faulty_cluster, start_shim_cluster
from network import enter_private_network

import fidelis
from harness import Cluster, get_program_path, run_program, wait_until
from harness.batch_inputs import generate_batch, ingest_small_batch
from harness.chunk_files import list_chunks
from harness.command_results import get_error, log_message, run_query, run_timed_command
from harness.errors import TriggerError
from harness.modes import IS_CONTROL
from harness.random_batches import RandomBatch, SiteList
from harness.small_vcf import write_small_vcf
from harness.users import add_user
from harness.vcf_text import format_header, format_record, write_lines

pytestmark = pytest.mark.timeout(900)


CLIENT_COUNT = 35
SCANS_PER_CLIENT = 2
INGEST_COUNT = 14


def run_scans(client, delay_seconds):
    """Returns the errors."""
    time.sleep(delay_seconds)
    errors = []
    for _ in range(SCANS_PER_CLIENT):
        try:
            client.read(batches=["first"])
        except fidelis.FidelisError as error:
            errors.append(str(error))
    return errors


def run_ingest(cluster, directory, index):
    """Returns the errors."""
    time.sleep(index)
    path = write_small_vcf(directory / f"later-{index}.vcf", [f"later_{index}"])
    result = cluster.run_command("ingest", "--batch", path.stem, path, check=False)
    return [get_error(result)] if result.returncode else []


def test_stalled_voter_disk_fails_no_request(directory, exit_stack):
    """Regression test for H1. Scans and ingests fail while the disk of one voter does not complete
    requests.

    "Down covers every fault of one machine." The fault shim delays each disk request of one of 7
    machines by 10 minutes. Its coordinator's handlers block in the audit log, while its network
    thread keeps sending keepalives. A request to that coordinator is not sent to another one before
    its timeout of 30 s. The control kills that machine instead.
    """
    cluster = exit_stack.enter_context(start_shim_cluster(directory))
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    # Each client selects one of the 7 coordinators at random.
    clients = [fidelis.connect(cluster.config_path) for _ in range(CLIENT_COUNT)]
    assert not any(run_scans(client, 0) for client in clients)

    machine = cluster.get_machine_names()[0]
    # Its node is killed in both runs, so that only the coordinator can delay a command.
    for process_id in cluster.get_process_ids(machine, "node-*"):
        os.kill(process_id, signal.SIGKILL)
    if IS_CONTROL:
        cluster.kill_machines([machine])
    else:
        cluster.shims[machine].control.disk_delay_milliseconds.value = 600_000
    time.sleep(7)

    with ThreadPoolExecutor(CLIENT_COUNT + INGEST_COUNT) as pool:
        scans = [pool.submit(run_scans, item, 0.3 * index) for index, item in enumerate(clients)]
        ingests = [pool.submit(run_ingest, cluster, directory, i) for i in range(INGEST_COUNT)]
        # A scan that is queued behind the blocked handlers has no timeout.
        pending_count = len(wait([*scans, *ingests], timeout=110).not_done)
        cluster.kill_machines([machine])
    scan_errors = [error for future in scans for error in future.result()]
    ingest_errors = [error for future in ingests for error in future.result()]
    description = (
        f"with one faulty machine, {len(scan_errors)} of {CLIENT_COUNT * SCANS_PER_CLIENT} scans "
        f"(of client_count={sum(bool(future.result()) for future in scans)}) and "
        f"{len(ingest_errors)} of {INGEST_COUNT} ingests failed, and pending_count={pending_count} "
        f"did not end {''.join(scan_errors[:1])}"
    )
    assert not scan_errors and not ingest_errors and not pending_count, description


DISK_BYTES_PER_SECOND = 12 << 10
LAYOUT = "position"


def test_saturated_disks_fail_no_scan(directory):
    """Regression test for H29. Scans fail with "timed out" when healthy disks have over 4 minutes
    of queued reads.

    docs/reference/guarantees.md: "Overload may cost time, but fails no scan."
    docs/internals/format/wire.md: "A queued scan is delayed and does not fail [...] chunk reads
    wait in the disk scheduler." No machine is down. The disks are scaled down with
    `disk_bytes_per_second`, and one scan runs per contig. A read that waits for 120 s counts as a
    failure of its node. The control runs only one of the scans. This takes about 5 minutes, because
    the timeout is a constant.
    """
    timeout_seconds = 330
    path = directory / "in.bcf"
    options = ["--samples=500", "--sites=40000", "--genes=22", "--threads=2", "-Ou"]
    run_program(get_program_path("fidelis-generate"), *options, "-o", path)
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week1", path, "--threads=2", "--samples-per-tile=64", wait=True)
        path.unlink()
        sites = cluster.run_command("view", "-GH", "--no-info").stdout.splitlines()
        contigs = sorted({line.partition("\t")[0] for line in sites})
        cluster.stop_cluster()
        cluster.node_options = {
            "disk_bytes_per_second": DISK_BYTES_PER_SECOND,
            "disk_request_cost_bytes": 0,
        }
        cluster.start_cluster()

        def run_scan(contig):
            command = ["view", "-r", contig, "-Ou", "--threads=1", "--layout", LAYOUT]
            try:
                result = cluster.run_command(
                    *command, check=False, stdout=subprocess.DEVNULL, timeout=timeout_seconds
                )
            except subprocess.TimeoutExpired:
                return "still running"
            print(result.stderr, end="")
            if result.returncode == 0:
                return "finished"
            return "failed: " + re.sub(
                r".*(no readable source).*: ", r"\1: ", result.stderr.strip()
            )

        contigs = contigs[:1] if IS_CONTROL else contigs
        with ThreadPoolExecutor(len(contigs)) as pool:
            outcomes = collections.Counter(pool.map(run_scan, contigs))
    has_failure = any(outcome.startswith("failed") for outcome in outcomes)
    assert not has_failure, f"outcomes of the scans: {dict(outcomes)}"


STALLED_MACHINE_COUNT = 3


def test_parity_decode_beside_three_stalled_disks(directory):
    """Regression test for H2. A scan hangs while the disks of 3 machines of one stripe do not
    answer.

    docs/internals/failover.md: for "a live node that is slow", the cost model "replaces or races
    its reads". docs/reference/guarantees.md lists slow disks under P5. The 3 machines are not
    voters, and the batch has only its first layout. The parity decode has the k chunks that it
    needs, but keeps waiting for a further one from the stalled disks. The control kills the same 3
    machines instead.
    """
    timeout_seconds = 90
    batch = RandomBatch(SiteList(2000), "week1", 160, seed=1)
    with start_faulty_cluster(directory, 10) as faults:
        cluster, victims = faults.cluster, faults.machines[-STALLED_MACHINE_COUNT:]
        cluster.run_command("admin", "pause-maintenance")
        path = batch.write_vcf(directory / "in.vcf")
        options = ["--threads=2", "--samples-per-tile=4"]
        cluster.ingest_batch(batch.name, path, *options, wait=False)
        if IS_CONTROL:
            faults.kill_machines(victims)
        else:
            for machine in victims:
                faults.shims[machine].control.disk_delay_milliseconds.value = 3_600_000
        cluster.run_command("admin", "resume-maintenance")
        start_time = time.monotonic()
        try:
            result = cluster.run_command(
                "view", "-H", "--threads=2", check=False, timeout=timeout_seconds
            )
        except subprocess.TimeoutExpired as error:
            row_count = (error.stdout or b"").count(b"\n")
            pytest.fail(
                f"view wrote {row_count} rows and had not ended after {error.timeout:.0f} s"
            )
        seconds = time.monotonic() - start_time
    is_correct = result.returncode == 0 and path.read_text().endswith(result.stdout)
    is_correct &= result.stdout.count("\n") == len(batch.site_indexes)
    assert is_correct, (
        f"exit_code={result.returncode} is_correct={is_correct} after {seconds:.0f} s: "
        f"{result.stderr.strip()}"
    )


SCAN_COUNT = 60


def test_hung_coordinator_disk_fails_no_scan(directory):
    """Regression test for H1. Scans succeed with any fault of up to 3 machines.

    The disk of one coordinator stops completing writes, and its process keeps sending keepalives.
    Each scan that picks this coordinator waits for the audit line and never tries another one.
    """
    query = ("view", "--threads", 1, "-s", "S0000003")
    with (
        start_disk_fault_cluster(directory, 7) as (cluster, faults),
    ):
        cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 50, 1000), wait=True)
        expected = run_query(cluster, *query)
        assert expected.exit_code == 0, expected
        if not IS_CONTROL:
            faults.set_actions("machine-02", read=BLOCK, write=BLOCK, server="coordinator")
        with ThreadPoolExecutor(16) as pool:
            results = list(pool.map(lambda _: run_query(cluster, *query), range(SCAN_COUNT)))
        if not IS_CONTROL and faults.get_hit_count() == 0:
            raise TriggerError("no scan reached the faulty coordinator")
    failures = [
        result for result in results if (result.exit_code, result.digest) != (0, expected.digest)
    ]
    for result in failures:
        print(result)
    assert not failures, (
        f"{len(failures)} of {SCAN_COUNT} scans failed, with 6 or more healthy machines of 7"
    )


def choose_victims(chunks) -> list[str]:
    for secondary in sorted(chunks, key=lambda chunk: -chunk.path.stat().st_size):
        machines = {
            chunk.slot_index: chunk.machine
            for chunk in chunks
            if chunk.stripe == secondary.stripe and not chunk.is_secondary
        }
        if secondary.is_secondary and secondary.machine in machines.values():
            victims = [machines[secondary.slot_index], secondary.machine]
            return [
                *victims,
                next(
                    machines[index] for index in sorted(machines) if machines[index] not in victims
                ),
            ]
    raise TriggerError("no position-major chunk shares a machine with a primary of its stripe")


def test_parity_read_beside_hung_disks(directory):
    """Regression test for H2. Scans succeed with any fault of up to 3 machines, and fail over in
    seconds.

    The disks of 3 nodes stop completing reads, and the nodes keep answering. One has a tile's
    sample-major chunk, one its position-major chunk and another primary of the stripe, and the
    third a further primary. The k other primaries suffice for a parity decode.
    """
    query = ("view", "--threads", 2)
    timeout_seconds = 60
    with (
        start_disk_fault_cluster(directory, 12, node_options={"cache_size_bytes": 0}) as (
            cluster,
            faults,
        ),
    ):
        cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 400, 5000), wait=True)
        expected = run_query(cluster, *query)
        assert expected.exit_code == 0, expected
        victims = choose_victims([chunk for chunk in list_chunks(cluster) if not chunk.is_sparse])
        if IS_CONTROL:
            cluster.kill_machines(victims)
        else:
            for machine in victims:
                faults.set_actions(machine, read=BLOCK, write=BLOCK)
        result = run_query(cluster, *query, timeout=timeout_seconds)
    fault = "killed" if IS_CONTROL else "with hung disks"
    assert (result.exit_code, result.digest) == (0, expected.digest), (
        f"{victims} {fault}: exit_code={result.exit_code} seconds={result.seconds:.1f} "
        f"healthy_seconds={expected.seconds:.1f} {result.stderr[:200]}"
    )


MACHINE = "machine-08"
NODES_PER_MACHINE = 8
NODE_OPTIONS = {"cache_size_bytes": 0, "io_thread_count": 1}


def test_scan_beside_hung_machine_with_many_disks(directory):
    """Regression test for H3. Scans succeed with any fault of up to 3 machines, and fail over in
    seconds.

    All 8 disks of one machine stop completing reads, as after a fault of their controller, and its
    nodes keep answering. Each of its chunks has a counterpart on a healthy machine. The control
    kills the machine instead.
    """
    query = ("view", "--threads", 3, "-Ou")
    timeout_seconds = 60
    with (
        start_disk_fault_cluster(directory, 9, NODES_PER_MACHINE, node_options=NODE_OPTIONS) as (
            cluster,
            faults,
        ),
    ):
        cluster.ingest_batch(
            "batch",
            generate_batch(directory / "batch.bcf", 1500, 20000),
            "--threads",
            3,
            "--samples-per-tile",
            64,
            "--extent-size",
            "8K",
            wait=True,
        )
        expected = run_query(cluster, *query)
        assert expected.exit_code == 0, expected
        if IS_CONTROL:
            cluster.kill_machines([MACHINE])
        else:
            for index in range(NODES_PER_MACHINE):
                faults.set_actions(MACHINE, read=BLOCK, server=f"node-{index}")
        result = run_query(cluster, *query, timeout=timeout_seconds)
        if not IS_CONTROL and faults.get_hit_count() == 0:
            raise TriggerError("no read reached the hung disks")
    assert (result.exit_code, result.digest) == (0, expected.digest), (
        f"1 faulty machine of 9: exit_code={result.exit_code} seconds={result.seconds:.1f} "
        f"healthy_seconds={expected.seconds:.1f} {result.stderr[:200]}"
    )


WRITE_DELAY_MILLISECONDS = 4000 if IS_CONTROL else 6000


def test_slow_coordinator_disks_stop_no_scan(directory):
    """Regression test for H1. Slow disks delay a scan, but do not stop it.

    Every write of every coordinator takes 6 s, as on saturated shared storage. In the control it
    takes 4 s, which is below the coordinators' disk timeout.
    """
    with (
        start_disk_fault_cluster(directory, 7) as (cluster, faults),
    ):
        cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 100, 300), wait=True)
        for machine in cluster.get_machine_names():
            faults.set_actions(machine, write=-WRITE_DELAY_MILLISECONDS, server="coordinator")
        result = run_query(cluster, "view", "--threads=2", timeout=70)
    assert result.exit_code == 0, (
        f"view exit_code={result.exit_code} after {result.seconds:.1f} s: {result.stderr[:200]}"
    )


@pytest.mark.own_process
@pytest.mark.parametrize("variant", ["default", "servers=coordinator"], indirect=True)
def test_overloaded_servers_fail_no_scan(directory, start_cluster, variant):
    """Regression test for H30 and H40. Scans fail when many users overload nodes that are short of
    CPU.

    docs/reference/guarantees.md: "Overload may cost time, but fails no scan." The nodes' CPU is
    scaled down: 10 nodes share one CPU with 150 other processes. Coordinators and clients use the
    other CPUs. 80 users each run one `view`, `count` or `calls`. The nodes' keepalives then miss
    the clients' inactivity timeout of 4 s, which counts as a failure and not as overload. The
    control gives the nodes the same CPU, and runs 24 of the queries, 3 at a time. In the variant
    "servers=coordinator", the coordinators share that CPU instead. The busy loops end after 170
    seconds, and every query must then finish.
    """
    timeout_seconds = 170
    cluster = start_cluster(machine_count=10)
    node_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    for index in range(2):
        options = ["--samples=1000", "--sites=8000", "--genes=8", f"--batch-index={index}", "-l1"]
        run_program(get_program_path("fidelis-generate"), *options, "-o", directory / "a.bcf")
        cluster.ingest_batch(f"batch-{index}", directory / "a.bcf", wait=True)
    user_count = 80
    users = [add_user(cluster, f"user{index}", "reader") for index in range(user_count)]
    # No sparse chunk or counts chunk stores this mask, so the nodes decode the tiles.
    queries = [[command, "-r", "chr17", "--min-dp=11"] for command in ("view", "count", "calls")]
    expected = [cluster.run_command(*query).stdout for query in queries]
    os.sched_setaffinity(0, other_cpus)
    for machine in cluster.get_machine_names():
        for pattern, cpus in (
            ("*", other_cpus),
            ("coordinator" if "servers=coordinator" in variant else "node-*", [node_cpu]),
        ):
            for process_id in cluster.get_process_ids(machine, pattern):
                run_program("taskset", "-apc", ",".join(map(str, cpus)), process_id, check=False)

    def run_query(index):
        arguments = [*queries[index % 3], "--config", users[index] / "client.toml"]
        try:
            result = run_timed_command(cluster, *arguments, timeout=timeout_seconds + 300)
        except subprocess.TimeoutExpired:
            return "unfinished"
        if result.returncode:
            log_message(f"{arguments[0]} seconds={result.seconds:.0f}: {get_error(result)[:400]}")
            return "failed"
        return "correct" if result.stdout == expected[index % 3] else "wrong"

    # With automatic scheduling groups, each loop needs setsid() to get its own share of the CPU.
    busy_command = ["taskset", "-c", str(node_cpu), "sh", "-c", "while :; do :; done"]
    busy_processes = []
    try:
        for _ in range(150):
            busy_processes.append(subprocess.Popen(busy_command, start_new_session=True))
        with ThreadPoolExecutor(3 if IS_CONTROL else user_count) as pool:
            query_count = 24 if IS_CONTROL else user_count
            futures = [pool.submit(run_query, index) for index in range(query_count)]
            wait(futures, timeout_seconds)
            for process in busy_processes:
                process.kill()
            outcomes = [future.result() for future in futures]
    finally:
        for process in busy_processes:
            process.kill()
    log_message("the queries have ended")
    counts = {outcome: outcomes.count(outcome) for outcome in sorted(set(outcomes))}
    assert set(counts) == {"correct"}, f"outcome_counts={counts}"


CLONE_NEWNS = 0x20000
SAMPLES = [f"S{number}" for number in range(448)]
SITE_COUNT = 200
TIMEOUT = 70


class NameServer:
    """Answers 127.0.0.1 for every name."""

    def __init__(self, address):
        self.ignored_labels = []
        self.unknown_labels = []
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.answer_queries, daemon=True).start()

    def answer_queries(self):
        while True:
            query, peer = self.socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            if any(label in question for label in self.ignored_labels):
                continue
            is_unknown = any(label in question for label in self.unknown_labels)
            answer = b""
            if question.endswith(b"\0\1\0\1") and not is_unknown:
                answer = struct.pack("!HHHIH4B", 0xC00C, 1, 1, 60, 4, 127, 0, 0, 1)
            counts = struct.pack("!5H", 0x8183 if is_unknown else 0x8180, 1, bool(answer), 0, 0)
            self.socket.sendto(query[:2] + counts + question + answer, peer)


@pytest.mark.own_process
def test_slow_name_lookup_blocks_no_scan(directory, exit_stack):
    """Regression test for H10. Scans succeed while up to 3 machines are down, also if the inventory
    has host names.

    The nodes advertise host names. Machines are killed one by one, and the name server stops
    answering for their names, as a forwarding server without an upstream does after a lease ends.
    The other names still resolve at once. In the control the lookup of a dead machine fails at
    once, with NXDOMAIN.

    Needs root, for private namespaces.
    """
    has_private_network = exit_stack.enter_context(enter_private_network())
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    assert has_private_network and ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, (
        "cannot create a namespace"
    )
    run_program("mount", "--make-rprivate", "/")
    (directory / "resolv.conf").write_text("nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
    run_program("mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf")
    servers = [NameServer("127.0.0.53"), NameServer("127.0.0.54")]

    cluster.stop_cluster()
    for machine in cluster.get_machine_names():
        path = cluster.directory / "config" / machine / "node-0.toml"
        pattern = r'(advertise_address = ")127\.0\.0\.1'
        path.write_text(re.sub(pattern, rf"\1{machine}.test", path.read_text()))
    cluster.run_command("cluster", "up", cluster.directory, "--no-wait")

    def has_host_names():
        return cluster.run_command("status", "--json", check=False).stdout.count(".test:") == 7

    wait_until(has_host_names, description="the nodes' host names")
    cells = ["0/1", "0/0"] * (len(SAMPLES) // 2)
    records = (format_record("chr1", position + 1, cells) for position in range(SITE_COUNT))
    path = write_lines(directory / "in.vcf", format_header(["chr1"], SAMPLES), records)
    cluster.ingest_batch("week-1", "--samples-per-tile=32", path, wait=True)
    expected = cluster.run_command("view", "-H").stdout

    for down_count, machine in enumerate(cluster.get_machine_names()[:3], 1):
        cluster.kill_machines([machine])
        for server in servers:
            labels = server.unknown_labels if IS_CONTROL else server.ignored_labels
            labels.append(machine.encode())
        if failure := check_view(cluster, expected):
            pytest.fail(f"with {down_count} of 7 machines down, {failure}")


def check_view(cluster, expected):
    start_time = time.monotonic()
    try:
        result = cluster.run_command("view", "-H", "--threads=2", check=False, timeout=TIMEOUT)
    except subprocess.TimeoutExpired as error:
        row_count = len((error.stdout or b"").splitlines())
        return f"view was unfinished after {TIMEOUT} s, with {row_count} of {SITE_COUNT} rows"
    print(f"exit_code={result.returncode} seconds={time.monotonic() - start_time:.1f}")
    if result.returncode == 0 and result.stdout == expected:
        return None
    return f"view exited with {result.returncode}: {get_error(result)}"
