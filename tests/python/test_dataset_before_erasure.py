"""Datasets and reads between a withdrawal and its erasure."""

import random
import subprocess
import threading
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from earlier_stores import reserve_fixed_ports

import fidelis
from harness import REPOSITORY_DIRECTORY, Cluster
from harness.client_config import write_client_config
from harness.delaying_proxy import run_latency_proxy
from harness.errors import TriggerError, require_condition
from harness.literal_batches import write_literal_batch
from harness.modes import IS_CONTROL
from harness.random_batches import RandomBatch, SiteList
from harness.servers import start_fast_erasure_cluster
from harness.stored_deployment import restore_deployment
from harness.vcf_text import GENOTYPE_LINE, define_key, write_vcf, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)


ARCHIVE_PATH = (
    REPOSITORY_DIRECTORY
    / "tests/fixtures/release-0.1.0/release_blocks_are_ignored_without_assumption.tar.xz"
)
THREAD_COUNT = 32


def repeat_count(client, stop_event):
    """Returns the first error, or "" without one."""
    try:
        while not stop_event.is_set():
            client.count(regions="chr1:102", unlisted="missing")
    except fidelis.FidelisError as error:
        return f"{type(error).__name__}: {error}"
    return ""


@pytest.mark.own_process
def test_withdrawal_of_release_batch_raises_conflict(directory, exit_stack):
    """Regression test for D58. A query that overlaps the withdrawal of a batch of 0.1.0 raises
    ConflictError.

    Threads repeat a count that names no batch, while one batch is withdrawn. A count that has its
    snapshot, but has not yet probed that batch, raises NotFoundError. The control ingests the
    batches with the present programs.
    """
    exit_stack.enter_context(reserve_fixed_ports())
    cluster = Cluster(directory / "cluster")
    if not IS_CONTROL:
        cluster.directory.mkdir()
        restore_deployment(ARCHIVE_PATH, cluster.directory)
    with cluster, ThreadPoolExecutor(THREAD_COUNT) as pool:
        for name in ("blocks", "variants") if IS_CONTROL else ():
            path = write_literal_batch(directory / "batch.vcf", [name], ["102 G C . . GT 0/1"])
            cluster.ingest_batch(name, path)
        cluster.wait_for_chunks()
        client, stop_event = fidelis.Client(str(cluster.config_path)), threading.Event()
        futures = [pool.submit(repeat_count, client, stop_event) for _ in range(THREAD_COUNT)]
        try:
            time.sleep(1)
            cluster.run_command("withdraw", "--yes", "--batch=variants")
        finally:
            stop_event.set()
        errors = Counter(future.result() for future in futures)
    is_violated = any(text and not text.startswith("ConflictError") for text in errors)
    assert not is_violated, str(dict(errors))


def test_polyploid_dataset_opens(directory, cluster):
    """Regression test for D57. After a withdrawal, `open_dataset` fails on another batch's triploid
    PL.

    Until the erasure, the opening reads PL to find its width, but not the GT that gives its ploidy.
    `read` succeeds. The control withdraws no sample.
    """
    keys = [define_key("FORMAT", "PL", "G", "Integer")]
    batches = {
        "diploid": (["withdrawn", "kept"], "chr1 100 . A C . . . GT:PL 0/1:9,0,9 0/0:0,9,9"),
        "triploid": (["trisomy"], "chr1 200 . A C,G . . . GT:PL 0/1/2:9,8,7,6,5,0,1,2,3,4"),
    }
    for name, (samples, record) in batches.items():
        path = write_vcf(directory / f"{name}.vcf", samples, [record], keys)
        cluster.ingest_batch(name, "--unlisted=missing", path)
    cluster.run_command("admin", "pause-maintenance")
    if not IS_CONTROL:
        cluster.run_command("withdraw", "--yes", "withdrawn")
    client = fidelis.connect(cluster.config_path, thread_count=2)
    expected = client.read(split_alleles=True)["call_PL"]
    try:
        values = client.open_dataset(split_alleles=True).call_PL.compute(scheduler="synchronous")
    except fidelis.FidelisError as error:
        pytest.fail(f"read() has shape={expected.shape}, but the dataset raises {error!r}")
    assert values.values.tolist() == expected.tolist(), f"the dataset has shape={values.shape}"


