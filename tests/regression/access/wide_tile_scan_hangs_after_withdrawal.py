"""WDR2: until the erasure, a scan of the other samples hangs on a tile with wide records.

docs/guarantees.md: "P1 to P5 hold for every other sample while its cells are erased."

A tile of 256 samples has 64 records with 61 alleles and PL. After one sample is withdrawn, only the
nodes' tasks can read it, and one frame of their result exceeds the 32 MiB limit of a response. With
--control, the query excludes that sample, which is not withdrawn.
"""

import subprocess
import time

import numpy
from common import GENOTYPE_DEFINITION, run_reproducer, start_cluster, write_vcf

HEADER = [
    "##contig=<ID=chr1,length=100000>",
    GENOTYPE_DEFINITION,
    '##FORMAT=<ID=PL,Number=G,Type=Integer,Description="Likelihoods">',
]
SAMPLES = [f"S{index}" for index in range(256)]
SITE_COUNT, ALLELE_COUNT = 64, 61
# Three times the client's retry timeout.
TIMEOUT_SECONDS = 90


def make_record(position, generator):
    alternates = ",".join("A" + "CA" * count for count in range(1, ALLELE_COUNT))
    likelihoods = generator.integers(
        0, 3000, (len(SAMPLES), ALLELE_COUNT * (ALLELE_COUNT + 1) // 2)
    )
    cells = " ".join("0/1:" + ",".join(map(str, values)) for values in likelihoods.tolist())
    return f"chr1 {position} . A {alternates} . . . GT:PL {cells}"


def check_promise(directory, is_control):
    generator = numpy.random.default_rng(1)
    records = [make_record(1000 * (index + 1), generator) for index in range(SITE_COUNT)]
    path = write_vcf(directory / "input.vcf", HEADER, SAMPLES, records)
    with start_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", "--samples-per-tile=256", "--threads=4", path, wait=True)
        cluster.run_command("admin", "pause-maintenance")
        if not is_control:
            cluster.run_command("withdraw", "--yes", SAMPLES[0])
        start_time = time.monotonic()
        query = ("view", "-H", "--threads=4", "-s", f"^{SAMPLES[0]}")
        try:
            result = cluster.run_command(*query, check=False, timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired as error:
            return [
                f"`view` still runs after {TIMEOUT_SECONDS} s: {error.stdout=} {error.stderr=}"[
                    :200
                ]
            ]
        print(f"elapsed_seconds={time.monotonic() - start_time:.1f}")
    if result.returncode != 0 or result.stdout.count("\n") != SITE_COUNT:
        return [f"`view` has exit_code={result.returncode}: {result.stderr[:200]!r}"]
    return []


run_reproducer(check_promise, "the scan returns every record")
