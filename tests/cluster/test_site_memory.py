"""Queries of large site columns stay within their memory limit."""

import os
import random
import re
import subprocess
import time

import pytest

from harness import run_program
from harness.errors import PromiseViolationError, TriggerError
from harness.modes import IS_CONTROL
from harness.vcf_text import define_key, format_header, write_vcf

pytestmark = pytest.mark.timeout(900)


INSERTION_LENGTH = 3000


def test_long_alleles_fit_limit(directory, cluster):
    """Regression test for M30. `count` and `view --no-info` of long alleles accept a memory limit
    that they exceed.

    The sequences of insertions hold nearly all of the site bytes of 80 batches. The control has
    short alleles.
    """
    site_count = 2000
    batch_count = 80
    generator = random.Random(1)
    records = []
    for index in range(site_count):
        bases = "".join(generator.choices("ACGT", k=1 if IS_CONTROL else INSERTION_LENGTH))
        records.append(f"chr1 {10 * index + 1} . A A{bases} . . . GT 0/1")
    for index in range(batch_count):
        path = write_vcf(directory / "batch.vcf", [f"S{index}"], records)
        cluster.ingest_batch(f"b{index}", "--threads=2", path)
    cluster.wait_for_chunks()

    def run_query(arguments, limit_mib):
        return run_program(
            *("/usr/bin/time", "--format=%M", cluster.program_path, *arguments),
            *("-o/dev/null", f"--memory-limit={limit_mib}M"),
            env=cluster.environment,
            check=False,
        )

    is_violated = False
    summaries = []
    for arguments in (["count"], ["view", "-Ou", "--no-info", "--threads=2"]):
        match = re.search(r"at least --memory-limit (\d+)M", run_query(arguments, 64).stderr)
        limit_mib = int(match[1]) if match else 64
        result = run_query(arguments, limit_mib)
        result.check_returncode()
        peak_mib = int(result.stderr.split()[-1]) >> 10
        is_violated |= peak_mib > 1.25 * limit_mib
        summaries.append(f"{arguments[0]} has {peak_mib=} at {limit_mib=}")
    assert not is_violated, "; ".join(summaries)


VALUE_COUNT = 300


def test_numeric_info_key_fits_limit(directory, cluster):
    """Regression test for M30. `view --info` of numeric keys accepts a memory limit that it
    exceeds.

    One Float vector holds nearly all of the site bytes of 80 batches. The control omits --info, and
    so reads the same data.
    """
    site_count = 2000
    batch_count = 80
    generator = random.Random(1)
    records = []
    for index in range(site_count):
        values = ",".join(f"{generator.random():.6f}" for _ in range(VALUE_COUNT))
        records.append(f"chr1 {10 * index + 1} . A C . . SCORES={values} GT 0/1")
    lines = [define_key("INFO", "SCORES", ".", "Float")]
    for index in range(batch_count):
        path = write_vcf(directory / "batch.vcf", [f"S{index}"], records, lines)
        cluster.ingest_batch(f"b{index}", "--threads=2", path)
    cluster.wait_for_chunks()

    def run_view(limit_mib):
        return run_program(
            *("/usr/bin/time", "--format=%M", cluster.program_path, "view", "--threads=2", "-Ou"),
            *("-o/dev/null", f"--memory-limit={limit_mib}M"),
            *([] if IS_CONTROL else ["--info=SCORES"]),
            env=cluster.environment,
            check=False,
        )

    match = re.search(r"at least --memory-limit (\d+)M", run_view(64).stderr)
    limit_mib = int(match[1]) if match else 64
    result = run_view(limit_mib)
    result.check_returncode()
    peak_mib = int(result.stderr.split()[-1]) >> 10
    assert peak_mib <= 1.5 * limit_mib, f"{peak_mib=} at {limit_mib=}"