def test_split_dataset_opens(directory, cluster):
    """Regression test for D20. After any withdrawal, no split dataset of a batch with LAD can be
    opened.
    """
    keys = [define_key("FORMAT", name, ".", "Integer") for name in ("LAA", "LAD")]
    records = ["chr1 100 . A G,T . . . GT:LAA:LAD 0/1:1:3,4 2/2:2:0,5 0/0:.:9"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A1", "A2", "A3"], records, keys))
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        if not IS_CONTROL:
            client.withdraw(["A3"], confirm=True)
        cluster.wait_for_chunks()
        expected = client.read(split_alleles=True)["call_LAD"].tolist()
        try:
            depths = client.open_dataset(split_alleles=True)["call_LAD"].values.tolist()
        except fidelis.FidelisError as error:
            pytest.fail(f"read() succeeds, but open_dataset() raises {error!r}")
    assert depths == expected, f"call_LAD={depths}, expected {expected}"


EXPECTED_ERROR = "has been erased since the query began"


def test_running_query_has_spans_of_one_state(directory, cluster):
    """Regression test for D33. A scan and a dataset that begin between a withdrawal and its erasure
    return two kinds of spans.

    Each must return one state, or fail with the cause. The control has no erasure.
    """
    keys = [define_key("FORMAT", "LEN", 1, "Integer")]
    positions = range(100, 2_000_000, 100)
    # The erasure makes the two batches' spans equal, which joins their rows.
    batches = {"a": (["withdrawn", "kept"], "0/0:50 0/0:20"), "b": (["other"], "0/0:20")}
    for name, (sample_names, cells) in batches.items():
        records = [f"chr1 {position} . A <*> . . . GT:LEN {cells}" for position in positions]
        path = write_vcf(directory / f"{name}.vcf", sample_names, records, keys)
        cluster.ingest_batch(name, "--extent-size=1", path, wait=True)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    expected = cluster.run_command("view", "-H").stdout
    client = fidelis.connect(cluster.config_path)
    lengths = client.open_dataset(samples=["kept"], chunk_row_count=1000)["variant_length"]
    first_length = int(lengths[0])
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with cluster.start_command("view", "-H", "--memory-limit=128KiB", **pipes) as process:
        output = process.stdout.readline()
        if not IS_CONTROL:
            cluster.run_command("admin", "resume-maintenance")
            cluster.wait_for_chunks()
        output += process.stdout.read()
        errors = process.stderr.read()
    if process.returncode != 0 and (IS_CONTROL or EXPECTED_ERROR not in errors):
        raise TriggerError(errors)
    is_scan_mixed = not expected.startswith(output) if process.returncode else output != expected
    summary = f"{is_scan_mixed=} exit_code={process.returncode} {first_length=}"
    try:
        last_length = int(lengths[-1])
    except fidelis.ConflictError as error:
        if IS_CONTROL or EXPECTED_ERROR not in str(error):
            raise
        assert not is_scan_mixed, f"{summary} {error!r}"
        return
    assert not is_scan_mixed and last_length == first_length, f"{summary} {last_length=}"


def test_span_erasure_fails_no_later_dataset(directory, cluster):
    """Regression test for D33. A dataset that is opened after `withdraw` has returned fails once
    the erasure shortens a span.

    The control opens the dataset after the erasure.
    """
    keys = [define_key("FORMAT", "LEN", 1, "Integer")]
    records = [
        "chr1 100 . A <*> . . . GT:LEN 0/0:1000 0/0:20",
        "chr1 500 . A C,<*> . . . GT ./. 0/1",
    ]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["withdrawn", "kept"], records, keys))
    # The pause stands for erasure_delay_seconds and the duration of a large erasure.
    if not IS_CONTROL:
        cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    if IS_CONTROL:
        cluster.wait_for_chunks()
    dataset = fidelis.connect(cluster.config_path).open_dataset("chr1:400-700", fields=["GT"])
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    assert dataset["call_genotype"].values.tolist() == [[[0, 1]]]


SERIES_SECONDS = 30
DELAY_SECONDS = 0.2


