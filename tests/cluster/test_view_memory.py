"""`view` of many samples or regions stays within its memory limit."""

import os
import random
import re
import statistics
import subprocess
import time

import pytest

from harness import Cohort, get_program_path, run_program
from harness.errors import PromiseViolationError, TriggerError
from harness.modes import IS_CONTROL
from harness.vcf_text import define_key, write_vcf

pytestmark = pytest.mark.timeout(900)


KEY_NUMBERS = {"AD": "R", "DP": 1, "GQ": 1, "PL": "G"}


def generate_cell(generator):
    genotype = generator.choice(["0/0"] * 18 + ["0/1", "1/1"])
    return "{}:{},0:{}:{}:0,{},{}".format(
        genotype, *map(generator.randrange, [40, 40, 99, 99, 900])
    )


def test_compressed_view_fits_low_limit(directory, start_cluster):
    """Regression test for M33. `view -Oz` of a few batches exceeds 1.25 times a low memory limit
    that it accepts.

    Three batches have 10,000 samples each, with 5 FORMAT fields, and 3 machines are down. The
    estimate omits compressed output, and 64M is accepted without the allowance for failed machines.
    The control has a limit of 128M.
    """
    site_count = 200
    sample_count = 10_000
    cluster = start_cluster(machine_count=9)
    generator = random.Random(1)
    rows = [" ".join(generate_cell(generator) for _ in range(sample_count)) for _ in range(7)]
    records = [
        f"chr1 {10 * index + 1} . A C . . . GT:AD:DP:GQ:PL {generator.choice(rows)}"
        for index in range(site_count)
    ]
    lines = [define_key("FORMAT", name, number, "Integer") for name, number in KEY_NUMBERS.items()]
    for name in "abc":
        sample_names = [f"{name}{index}" for index in range(sample_count)]
        path = write_vcf(directory / "batch.vcf", sample_names, records, lines)
        cluster.ingest_batch(name, "--threads=2", path)
    cluster.wait_for_chunks()
    cluster.kill_machines(cluster.get_machine_names()[-3:])

    def run_view(limit_mib):
        return run_program(
            *("/usr/bin/time", "--format=%M", cluster.program_path, "view", "-Oz"),
            *("-o/dev/null", f"--memory-limit={limit_mib}M"),
            env=cluster.environment,
            check=False,
        )

    match = re.search(r"at least --memory-limit (\d+)M", run_view(64).stderr)
    limit_mib = 128 if IS_CONTROL else int(match[1]) if match else 64
    peaks_mib = []
    for _ in range(5):
        result = run_view(limit_mib)
        result.check_returncode()
        peaks_mib.append(int(result.stderr.split()[-1]) >> 10)
    if statistics.median(peaks_mib) > 1.25 * limit_mib:
        raise PromiseViolationError(f"{peaks_mib=} at {limit_mib=}")


