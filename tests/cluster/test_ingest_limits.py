"""Batches with many keys, contigs, files, parts or sites."""

import base64
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.command_results import get_error, log_message
from harness.modes import IS_CONTROL
from harness.record_store import STORE_HEADER, RecordStore
from harness.vcf_text import (
    format_header,
    format_record,
    write_depth_vcf,
    write_lines,
    write_short_contig_vcf,
)

pytestmark = pytest.mark.timeout(900)


def test_annotated_batch_allows_later_ingests(directory, cluster):
    """Regression test for S1. After one batch that defines 1,600 INFO keys, every ingest into the
    store fails.

    docs/reference/input.md accepts a header of 256 MiB, and docs/reference/ingest.md says of a
    failure: "run the same command again". The response that begins an ingest lists the key
    definitions of all stored batches. Over 64 KiB it is replaced by the error "the request has
    succeeded, but its response ... was lost", on a healthy cluster and for every later batch. The
    control defines 100 keys.
    """
    store = RecordStore(cluster, directory)
    header = STORE_HEADER + "".join(
        f'##INFO=<ID=population_frequency_{index:04},Number=A,Type=Integer,Description="Annotation">\n'
        for index in range(100 if IS_CONTROL else 1600)
    )
    records = ["chr1 100 . A G . PASS . GT 0/1"]
    store.ingest_records("annotated", ["A0"], records, header=header)
    for _ in range(3):
        try:
            store.ingest_records("plain", ["B0"], records)
            return
        except RuntimeError as error:
            message = str(error).rpartition("fidelis: ")[2].strip()
            if "was lost" not in message:
                raise
    pytest.fail(f"3 of 3 attempts to ingest a plain batch fail: {message}")


def test_concurrent_parts_succeed(directory, cluster):
    """Regression test for H31. Parts that start together fail without any fault, with "the catalog
    has changed".

    "A batch in up to 1,000 parts", each on its own host at any time. Every step of every part is a
    compare-and-swap of one key, the batch's allocation or the head, without a queue. A part that
    keeps losing reaches its timeout of 30 s and exits with 1. The parts here have one record each.
    The control runs 4 at a time.
    """
    part_count = 400

    def ingest_part(number):
        """Returns the error, or "" after a success."""
        path = write_short_contig_vcf(
            directory / f"{number}.vcf", ["A1"], [f"chr1 {number} . A G . . . GT 0/1"]
        )
        options = ["--batch", "parts", "--part", f"{number}/{part_count}", "--threads", 1]
        result = cluster.run_command("ingest", *options, path, check=False)
        return get_error(result) if result.returncode else ""

    start_time = time.monotonic()
    with ThreadPoolExecutor(4 if IS_CONTROL else part_count) as pool:
        errors = list(filter(None, pool.map(ingest_part, range(1, part_count + 1))))
    conflict_count = sum("the catalog has changed" in error for error in errors)
    description = (
        f"{len(errors)} of {part_count} parts failed within {time.monotonic() - start_time:.0f} s; "
        f"conflict_count={conflict_count} {''.join(errors[:1])}"
    )
    assert not errors, description


SAMPLES = [f"S{number}" for number in range(20_000)]


def test_haploid_sample_on_all_contigs_is_accepted(directory, cluster):
    """Regression test for H48. A batch of 20,000 samples may have any ploidy on all contigs of
    GRCh38.

    Each of the 3,366 contigs of the full analysis set has one record, and one sample is haploid, as
    a control such as CHM13 may be called. In the control that sample is diploid.
    """
    contigs = [f"chrUn_{number}_decoy" for number in range(3_366)]
    cells = ["1/1" if IS_CONTROL else "1", "0/1"] + ["0/0"] * (len(SAMPLES) - 2)
    records = (format_record(contig, 100, cells) for contig in contigs)
    path = write_lines(directory / "in.vcf", format_header(contigs, SAMPLES), records)
    result = cluster.run_command("ingest", "--batch=week-1", "--threads=2", path, check=False)
    if result.returncode != 0:
        pytest.fail(f"ingest exited with {result.returncode}: {get_error(result)}")
    row_count = len(cluster.run_command("view", "-H", "-s", "S1").stdout.splitlines())
    assert row_count == len(contigs), f"the batch has {row_count=}"