def test_uneven_site_sizes_fit_limit(directory, cluster):
    """Regression test for M32. `view` of large sites among many small ones accepts a memory limit
    that it exceeds.

    The estimate takes the mean size of a site chunk's sites. Each of 80 batches has 200 sites with
    a long annotation in the region, and 20,000 without one after it. The control has only the
    former.
    """
    batch_count = 80
    generator = random.Random(1)
    values = [f"CSQ={generator.randbytes(10_000).hex()}" for _ in range(200)]
    values += [] if IS_CONTROL else ["."] * 20_000
    records = [
        f"chr1 {10 * index + 1} . A C . . {info} GT 0/1" for index, info in enumerate(values)
    ]
    lines = [define_key("INFO", "CSQ", ".", "String")]
    for index in range(batch_count):
        path = write_vcf(directory / "batch.vcf", [f"S{index}"], records, lines)
        cluster.ingest_batch(f"b{index}", "--threads=2", path)
    cluster.wait_for_chunks()

    def run_view(limit_mib):
        return run_program(
            *("/usr/bin/time", "--format=%M", cluster.program_path, "view", "--threads=2", "-Ou"),
            *("-o/dev/null", "-rchr1:1-2000", f"--memory-limit={limit_mib}M"),
            env=cluster.environment,
            check=False,
        )

    match = re.search(r"at least --memory-limit (\d+)M", run_view(64).stderr)
    limit_mib = int(match[1]) if match else 64
    result = run_view(limit_mib)
    result.check_returncode()
    peak_mib = int(result.stderr.split()[-1]) >> 10
    if peak_mib > 1.5 * limit_mib:
        raise PromiseViolationError(f"{peak_mib=} at {limit_mib=}")


SAMPLE_COUNT = 5000