def test_least_limit_includes_predictor_fields(cluster):
    """Regression test for M36. GQ is decoded from GT, AD and PL, whose compressed bytes the least
    limit omitted, so a scan of GQ or with `--min-gq` took 1.37 times a limit that it accepted.
    """
    command = [*Cohort(samples_per_batch=60_000, site_count=160).get_generate_command(0), "-Ou"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        options = ["--batch=a", "--threads=2", "--commit-at-eof", "-"]
        cluster.run_command("ingest", *options, stdin=generator.stdout)

    def find_least_limit(*options):
        arguments = ["view", "-Ou", "-o/dev/null", "--memory-limit=64M", *options]
        message = cluster.run_command(*arguments, check=False).stderr
        return re.findall(r"at least --memory-limit (\d+)M", message)

    expected = find_least_limit("--fields=GT,AD,PL,GQ")
    assert len(expected) == 1
    assert find_least_limit("--fields=GQ") == expected
    assert find_least_limit("--fields=GT", "--min-gq=25") == expected


def run_view(cluster, limit_mib):
    """Returns the peak RSS in MiB, and the message of a failure."""
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    process = cluster.start_command("view", "-Ou", f"--memory-limit={limit_mib}M", **pipes)
    message = process.stderr.read()
    _, status, usage = os.wait4(process.pid, 0)
    return usage.ru_maxrss >> 10, message if status != 0 else None


@pytest.mark.own_process
def test_minimum_limit_includes_sample_names(directory, cluster):
    """Regression test for M21. The least memory limit that `view` names does not hold for long
    sample names.

    The names have 64 characters, as those of `fidelis-generate --realistic` do; in the control, 8.
    """
    sample_count = 300_000
    names = (str(index).rjust(8 if IS_CONTROL else 64, "s") for index in range(sample_count))
    records = (f"chr1 {index + 1} . A C . . . GT" + " 0/1" * sample_count for index in range(10))
    cluster.ingest_batch("a", "--threads=2", write_vcf(directory / "a.vcf", names, records))
    cluster.wait_for_chunks()
    limit_mib = 64
    peak_mib, message = run_view(cluster, limit_mib)
    if message is not None:
        limit_mib = int(re.search(r"at least --memory-limit (\d+)M", message)[1])
        peak_mib, message = run_view(cluster, limit_mib)
    if message is not None:
        raise TriggerError(message)
    assert peak_mib <= 1.25 * limit_mib, f"peak_mib={peak_mib} at a limit of {limit_mib} MiB"


@pytest.mark.own_process
def test_many_regions_fit_limit(directory, cluster):
    """Regression test for M22. `view -R` with 2,000,000 intervals exceeds its memory limit. The
    control has 1,000.
    """
    limit_mib = 192
    path = write_vcf(directory / "a.vcf", ["S"], ["chr1 5 . A C . . . GT 0/1"])
    cluster.ingest_batch("a", "--threads=2", path)
    regions_path = directory / "regions.bed"
    with regions_path.open("w") as file:
        for index in range(1000 if IS_CONTROL else 2_000_000):
            file.write(f"chr1\t{50 * index}\t{50 * index + 10}\n")
    options = ["--threads=2", "--split-alleles", f"--memory-limit={limit_mib}M"]
    process = cluster.start_command("view", "-R", regions_path, *options, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    assert peak_mib <= 1.25 * limit_mib, f"peak_mib={peak_mib} at a limit of {limit_mib} MiB"


def measure_least_limit(cluster, limit_mib, path, options):
    """Returns `limit_mib`, or the limit that its refusal names, and the peak at that limit."""

    def run_count(check):
        return run_program(
            *("/usr/bin/time", "--format=%M", cluster.program_path, "count", "-R", path, *options),
            f"--memory-limit={limit_mib}M",
            env=cluster.environment,
            check=check,
        )

    result = run_count(check=False)
    if match := re.search(r"at least --memory-limit (\d+)M", result.stderr):
        limit_mib = int(match[1])
        result = run_count(check=True)
    result.check_returncode()
    return limit_mib, int(result.stderr.split()[-1]) >> 10


def test_merged_regions_fit_limit(directory, cluster):
    """Regression test for M25. `-R` with millions of intervals still exceeds an accepted memory
    limit.

    The least limit counts only the ranges that remain after merging and after `--shard`. The
    control gives the queries a limit of 512M.
    """
    records = [f"chr1 {position} . A C . . . GT 0/1" for position in range(1, 9_000_000, 1000)]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["sample"], records))
    cluster.run_command("freeze", "create", "release")
    results = {}
    for name, step, interval_count, options in (
        ("adjacent", 1, 4_500_000, []),
        ("shard", 2, 4_500_000, ["--freeze=release", "--shard=10/20"]),
    ):
        path = directory / "regions.bed"
        with path.open("w") as file:
            starts = range(0, step * interval_count, step)
            file.writelines(f"chr1\t{start}\t{start + 1}\n" for start in starts)
        results[name] = measure_least_limit(cluster, 512 if IS_CONTROL else 96, path, options)
    is_violated = any(peak_mib > 1.25 * limit_mib for limit_mib, peak_mib in results.values())
    assert not is_violated, f"limits and peaks in MiB: {results}"


ALTERNATE_COUNT = 30


@pytest.mark.own_process
def test_split_view_fits_limit(directory, cluster):
    """Regression test for M11. `view --split-alleles` of tandem repeats with 30 ALT alleles exceeds
    its memory limit.

    The control returns the same records as stored rows.
    """
    limit_mib = 128
    site_count = 6000
    sample_count = 2000
    generator = random.Random(1)
    alternates = ",".join("A" + "CT" * count for count in range(1, ALTERNATE_COUNT + 1))
    indexes = range(ALTERNATE_COUNT + 1)
    calls = [f"{first}/{second}" for first in indexes for second in indexes]
    records = (
        f"chr1 {50 * index + 1} . A {alternates} . . . GT "
        + " ".join(generator.choices(calls, k=sample_count))
        for index in range(site_count)
    )
    names = [f"S{index}" for index in range(sample_count)]
    cluster.ingest_batch("a", "--threads=2", write_vcf(directory / "a.vcf", names, records))
    cluster.wait_for_chunks()
    options = ["--threads=4", f"--memory-limit={limit_mib}M"]
    options += [] if IS_CONTROL else ["--split-alleles"]
    process = cluster.start_command("view", *options, stdout=subprocess.PIPE)
    # A slow consumer lets the buffers fill.
    time.sleep(3)
    while process.stdout.read(1 << 20):
        pass
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    assert peak_mib <= 3 * limit_mib, f"peak_mib={peak_mib} at a limit of {limit_mib} MiB"