def test_read_finishes_beside_wait_and_withdrawals(directory):
    """Regression test for H39. While `wait` runs, a distant read does not finish until a series of
    withdrawals ends.

    `wait` lifts the minimum interval between a stripe's erasures. The control does not run it. A
    reply of the coordinator takes longer than an erasure, so each chunk version is replaced before
    the client learns of it.
    """

    def withdraw_samples(read):
        """Returns whether `read` has outlasted the series."""
        deadline, process = time.monotonic() + SERIES_SECONDS, None
        names = [name for name in batch.samples if name not in selected_names]
        random.Random(1).shuffle(names)
        while time.monotonic() < deadline and not read.done():
            cluster.run_command("withdraw", "--yes", names.pop())
            time.sleep(0.05)
            if not IS_CONTROL and (process is None or process.poll() is not None):
                process = cluster.start_command(
                    "wait", "--timeout=30", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                )
        is_stalled = not read.done()
        if process:
            process.kill()
            process.wait()
        return is_stalled

    batch = RandomBatch(SiteList(1000), "week1", 1500, 1)
    selected_names = batch.samples[::100]
    options = {"maintenance.erasure_delay_seconds": 0}
    with Cluster(directory / "cluster", 10, coordinator_options=options) as cluster:
        cluster.ingest_batch("week1", batch.write_vcf(directory / "in.vcf"), wait=True)
        cluster.kill_machines(cluster.get_machine_names()[-2:])
        address = tomllib.loads(cluster.config_path.read_text())["coordinators"][0]
        with (
            run_latency_proxy(address, DELAY_SECONDS) as proxy,
            fidelis.connect(write_client_config(cluster, [proxy]), thread_count=1) as client,
            ThreadPoolExecutor(1) as pool,
        ):
            start_time = time.monotonic()
            read = pool.submit(
                client.read, None, selected_names, info=False, memory_limit_bytes=2**20
            )
            is_stalled = withdraw_samples(read)
            read.result()
            read_seconds = time.monotonic() - start_time
    assert not is_stalled, f"{read_seconds=:.1f}"


HEADER = ["##contig=<ID=chr1,length=1000>", GENOTYPE_LINE]
BATCH_COUNT = 30


def test_concurrent_batch_withdrawal_records_sample(directory):
    """Regression test for S11. A sample's withdrawal succeeds without a record when `withdraw
    --batch` overlaps it.

    docs/reference/withdrawal.md: `ingest` needs --allow-reused-names when "a sample has the name of
    a withdrawn sample, even if that one's batch was withdrawn later".

    One command withdraws a sample from each of 30 batches. Meanwhile another withdraws the last
    batch. In either order of the two, the sample's name is protected or its withdrawal is refused
    as unknown. Instead both exit with 0, and a new ingest of that batch restores the sample. In the
    control, the batch is withdrawn after the first command has returned.
    """
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        client = fidelis.connect(cluster.config_path)
        names = [f"W{index}" for index in range(BATCH_COUNT)]
        for name in names:
            batch, records = f"batch-{name}", ["chr1 10 . A C . . . GT 1/1 0/1"]
            path = write_vcf_with_header(
                directory / "input.vcf", HEADER, [name, f"other-{name}"], records
            )
            client.ingest(batch, path)
        pipes = {"stderr": subprocess.PIPE, "text": True}
        with cluster.start_command("withdraw", "--yes", *names, **pipes) as command:
            while command.poll() is None and not client.list_batches()[0].withdrawn_sample_count:
                pass
            if IS_CONTROL:
                command.wait(60)
            require_condition(IS_CONTROL or command.poll() is None, "the commands did not overlap")
            client.withdraw(batch=batch, confirm=True)
            report = command.communicate(timeout=60)[1]
        print(f"withdraw: exit_code={command.returncode} {report[:40]}")
        ingest = cluster.run_command("ingest", "--batch", batch, path, check=False)
        print(f"ingest: exit_code={ingest.returncode} {ingest.stderr.strip()}")
        if command.returncode == 0 and names[-1] in client.list_samples():
            pytest.fail(
                f"{names[-1]} was withdrawn with exit code 0, and returned without "
                "--allow-reused-names"
            )
