"""The memory of nodes and coordinators under large requests."""

import contextlib
import os
import re
import resource
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from harness import wait_until
from harness.batch_inputs import make_sample_names
from harness.command_results import get_error, log_message
from harness.errors import require_condition
from harness.modes import IS_CONTROL
from harness.record_store import RecordStore
from harness.rpc import (
    BUSY,
    FRAME_HEADER,
    REQUEST_HEADER,
    REQUEST_KIND,
    UNAVAILABLE,
    WIRE_VERSION,
    call_method,
    encode_fields,
    fetch_final_response,
    fetch_response,
    open_connection,
)
from harness.servers import measure_processes, start_fast_erasure_cluster
from harness.users import add_user
from harness.vcf_text import (
    GENOTYPE_LINE,
    format_header,
    format_record,
    write_depth_vcf,
    write_lines,
    write_vcf_with_header,
)

pytestmark = pytest.mark.timeout(900)


CACHE_SIZE_BYTES = 256 << 20
CASES = [
    ("machine-00", "node-0", "ReadChunksRequest", 2 * 10**9 + CACHE_SIZE_BYTES),
    ("machine-01", "coordinator", "PlanScanRequest", 4 * 10**9),
]


def read_memory_bytes(process_id, key):
    return (
        int(re.search(rf"{key}:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) << 10
    )


def test_oversized_request_is_refused(directory):
    """Regression test for S5. One request of a reader, within the 64 MiB frame limit, exhausts a
    server's memory.

    docs/operations/deployment.md: a node needs "2 GB and the cache", and a coordinator "4 GB of
    RAM". docs/internals/format/wire.md bounds a connection at "128 MiB of open requests".

    The request repeats an empty element, which takes 2 bytes on the wire and over 100 once parsed.
    Each server gets RLIMIT_DATA for its documented memory on top of what it already has, which
    stands in for the machine's size and protects the test host. In the control, the requests have
    10,000 elements.
    """
    request = b"\x0a\x00" * (10_000 if IS_CONTROL else (32 << 20) - 100)
    violations = []
    options = {"cache_size_bytes": CACHE_SIZE_BYTES}
    with start_fast_erasure_cluster(directory / "cluster", node_options=options) as cluster:
        credentials = add_user(cluster, "reader", "reader") / "user"
        for machine, server, method, memory_bytes in CASES:
            (process_id,) = cluster.get_process_ids(machine, server)
            limit_bytes = read_memory_bytes(process_id, "VmData") + memory_bytes
            resource.prlimit(process_id, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
            resource.prlimit(process_id, resource.RLIMIT_CORE, (0, 0))
            with open_connection(cluster, server, credentials, machine) as connection:
                code, response = fetch_response(connection, method, request)
            time.sleep(3)
            outcome = f"a reader's {method} of size_bytes={len(request)}"
            if not cluster.is_process_running(process_id):
                log = (cluster.directory / "logs" / f"{machine}.{server}.log").read_text()
                violations.append(f"{outcome} ended the {server}: {log.splitlines()[-1][-100:]}")
                continue
            peak_bytes = read_memory_bytes(process_id, "VmHWM")
            print(f"{server}: {code=} {response[:70]} {peak_bytes=}")
            if peak_bytes > 0.8 * memory_bytes:
                violations.append(f"{outcome} took {peak_bytes=} of the {server}'s {memory_bytes=}")
            cluster.kill_machines([machine])
    assert not violations


CONTIG = "c" * 200
METHOD = "FindGenesRequest"
REQUEST = encode_fields({1: b"U6"})
MAX_GROWTH_MIB = 1500
QUORUM_ERROR = re.compile(rb"has no quorum|too few coordinators have voted")


def encode_call(call_id):
    name = f"fidelis.proto.{METHOD}".encode()
    sizes = (len(name), REQUEST_HEADER.size, len(REQUEST), 0)
    header = FRAME_HEADER.pack(b"FD", WIRE_VERSION, REQUEST_KIND, 0, *sizes, call_id)
    return header + name + REQUEST + REQUEST_HEADER.pack(600_000, call_id, 0)


def read_peak_mib(cluster):
    (process_id,) = cluster.get_process_ids("machine-00", "coordinator")
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10


def test_unsent_responses_are_bounded(directory):
    """Regression test for M13. The responses that paused clients do not receive take any amount of
    a server's memory.

    Two connections of one reader request 2 MB 700 times each, and receive nothing. The coordinator
    must stay small, and still serve that reader and another one. In the control they request it 10
    times.
    """
    with (
        start_fast_erasure_cluster(directory / "cluster") as cluster,
        contextlib.ExitStack() as exit_stack,
    ):

        def connect_user(user):
            return exit_stack.enter_context(open_connection(cluster, "coordinator", user / "user"))

        header_lines = [f"##contig=<ID={CONTIG}>", GENOTYPE_LINE]
        record = f"{CONTIG} 5 . A C . . . GT 0/1"
        cluster.ingest_batch(
            "a", write_vcf_with_header(directory / "a.vcf", header_lines, ["A"], [record])
        )
        rows = (f"{CONTIG}\t{start}\t{start + 5}\tU6\n" for start in range(0, 100_000, 10))
        cluster.run_command("genes", "import", "-", input="".join(rows))
        paused_user, other_user = (add_user(cluster, name, "reader") for name in ("ada", "bob"))
        connection = connect_user(paused_user)
        _, response = fetch_final_response(connection, METHOD, REQUEST)
        require_condition(len(response) > 2e6, f"size_bytes={len(response)}")
        start_mib = read_peak_mib(cluster)
        for _ in range(2):
            call_ids = range(1, 11 if IS_CONTROL else 701)
            connect_user(paused_user).sendall(b"".join(map(encode_call, call_ids)))
        # A user's calls run in order, so the earlier ones have run when these have.
        for _ in range(3):
            call_method(connection, "ListFreezesRequest")

        violations = []
        other_connection = connect_user(other_user)

        def is_other_user_served():
            code, message = fetch_response(other_connection, METHOD, REQUEST)
            # Late votes cause retryable errors too.
            if code != 0 and (code not in (UNAVAILABLE, BUSY) or not QUORUM_ERROR.search(message)):
                violations.append(f"another user got {code=} {message=}")
            return code == 0

        wait_until(lambda: is_other_user_served() or violations)
        wait_until(lambda: call_method(connection, METHOD, REQUEST) == 0)
        growth_mib = read_peak_mib(cluster) - start_mib
        print(f"{growth_mib=}")
        if growth_mib > MAX_GROWTH_MIB:
            violations.append(f"unsent responses took {growth_mib} MiB of a coordinator")
        assert not violations


def read_peak_bytes(process_id):
    return 1024 * int(
        re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]
    )


def test_count_groups_fit_node_memory(directory, cluster):
    """Regression test for M1. One `count --groups` with 1,024 groups takes a storage node far
    beyond its memory budget.

    docs/operations/deployment.md: a node needs "2 GB and the cache". The store has 64 samples and
    100,000 sites, so the cache holds under 10 MB. The client sizes its tasks by its own
    `--memory-limit`, here the default of a host with 128 GB, and a node does not bound the memory
    of their tallies. The control has 2 groups. The test needs about 10 GB of memory.
    """
    store = RecordStore(cluster, directory)
    names = make_sample_names("S", 64)
    records = (
        f"chr1 {position} . A G . PASS . GT 0/1" + " 0/0" * 63 for position in range(1, 100001)
    )
    store.ingest_records("cohort", names, records, "--extent-size=1M")
    store.cluster.wait_for_chunks()
    path = store.directory / "groups.tsv"
    group_count = 2 if IS_CONTROL else 1024
    path.write_text("".join(f"{names[index % 64]}\tG{index}\n" for index in range(group_count)))
    store.cluster.run_command("count", "--groups", path, "--max-af", 0, "--memory-limit=32G")
    peak_bytes = max(
        read_peak_bytes(process_id)
        for machine in store.cluster.get_machine_names()
        for process_id in store.cluster.get_process_ids(machine, "node*")
    )
    print(f"peak_bytes={peak_bytes}")
    assert peak_bytes <= 2.1e9, f"a node has a peak RSS of {peak_bytes / 1e9:.1f} GB"


SITE_COUNT = 1_000_000
INFO_LINES = [
    '##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">',
    '##INFO=<ID=CSQ,Number=.,Type=String,Description="Consequences">',
]
NODE_BUDGET_BYTES = 2_000_000_000 + (256 << 20)
COMMIT_LIMIT_MEBIBYTES = 256


def read_status_bytes(process_id, key):
    text = Path(f"/proc/{process_id}/status").read_text()
    return int(re.search(rf"{key}:\s*(\d+)", text)[1]) << 10


def write_annotated_input(path):
    transcripts = [f"C|intron_variant|ENST{number:09}" for number in range(12)]
    annotation = transcripts[0] if IS_CONTROL else ",".join(8 * text for text in transcripts)
    with path.open("wb") as file:
        compressor = subprocess.Popen(["bgzip", "-l1", "-@2"], stdin=subprocess.PIPE, stdout=file)
    compressor.stdin.write(format_header(["chr1"], ["A1", "A2"], INFO_LINES).encode())
    suffix = f"\t.\tA\tC\t.\t.\tAC=1;CSQ={annotation}\tGT\t0/1\t0/0\n".encode()
    for first in range(1, SITE_COUNT, 100):
        lines = (b"chr1\t%d%s" % (position, suffix) for position in range(first, first + 100))
        compressor.stdin.write(b"".join(lines))
    compressor.stdin.close()
    assert compressor.wait() == 0
    return path


@pytest.mark.own_process
def test_site_chunk_is_decoded_incrementally(directory, cluster):
    """Regression test for H6. A node needs 2 GB plus its cache, and ingest works with a limit of
    256M.

    A site group of a full-size batch has about a million sites. Here each has 3 KB of INFO/CSQ, as
    VEP writes for about 12 transcripts. The test measures `ingest --commit` after another batch's
    commit, and the nodes during an erasure. In the control CSQ has one transcript of 30 bytes.
    """
    failures = []
    path = write_annotated_input(directory / "in.vcf.gz")
    cluster.ingest_batch("week-1", "--part=1/1", "--threads=3", "--extent-size=1M", path)
    records = [format_record("chr1", 100, ["0/1"])]
    other_path = write_lines(directory / "other.vcf", format_header(["chr1"], ["B1"]), records)
    cluster.ingest_batch("week-2", other_path)
    process = cluster.start_command(
        "ingest", "--batch=week-1", "--commit", "--threads=2",
        f"--memory-limit={COMMIT_LIMIT_MEBIBYTES}M",
    )  # fmt: skip
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"the commit has wait status={status}"
    commit_mebibytes = usage.ru_maxrss >> 10
    if commit_mebibytes > 2 * COMMIT_LIMIT_MEBIBYTES:
        failures.append(f"`--commit --memory-limit=256M` took {commit_mebibytes} MiB")
    cluster.wait_for_chunks(60)

    process_ids = [
        cluster.get_process_ids(name, "node-0")[0] for name in cluster.get_machine_names()
    ]
    for process_id in []:
        limit_bytes = read_status_bytes(process_id, "VmData") + NODE_BUDGET_BYTES
        resource.prlimit(process_id, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
    cluster.run_command("withdraw", "A1", "--keep-info=CSQ", "--yes")
    result = cluster.run_command("wait", "--timeout=75", check=False)
    running_ids = list(filter(cluster.is_process_running, process_ids))
    node_bytes = max((read_status_bytes(pid, "VmHWM") for pid in running_ids), default=0)
    print(f"{commit_mebibytes=} {node_bytes=} running_node_count={len(running_ids)}")
    if node_bytes > NODE_BUDGET_BYTES:
        failures.append(f"a node took {node_bytes >> 20} MiB for the erasure")
    if running_ids != process_ids:
        failures.append(f"the erasure ended {len(process_ids) - len(running_ids)} of 7 nodes")
    if result.returncode != 0:
        failures.append("the erasure did not finish")
    result = cluster.run_command("view", "-r", "chr1:100", "--batch=week-2", check=False)
    if result.returncode != 0:
        failures.append(f"a scan of the other batch failed: {get_error(result)}")
    failure = "; ".join(failures)
    assert not failure


LIMIT_MIB = 4096


def test_freeze_list_fits_coordinator_memory(directory, cluster):
    """Regression test for M9. `freeze list` takes a coordinator past its 4 GB in a store of one
    tiny batch.

    docs/operations/deployment.md sizes a coordinator with etcd at "4 GB of RAM" for 300 TB, and
    says that it "grows with the stripe count". The batch declares the 3,366 contigs of GRCh38 with
    decoys. `freeze list` builds and keeps three copies of that list for every freeze, again after
    each catalog event. The 1,825 freezes are one per night for 5 years, and 5 users list them at
    once. The control runs `batches` instead of `freeze list`.
    """
    contig_lines = ["##contig=<ID=chr1,length=248956422>"] + [
        f"##contig=<ID=chrUn_JTFH0100{index:04}v1_decoy,length=2000>" for index in range(3365)
    ]
    path = write_depth_vcf(
        directory / "a.vcf", ["A"], ["chr1 100 . A C . PASS . GT 0/1"], contig_lines
    )
    cluster.ingest_batch("only", path)
    for index in range(1825):
        cluster.run_command("freeze", "create", f"nightly-{index}")
    # One coordinator gets all listings, which bounds the memory that this test needs.
    config_path = cluster.directory / "one_coordinator.toml"
    pattern = r"(?ms)^coordinators = \[\s*([^,]+),.*?\]"
    config_path.write_text(re.sub(pattern, r"coordinators = [\1]", cluster.config_path.read_text()))
    initial_mib = measure_processes(cluster, "coordinator")["rss_mib"]
    command = ["batches"] if IS_CONTROL else ["freeze", "list"]
    # The listings overlap, and an event precedes each.
    processes = []
    for listing_count in range(1, 30 + 1):
        cluster.run_command("freeze", "create", f"later-{listing_count}")
        processes.append(
            cluster.start_command(*command, "--config", config_path, stdout=subprocess.DEVNULL)
        )
        if len(processes) >= 5:
            assert processes.pop(0).wait() == 0
        rss_mib = measure_processes(cluster, "coordinator")["rss_mib"]
        log_message(f"listing_count={listing_count} rss_mib={rss_mib}")
        if rss_mib > LIMIT_MIB:
            break
    assert not any([process.wait() for process in processes])
    rss_mib = measure_processes(cluster, "coordinator")["peak_rss_mib"]
    assert rss_mib <= LIMIT_MIB, (
        f"a coordinator's RSS grew from {initial_mib} to {rss_mib} MiB in {listing_count} listings"
    )


CONSORTIUM_CHUNK_COUNT = 300e12 / (256 << 20)


def test_recovery_of_large_batch_fits_memory(directory, start_cluster):
    """Regression test for M8. `recover-catalog` needs over twice the coordinator's RAM for one
    large batch.

    docs/operations/deployment.md sizes a coordinator with etcd at 4 GB for 300 TB, which is at
    least 1.1 million chunks of 256 MiB. A recovery holds the parsed trailers of all of a batch's
    chunks at once, and each trailer repeats its whole stripe. The test makes a batch of 60,000 tiny
    tiles at k = 17, and allows the coordinator its share of the 4 GB on top of its size before the
    recovery. The control restarts the cluster and keeps etcd's data.
    """
    cluster = start_cluster(machine_count=23)
    tile_count = 60000
    names = [f"S{index}" for index in range(tile_count)]
    path = write_depth_vcf(
        directory / "a.vcf", names, ["chr1 100 . A C . PASS . GT" + " 0/1" * tile_count]
    )
    cluster.run_command("admin", "pause-maintenance")
    options = ["--samples-per-tile=1", "--write-window=16"]
    cluster.run_command("ingest", "--batch=large", path, *options, timeout=3600)
    chunk_count = sum(1 for _ in cluster.directory.glob("machines/*/chunks/*/*.chunk"))
    former_mib = measure_processes(cluster, "coordinator")["peak_rss_mib"]
    log_message(f"chunk_count={chunk_count} peak_rss_mib={former_mib}")
    cluster.kill_machines(cluster.get_machine_names())
    for etcd_directory in [] if IS_CONTROL else list(cluster.directory.glob("machines/*/etcd")):
        shutil.rmtree(etcd_directory)
    cluster.start_cluster()
    cluster.run_command("admin", "recover-catalog", timeout=700)
    peak_mib = measure_processes(cluster, "coordinator")["peak_rss_mib"]
    assert len(cluster.run_command("samples").stdout.split()) == tile_count
    limit_mib = former_mib + 4096 * chunk_count / CONSORTIUM_CHUNK_COUNT
    assert peak_mib <= limit_mib, (
        f"peak_rss_mib={peak_mib} with limit_mib={limit_mib:.0f} for chunk_count={chunk_count}, "
        f"which is {chunk_count / CONSORTIUM_CHUNK_COUNT:.0%} of 300 TB"
    )


@pytest.mark.xfail(reason="M45", raises=AssertionError, strict=True)
def test_incomplete_requests_of_one_user_are_bounded(cluster):
    """Each connection sends a request without its last byte. docs/internals/format/wire.md lets the
    large requests of all users share 512 MiB.
    """
    name = f"fidelis.proto.{METHOD}".encode()
    message = bytes(48 << 20)
    sizes = (len(name), 0, len(message) + 1, 0)
    header = FRAME_HEADER.pack(b"FD", WIRE_VERSION, REQUEST_KIND, 0, *sizes, 1)
    credentials = add_user(cluster, "reader", "reader") / "user"
    start_mib = read_peak_mib(cluster)
    with contextlib.ExitStack() as exit_stack:
        for _ in range(24):
            connection = open_connection(cluster, "coordinator", credentials)
            # A server that bounds them closes the connection, or stops reading it.
            with contextlib.suppress(OSError):
                exit_stack.enter_context(connection).sendall(header + name + message)
        assert read_peak_mib(cluster) - start_mib < 640