@pytest.mark.own_process
def test_long_variants_release_decoded_rows(directory, cluster):
    """Regression test for M10. Each long structural variant keeps its whole decoded slab in memory
    until its END.

    One record in 300 is a long inversion, so the memory of `view` grows with the length of the
    scan. The control's inversions are short.
    """
    limit_mib = 64
    site_count = 40000
    generator = random.Random(1)
    rows = ["\t".join(generator.choices(["0/0", "0/1"], [30, 1], k=SAMPLE_COUNT)) for _ in range(9)]

    def make_record(index):
        position = 500 * index + 1
        end = position + (100 if IS_CONTROL else 20_000_000)
        columns = "G . . ." if index % 300 else f"<INV> . . END={end}"
        return f"chr1 {position} . A {columns} GT {generator.choice(rows)}"

    names = [f"S{index}" for index in range(SAMPLE_COUNT)]
    keys = [define_key("INFO", "END", 1, "Integer")]
    path = write_vcf(directory / "a.vcf", names, map(make_record, range(site_count)), keys)
    cluster.ingest_batch("a", "--threads=2", path, wait=True)
    options = ("-Ou", "--split-alleles", "--threads=2", f"--memory-limit={limit_mib}M")
    process = cluster.start_command("view", *options, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    assert peak_mib <= 3 * limit_mib, f"peak_mib={peak_mib} at a limit of {limit_mib} MiB"


@pytest.mark.own_process
def test_region_of_annotated_batches_fits_limit(directory, cluster):
    """Regression test for M15. `view` of a short region of annotated batches exceeds its memory
    limit.

    The nodes return the sites of such a region with its search, and the client decodes them at
    once. The control reads the whole contig, which has more sites.
    """
    transcript_count = 120
    limit_mib = 128
    site_count = 4000
    batch_count = 25
    annotation = ",".join(
        f"C|missense_variant|MODERATE|BRCA1|ENSG00000012048|Transcript|ENST{index:011}"
        for index in range(transcript_count)
    )
    records = [
        f"chr1 {10 * index + 1} . A C . . CSQ={annotation}|c.{index}A>C GT 0/1"
        for index in range(site_count)
    ]
    lines = [define_key("INFO", "CSQ", ".", "String")]
    for index in range(batch_count):
        path = write_vcf(directory / "batch.vcf", [f"S{index}"], records, lines)
        cluster.ingest_batch(f"b{index}", "--threads=2", path)
    cluster.wait_for_chunks()
    region = "chr1" if IS_CONTROL else "chr1:1000-31000"
    options = ["--threads=2", f"--memory-limit={limit_mib}M", "-Ou", "-r", region]
    process = cluster.start_command("view", *options, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    assert peak_mib <= 3 * limit_mib, f"peak_mib={peak_mib} at a limit of {limit_mib} MiB"


def make_annotation(generator):
    transcript_count = 60
    return ",".join(
        f"C|missense_variant|ENST{index:011}|c.{generator.randrange(9999)}A>C|"
        + "|".join(f"{generator.random():.4f}" for _ in range(6))
        for index in range(transcript_count)
    )


@pytest.mark.own_process
def test_region_of_varied_annotations_fits_limit(directory, cluster):
    """Regression test for M20. `view` of a gene-sized region of annotated batches exceeds its
    memory limit.

    The annotations differ from site to site, as real ones do, so they take 1 KB each when
    compressed. The site search of every batch returns all of them at once. In the control they are
    all equal.
    """
    limit_mib = 192
    site_count = 8000
    batch_count = 25
    annotations = (
        make_annotation(random.Random(0 if IS_CONTROL else index)) for index in range(site_count)
    )
    records = [
        f"chr1 {10 * index + 1} . A C . . CSQ={annotation} GT 0/1"
        for index, annotation in enumerate(annotations)
    ]
    lines = [define_key("INFO", "CSQ", ".", "String")]
    for index in range(batch_count):
        path = write_vcf(directory / "batch.vcf", [f"S{index}"], records, lines)
        cluster.ingest_batch(f"b{index}", "--threads=2", path)
    cluster.wait_for_chunks()
    options = ["--threads=2", f"--memory-limit={limit_mib}M", "-Ou", "-r", "chr1:1000-78000"]
    process = cluster.start_command("view", *options, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    assert peak_mib <= 1.75 * limit_mib, f"peak_mib={peak_mib} at a limit of {limit_mib} MiB"


@pytest.mark.own_process
def test_selected_info_key_fits_limit(directory, cluster):
    """Regression test for M28. `view --info=CSQ` of many annotated batches accepts a memory limit
    that it exceeds.

    The selected key holds nearly all of the stored site bytes. The control omits --info, and so
    reads the same data.
    """
    site_count = 2000
    batch_count = 80
    generator = random.Random(1)
    records = [
        f"chr1 {10 * index + 1} . A C . . CSQ={generator.randbytes(1000).hex()} GT 0/1"
        for index in range(site_count)
    ]
    lines = [define_key("INFO", "CSQ", ".", "String")]
    for index in range(batch_count):
        path = write_vcf(directory / "batch.vcf", [f"S{index}"], records, lines)
        cluster.ingest_batch(f"b{index}", "--threads=2", path)
    cluster.wait_for_chunks()
    options = ["--threads=2", "-Ou", *([] if IS_CONTROL else ["--info=CSQ"])]
    refusal = cluster.run_command(
        "view", *options, "--memory-limit=64M", "-o/dev/null", check=False
    )
    match = re.search(r"--memory-limit (\d+)M", refusal.stderr)
    limit_mib = int(match[1]) if match else 64
    process = cluster.start_command(
        "view", *options, f"--memory-limit={limit_mib}M", stdout=subprocess.DEVNULL
    )
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    assert peak_mib <= 1.5 * limit_mib, f"peak_mib={peak_mib} at a limit of {limit_mib} MiB"


INFO_LINE = '##INFO=<ID=CSQ,Number=.,Type=String,Description="Consequences">'
LIMIT_MEBIBYTES = 256


@pytest.mark.own_process
def test_large_info_fits_limit(cluster):
    """Regression test for M5. `--memory-limit` bounds a scan's buffers, including the blocks that
    wait for the consumer.

    Each of 200,000 sites has 8 KB of INFO/CSQ, as VEP writes inside genes with many transcripts.
    `view` gets 8 threads and a limit of 256M, and its reader starts late. The control adds
    `--no-info`.
    """
    annotation = ",".join(f"C|intron_variant|ENST{number:09}" for number in range(256))
    suffix = f"\t.\tA\tC\t.\t.\tCSQ={annotation}\tGT\t0/1\t0/0\n".encode()
    ingest = cluster.start_command(
        "ingest", "--batch=week-1", "--threads=3", "--commit-at-eof", "-", stdin=subprocess.PIPE
    )
    ingest.stdin.write(format_header(["chr1"], ["A1", "A2"], [INFO_LINE]).encode())
    ingest.stdin.writelines(b"chr1\t%d%s" % (number + 1, suffix) for number in range(200_000))
    ingest.stdin.close()
    assert ingest.wait() == 0

    process = cluster.start_command(
        "view", "-s", "A1", "--threads=8", f"--memory-limit={LIMIT_MEBIBYTES}M",
        *(["--no-info"] if IS_CONTROL else []), stdout=subprocess.PIPE,
    )  # fmt: skip
    time.sleep(5)
    while process.stdout.read(1 << 20):
        pass
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"view has wait status={status}"
    peak_mebibytes = usage.ru_maxrss >> 10
    print(f"{peak_mebibytes=}")
    if peak_mebibytes <= 2 * LIMIT_MEBIBYTES:
        return
    pytest.fail(f"view took {peak_mebibytes} MiB with --memory-limit={LIMIT_MEBIBYTES}M")