@pytest.mark.own_process
def test_degraded_genotype_scan_fits_limit(directory, cluster):
    """Regression test for M19. GT of many samples exceeds 1.25 times --memory-limit when
    sample-major chunks serve it.

    They do so while machines are down, and with --layout sample. The control reads the other
    layout.
    """
    limit_mib = 80
    cohort = Cohort(samples_per_batch=30_000, site_count=3000)
    command = [*cohort.get_generate_command(0), "-Ou", "--threads=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        options = [
            "--batch=a",
            "--threads=4",
            "--memory-limit=8G",
            "--extent-size=64K",
            "--commit-at-eof",
            "-",
        ]
        cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    expected_path, path = directory / "expected.pgen", directory / "actual.pgen"
    options = [f"--layout={'position' if IS_CONTROL else 'sample'}", f"--memory-limit={limit_mib}M"]
    process = cluster.start_command("view", "--threads=2", "-o", path, *options)
    _, wait_status, usage = os.wait4(process.pid, 0)
    cluster.run_command("view", "--threads=2", "-o", expected_path)
    if wait_status != 0 or path.read_bytes() != expected_path.read_bytes():
        pytest.fail(f"the PGEN differs: {wait_status=}")
    peak_mib = usage.ru_maxrss >> 10
    assert peak_mib <= 1.25 * limit_mib, f"{peak_mib=} with a limit of {limit_mib}M"


BATCHES = {
    "wide": (Cohort(samples_per_batch=120_000, site_count=100), 1),
    "long": (Cohort(samples_per_batch=2000, site_count=10_000), 0),
}
QUERIES = [
    (32, ["view", "--batch=wide", "-Ou"]),
    (128, ["view", "--batch=long", "-Ou", "--layout=sample", "--threads=32"]),
]


def run_query(cluster, arguments, limit_mib):
    """Returns the peak RSS in MiB, and the message of a failure."""
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    process = cluster.start_command(*arguments, f"--memory-limit={limit_mib}M", **pipes)
    message = process.stderr.read()
    _, wait_status, usage = os.wait4(process.pid, 0)
    return usage.ru_maxrss >> 10, message if wait_status != 0 else None


@pytest.mark.own_process
def test_low_limit_holds_or_is_refused(cluster):
    """Regression test for M14. A query stays within 1.25 times --memory-limit, or refuses it and
    names one that holds.

    The limits are below what 120,000 samples take, or 32 threads. In the control they are 1G.
    """
    for name, (cohort, batch_index) in BATCHES.items():
        command = [*cohort.get_generate_command(batch_index), "-Ou", "--threads=2"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
            options = [
                f"--batch={name}",
                "--threads=4",
                "--memory-limit=2G",
                "--commit-at-eof",
                "-",
            ]
            cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    results = []
    for low_limit_mib, arguments in QUERIES:
        limit_mib = 1024 if IS_CONTROL else low_limit_mib
        peak_mib, message = run_query(cluster, arguments, limit_mib)
        if message is not None and not IS_CONTROL:
            limit_mib = int(re.search(r"at least --memory-limit (\d+)M", message)[1])
            peak_mib, message = run_query(cluster, arguments, limit_mib)
        if message is not None:
            raise RuntimeError(message)
        results.append((limit_mib, peak_mib))
    is_violated = any(peak_mib > 1.25 * limit_mib for limit_mib, peak_mib in results)
    assert not is_violated, f"limits and peaks in MiB: {results}"


WIDE_LIMIT_MIB = 256 if IS_CONTROL else 128


def measure_peak_mib(cluster):
    options = ["-Ou", f"--memory-limit={WIDE_LIMIT_MIB}M", "--threads=2", "--unlisted=missing"]
    process = cluster.start_command(
        "view", "-r", "chr17:43.05M-43.15M", *options, stdout=subprocess.DEVNULL
    )
    _, wait_status, usage = os.wait4(process.pid, 0)
    if wait_status != 0:
        raise RuntimeError(f"view ended with wait_status={wait_status}")
    return usage.ru_maxrss // 1024


@pytest.mark.own_process
def test_wide_scan_fits_limit(start_cluster):
    """Regression test for M2. `view` of a wide region stays within 1.25 times --memory-limit also
    with 3 machines down.

    This is the case of one gene (500,000 samples, 1G) at an eighth of the samples and the limit.
    """
    cluster = start_cluster(machine_count=12)
    for batch_index in range(3):
        command = [
            get_program_path("fidelis-generate"),
            "--samples=20000",
            "--sites=9000",
            "--genes=1",
        ]
        command += [f"--batch-index={batch_index}", "-Ou", "--threads=4"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
            options = [
                f"--batch=batch-{batch_index}",
                "--threads=4",
                "--memory-limit=4G",
                "--commit-at-eof",
                "-",
            ]
            cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    cluster.run_command("admin", "pause-maintenance")
    peaks = {"healthy": measure_peak_mib(cluster)}
    if not IS_CONTROL:
        cluster.kill_machines(cluster.get_machine_names()[-3:])
        peaks["3 machines down"] = measure_peak_mib(cluster)
    assert max(peaks.values()) <= 1.25 * WIDE_LIMIT_MIB, (
        f"peak RSS in MiB with a limit of {WIDE_LIMIT_MIB}: {peaks}"
    )
