"""`count` and `calls` stay within their memory limit."""

import os
import random
import subprocess
import time

import pytest

from harness import Cohort
from harness.errors import TriggerError
from harness.modes import IS_CONTROL
from harness.record_store import RecordStore, ingest_block_cohort
from harness.vcf_text import write_vcf

pytestmark = pytest.mark.timeout(900)


LIMIT_MEBIBYTES = 128


@pytest.mark.own_process
def test_overlapping_records_fit_limit(directory, cluster):
    """Regression test for M3. `count` of 2 samples and 17,000 alleles takes many times its
    `--memory-limit`.

    docs/reference/memory.md: "`--memory-limit` bounds its buffers". `count` buffers, for 16,384
    alleles at a time, a copy of the list of the records that overlap each one. Here 520 blocks
    overlap each allele. In the control, all samples share one block.
    """
    store = RecordStore(cluster, directory)
    ingest_block_cohort(store, has_staggered_blocks=not IS_CONTROL)
    process = store.cluster.start_command(
        "count", "-s", "G0,V0", f"--memory-limit={LIMIT_MEBIBYTES}M", stdout=subprocess.DEVNULL
    )
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise RuntimeError(f"count ended with wait status={status}")
    peak_mebibytes = usage.ru_maxrss // 1024
    print(f"peak_mebibytes={peak_mebibytes}")
    if peak_mebibytes <= 2 * LIMIT_MEBIBYTES:
        return
    pytest.fail(f"count --memory-limit {LIMIT_MEBIBYTES}M has a peak RSS of {peak_mebibytes} MiB")


SITE_COUNT = 15_000
ALLELE_SIZE = 20_000


@pytest.mark.own_process
def test_calls_of_long_alleles_fit_limit(directory, cluster):
    """Regression test for M16. `calls` of insertions that are spelled in bases exceeds its memory
    limit.

    The control runs `count`, which writes the same alleles.
    """
    limit_mib = 128
    sequence = "".join(random.Random(1).choices("ACGT", k=ALLELE_SIZE + SITE_COUNT))
    records = (
        f"chr1 {100 * index + 1} . A A{sequence[index : index + ALLELE_SIZE]} . . . GT 0/1 0/0"
        for index in range(SITE_COUNT)
    )
    path = write_vcf(directory / "a.vcf", ["S1", "S2"], records)
    cluster.ingest_batch("a", "--threads=2", "--memory-limit=256M", path, wait=True)
    path.unlink()
    # These commands take their thread count from the affinity.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    command = "count" if IS_CONTROL else "calls"
    process = cluster.start_command(command, f"--memory-limit={limit_mib}M", stdout=subprocess.PIPE)
    # A slow consumer lets the buffers fill.
    time.sleep(3)
    while process.stdout.read(1 << 20):
        pass
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"{command} ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    assert peak_mib <= 1.5 * limit_mib, f"peak_mib={peak_mib} at a limit of {limit_mib} MiB"


@pytest.mark.own_process
def test_sufficient_limit_is_accepted(cluster):
    """Regression test for D50. `count` refuses a memory limit well above what it takes
    (docs/reference/memory.md).

    A query is to refuse only a limit below the memory "that no stage can reduce". The limit is 1.5
    times the peak of the same query without one; in the control it is 1G.
    """
    cohort = Cohort(samples_per_batch=300_000, site_count=2700, profile="gt")
    command = [*cohort.get_generate_command(0), "-Ou", "--threads=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        options = ["--batch=a", "--threads=4", "--memory-limit=2G", "--commit-at-eof", "-"]
        cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    # `count` takes its thread count from the affinity.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    process = cluster.start_command("count", stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"count ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    limit_mib = 1024 if IS_CONTROL else peak_mib * 3 // 2
    result = cluster.run_command("count", f"--memory-limit={limit_mib}M", check=False)
    assert result.returncode == 0, f"{peak_mib=} {limit_mib=} {result.stderr.strip()}"


@pytest.mark.own_process
def test_ended_reads_are_released(cluster):
    """Regression test for M17. The memory of a query that makes many short reads grows with its
    length.

    `count --carriers` of many small tiles runs a task for each tile and each few sites. In the
    control it counts a twentieth of the gene.
    """
    limit_mib = 64
    cohort = Cohort(samples_per_batch=64_000, site_count=2500, profile="gt", gene_count=1)
    command = [*cohort.get_generate_command(0), "-Ou", "--threads=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        options = ["--batch=a", "--threads=4", "--samples-per-tile=128", "--commit-at-eof", "-"]
        cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    options = ["--carriers", f"--memory-limit={limit_mib}M"]
    options += ["-r", "chr17:43M-43.01M"] if IS_CONTROL else []
    process = cluster.start_command("count", *options, stdout=subprocess.DEVNULL)
    _, wait_status, usage = os.wait4(process.pid, 0)
    if wait_status != 0:
        raise RuntimeError(f"count ended with wait_status={wait_status}")
    peak_mib = usage.ru_maxrss >> 10
    assert peak_mib <= 1.25 * limit_mib, f"{peak_mib=} with a limit of {limit_mib}M"
