"""Python's scans and datasets stay within their memory limit."""

import random
import subprocess
import sys

import pytest

import fidelis
from harness import Cohort, run_program
from harness.modes import IS_CONTROL
from harness.vcf_text import define_key, write_vcf

pytestmark = pytest.mark.timeout(900)


PADDING_SAMPLE_COUNT, ROW_COUNT, ALLELE_COUNT = 200, 60_000, 20
LIMIT_MEBIBYTES = 256
PROGRAM_TEXT = f"""
import re, sys, fidelis
client = fidelis.connect(thread_count=4)
if sys.argv[1] == "export":
    client.export("/dev/null", output_type="u", memory_limit_bytes={LIMIT_MEBIBYTES} << 20)
else:
    for block in client.scan(memory_limit_bytes={LIMIT_MEBIBYTES} << 20):
        block["call_PL"].max()
        del block
print(int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10)
"""


def generate_records():
    cells = " ".join(
        "0/0:0,30,90" if index % 9 else "0/1:30,0,90" for index in range(PADDING_SAMPLE_COUNT)
    )
    genotype_count = ALLELE_COUNT * (ALLELE_COUNT + 1) // 2
    wide_cells = " ".join(["0/0:0" + ",90" * (genotype_count - 1)] * PADDING_SAMPLE_COUNT)
    alternates = ",".join("A" + "CA" * count for count in range(1, ALLELE_COUNT))
    for index in range(ROW_COUNT):
        alleles, row = (alternates, wide_cells) if index % 1000 == 500 else ("G", cells)
        yield f"chr1 {100 + 10 * index} . A {alleles} . . . GT:PL {row}"


def test_scan_padding_fits_limit(directory, cluster):
    """Regression test for M4. scan() runs in bounded memory, and `memory_limit_bytes` bounds its
    buffers.

    Blocks are sized by their stored cells, but their arrays pad every row to the block's longest
    vector. With 20 alleles at one site in 1,000, as at short tandem repeats, the blocks that wait
    for the consumer take several times the limit, although the consumer keeps none. The control
    reads the same rows under the same limit with export().
    """
    samples = [f"S{index}" for index in range(PADDING_SAMPLE_COUNT)]
    keys = [define_key("FORMAT", "PL", "G", "Integer")]
    path = write_vcf(directory / "a.vcf", samples, generate_records(), keys)
    cluster.ingest_batch("a", path, "--threads=2", wait=True)
    method = "export" if IS_CONTROL else "scan"
    result = run_program(sys.executable, "-c", PROGRAM_TEXT, method, env=cluster.environment)
    peak_mebibytes = int(result.stdout)
    assert peak_mebibytes <= 2 * LIMIT_MEBIBYTES, (
        f"{method}() had a peak RSS of {peak_mebibytes} MiB with a limit of {LIMIT_MEBIBYTES} MiB"
    )


BATCH_COUNT = 40
LIMIT_BYTES = 128 << 20


def test_chunk_accepts_limit_of_opening(directory, cluster):
    """Regression test for D67. A chunk of GT refuses the memory limit that the opening and read()
    accept.

    Each batch has a part with annotated sites and a larger part without. The opening takes the mean
    site size of both, and a chunk that of its own part. In the control no site is annotated.
    """
    generator = random.Random(1)
    values = ["." if IS_CONTROL else f"CSQ={generator.randbytes(500).hex()}" for _ in range(4000)]
    parts = [
        [f"chr1 {10 * index + 1} . A C . . {info} GT 0/1" for index, info in enumerate(values)],
        [f"chr2 {10 * index + 1} . A C . . . GT 0/1" for index in range(20_000)],
    ]
    lines = [define_key("INFO", "CSQ", 1, "String")]
    for index in range(BATCH_COUNT):
        for part_number, records in enumerate(parts, 1):
            path = write_vcf(directory / "part.vcf", [f"S{index}"], records, lines)
            cluster.ingest_batch(f"b{index}", "--threads=2", f"--part={part_number}/2", path)
        cluster.ingest_batch(f"b{index}", "--commit")
    client = fidelis.connect(cluster.config_path, thread_count=2)
    options = {"info": False, "unlisted": "missing", "memory_limit_bytes": LIMIT_BYTES}
    expected = client.read(**options)["call_genotype"]
    dataset = client.open_dataset(chunk_row_count=4000, **options)
    try:
        actual = dataset["call_genotype"].compute(scheduler="synchronous").values
    except fidelis.InvalidArgumentError as error:
        pytest.fail(repr(error))
    assert (actual == expected).all(), f"{actual.shape=}"


OPENING_LIMIT_MIB = 128
SCRIPT = f"""
import re
import fidelis.dataset

def read_peak_mib():
    return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10

client = fidelis.connect(thread_count=2)
start_mib = read_peak_mib()
dataset = client.open_dataset(
    merge_alleles=True, unlisted="missing", memory_limit_bytes={OPENING_LIMIT_MIB << 20}
)
dataset["call_genotype"].compute()
print(read_peak_mib() - start_mib)
"""