LIMIT_MEBIBYTES = 256


@pytest.mark.own_process
def test_memory_is_independent_of_contig_count(directory, cluster):
    """Regression test for M6. An ingest's memory does not grow with its length, and a limit of 256M
    works.

    The batch has 20,000 samples and one record on each of 3,300 contigs, as many as GRCh38's full
    analysis set has. One sample has a haploid call in each. In the control that call is diploid.
    """
    contigs = [f"chrUn_{number}_decoy" for number in range(3_300)]
    cells = ["1/1" if IS_CONTROL else "1", "0/1"] + ["0/0"] * (len(SAMPLES) - 2)
    records = (format_record(contig, 100, cells) for contig in contigs)
    path = write_lines(directory / "in.vcf", format_header(contigs, SAMPLES), records)
    process = cluster.start_command(
        "ingest", "--batch=week-1", "--threads=2", f"--memory-limit={LIMIT_MEBIBYTES}M", path
    )
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"ingest has wait status={status}"
    peak_mebibytes = usage.ru_maxrss // 1024
    print(f"{peak_mebibytes=}")
    if peak_mebibytes <= 2 * LIMIT_MEBIBYTES:
        return
    pytest.fail(f"ingest took {peak_mebibytes} MiB with --memory-limit={LIMIT_MEBIBYTES}M")


SITE_COUNT = 1_000_000
INFO_LINE = '##INFO=<ID=SCORES,Number=1,Type=String,Description="Annotations">'


def generate_records():
    generator = random.Random(1)
    for position in range(1, SITE_COUNT + 1):
        value = base64.b64encode(generator.randbytes(3 if IS_CONTROL else 399)).decode()
        yield f"chr1\t{position}\t.\tA\tC\t.\t.\tSCORES={value}\tGT\t0/1\t0/0\n"


@pytest.mark.own_process
def test_site_columns_fit_memory_limit(directory, cluster):
    """Regression test for M7. `ingest --memory-limit 256M` bounds the buffers; what does not fit is
    spilled.

    One site group has a million sites, as in a full-size batch, and each site's INFO compresses to
    about 400 bytes, as 150 Float annotations do. In the control it compresses to 4 bytes.
    """
    header = format_header(["chr1"], ["A1", "A2"], [INFO_LINE])
    path = write_lines(directory / "in.vcf", header, generate_records())
    process = cluster.start_command(
        "ingest", "--batch=week-1", "--threads=2", f"--memory-limit={LIMIT_MEBIBYTES}M", path
    )
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"ingest has wait status={status}"
    peak_mebibytes = usage.ru_maxrss >> 10
    print(f"{peak_mebibytes=}")
    if peak_mebibytes <= 2 * LIMIT_MEBIBYTES:
        return
    pytest.fail(f"ingest took {peak_mebibytes} MiB with --memory-limit={LIMIT_MEBIBYTES}M")


FILE_COUNT = 300