def test_opening_does_not_expand_merged_pl(directory, cluster):
    """Regression test for M31. Opening a merged dataset expands PL for all samples, although only
    GT is computed.

    One batch has a site with 1,000 alleles and no PL. Another has a biallelic PL there for 2,000
    samples. The control has 300 alleles, for which the opening infers the width of PL.
    """
    sample_count = 2000
    alternates = ",".join("A" + "C" * count for count in range(1, 300 if IS_CONTROL else 1000))
    records = [f"chr1 5 . A {alternates} . . . GT 0/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A"], records))
    names = [f"B{index}" for index in range(sample_count)]
    records = ["chr1 5 . A AC . . . GT:PL" + " 0/1:300,0,900" * sample_count]
    lines = [define_key("FORMAT", "PL", "G", "Integer")]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", names, records, lines))
    growth_mib = int(run_program(sys.executable, "-c", SCRIPT, env=cluster.environment).stdout)
    assert growth_mib <= 1.25 * OPENING_LIMIT_MIB, (
        f"{growth_mib=} at a limit of {OPENING_LIMIT_MIB} MiB"
    )


def test_low_limit_is_not_reported_as_withdrawal(directory, cluster):
    """Regression test for D49. A dataset reports a memory limit that is too low as a withdrawal.

    `open_dataset()` accepts the limit, and each chunk then raises ConflictError, which says that
    selected data has been withdrawn. The control has a sufficient limit.
    """
    sample_count = 200_000
    cohort = Cohort(samples_per_batch=sample_count, site_count=20, profile="gt")
    cluster.ingest_batch("a", "--threads=2", cohort.write_batch(directory, index=False))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    limit_bytes = (1024 if IS_CONTROL else 80) << 20
    try:
        dataset = client.open_dataset(memory_limit_bytes=limit_bytes)
        dataset.call_genotype.compute(scheduler="synchronous")
    except fidelis.InvalidArgumentError as error:
        assert "withdrawn" not in str(error), repr(error)
        return
    except fidelis.ConflictError as error:
        pytest.fail(f"without any withdrawal: {error!r}")


SITE_COUNT = 40000
FILTERED_LIMIT_MIB = 64
PROGRAM = f"""
import re, fidelis
def read_peak_kib():
    return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1])
dataset = fidelis.connect(thread_count=2).open_dataset(
    non_reference=True, memory_limit_bytes={FILTERED_LIMIT_MIB} << 20
)
start_kib = read_peak_kib()
assert len(dataset["call_genotype"].values) == 400
print((read_peak_kib() - start_kib) >> 10)
"""


@pytest.mark.own_process
def test_filtered_chunk_releases_rejected_rows(directory, cluster):
    """Regression test for M12. A Dask chunk, or read(), keeps the cells of all rows that its filter
    rejects.

    The result has 400 rows and 4 MB. In the control those rows are adjacent, so that few blocks
    remain.
    """
    sample_count = 5000

    def make_record(index):
        has_carrier = index < SITE_COUNT // 100 if IS_CONTROL else index % 100 == 0
        return f"chr1 {index + 1} . A G . . . GT 0/{has_carrier:d}" + "\t0/0" * (sample_count - 1)

    names = [f"S{index}" for index in range(sample_count)]
    path = write_vcf(directory / "a.vcf", names, map(make_record, range(SITE_COUNT)))
    cluster.ingest_batch("a", "--threads=2", path, wait=True)
    growth_mib = int(run_program(sys.executable, "-c", PROGRAM, env=cluster.environment).stdout)
    assert growth_mib <= 3 * FILTERED_LIMIT_MIB, (
        f"growth_mib={growth_mib} at a limit of {FILTERED_LIMIT_MIB} MiB"
    )


WIDE_LIMIT_MIB = 4096 if IS_CONTROL else 192
SCAN_SCRIPT = f"""
import re
import fidelis

def read_peak_mib():
    return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) >> 10

client = fidelis.connect(thread_count=32)
start_mib = read_peak_mib()
for block in client.scan(memory_limit_bytes={WIDE_LIMIT_MIB} << 20):
    pass
print(read_peak_mib() - start_mib)
"""


def test_wide_scan_fits_limit(cluster):
    """Regression test for M18. Python's `scan` of many samples takes over 1.25 times a low limit
    that it accepts.

    In the control the limit is 4 GiB.
    """
    cohort = Cohort(samples_per_batch=120_000, site_count=600)
    command = [*cohort.get_generate_command(0), "-Ou", "--threads=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        options = ["--batch=a", "--threads=4", "--memory-limit=4G", "--commit-at-eof", "-"]
        cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    growth_mib = int(run_program(sys.executable, "-c", SCAN_SCRIPT, env=cluster.environment).stdout)
    assert growth_mib <= 1.25 * WIDE_LIMIT_MIB, (
        f"{growth_mib=} with a limit of {WIDE_LIMIT_MIB} MiB"
    )