@pytest.mark.own_process
def test_part_with_many_chrx_files_is_accepted(directory, cluster):
    """Regression test for H32. A part of 20,000 samples may have many files, within its memory
    limit.

    The part has 300 files of chrX, as a caller that works in intervals writes them. Their header
    does not give the length of chrX. In the control, it has that of GRCh38.
    """
    header = format_header(["chrX,length=156040895" if IS_CONTROL else "chrX"], SAMPLES)
    cells = ["0", "0/1"] * (len(SAMPLES) // 2)
    paths = []
    for index in range(FILE_COUNT):
        record = format_record("chrX", 3_000_000 + 500_000 * index, cells)
        paths.append(write_lines(directory / f"{index}.vcf", header, [record]))
    options = ["--batch=week-1", "--part=1/1", "--threads=2", f"--memory-limit={LIMIT_MEBIBYTES}M"]
    process = cluster.start_command("ingest", *options, *paths, stderr=subprocess.PIPE, text=True)
    message = process.stderr.read().strip()[-200:]
    _, status, usage = os.wait4(process.pid, 0)
    peak_mebibytes = usage.ru_maxrss // 1024
    print(f"{peak_mebibytes=}")
    if status != 0 or peak_mebibytes > 2 * LIMIT_MEBIBYTES:
        exit_code = os.waitstatus_to_exitcode(status)
        pytest.fail(f"the part has {exit_code=} and {peak_mebibytes=}: {message!r}")
    cluster.run_command("ingest", "--batch=week-1", "--commit")
    row_count = len(cluster.run_command("view", "-H", "-s", "S1").stdout.splitlines())
    assert row_count == FILE_COUNT, f"the batch has {row_count=}"


PART_CONTIGS = [f"chrUn_{number}_decoy" for number in range(2_000)]


def test_part_with_many_contigs_is_accepted(directory, cluster):
    """Regression test for H32. A batch of 20,000 samples can be ingested in parts.

    One part has the 2,000 unplaced and decoy contigs (GRCh38's full analysis set has over 3,300),
    with one record each, in which one sample has a haploid call. In the control that call is
    diploid.
    """
    header = format_header(["chr1", *PART_CONTIGS], SAMPLES)
    cells = ["1/1" if IS_CONTROL else "1", "0/1"] + ["0/0"] * (len(SAMPLES) - 2)
    for number, contigs in ((1, ["chr1"]), (2, PART_CONTIGS)):
        records = (format_record(contig, 100, cells) for contig in contigs)
        path = write_lines(directory / f"part{number}.vcf", header, records)
        result = cluster.run_command(
            "ingest", "--batch=week-1", f"--part={number}/2", "--threads=3", path, check=False
        )
        if result.returncode != 0:
            pytest.fail(f"part {number} exited with {result.returncode}: {get_error(result)}")
    cluster.run_command("ingest", "--batch=week-1", "--commit")
    row_count = len(cluster.run_command("view", "-H", "-s", "S1").stdout.splitlines())
    assert row_count == len(PART_CONTIGS) + 1, f"the batch has {row_count=}"


def test_many_batches_allow_freeze_and_withdrawal(directory, cluster):
    """Regression test for S1. Once the batch names total 64 KiB, `freeze create` always exits with
    1.

    A batch name may have 200 bytes, and no document limits the number of batches. The response of
    `freeze create` lists all batch names, and that of `withdraw` those of the affected batches. A
    response over 64 KiB is replaced by an error. The freeze then exists although the command has
    failed, and the withdrawal has no effect although its message says that it "has succeeded". The
    test ingests 330 batches with names of 200 bytes; 1,600 with names of 40 bytes do the same. The
    control uses names of 100 bytes.
    """
    sample_names = []
    for index in range(330):
        # A contig of its own spares each ingest the comparison with all earlier batches.
        path = write_depth_vcf(
            directory / "batch.vcf",
            [f"kept{index}", f"withdrawn{index}"],
            [f"contig{index} 100 . A C . PASS . GT 0/1 1/1"],
            [f"##contig=<ID=contig{index},length=1000>"],
        )
        name_length = 100 if IS_CONTROL else 200
        cluster.ingest_batch(f"batch-{index}-".ljust(name_length, "x"), path)
        sample_names.append(f"withdrawn{index}")
    freeze = cluster.run_command("freeze", "create", "release", check=False)
    log_message(f"freeze create: exit_code={freeze.returncode} {get_error(freeze)}")
    is_listed = cluster.run_command("freeze", "list").stdout.count("release\t") == 1
    withdrawal = cluster.run_command("withdraw", "--yes", *sample_names, check=False)
    log_message(f"withdraw: exit_code={withdrawal.returncode} {get_error(withdrawal)[:200]}")
    remaining_count = cluster.run_command("samples").stdout.count("withdrawn")
    assert not freeze.returncode and not withdrawal.returncode and not remaining_count, (
        f"freeze create has exit_code={freeze.returncode} and is_listed={is_listed}; withdraw has "
        f"exit_code={withdrawal.returncode} and remaining_sample_count={remaining_count}"
    )
