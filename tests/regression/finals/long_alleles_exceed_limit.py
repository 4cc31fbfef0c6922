"""MEM1: `count` and `view --no-info` of long alleles accept a memory limit that they exceed.

The sequences of insertions hold nearly all of the site bytes of 80 batches. The control has short
alleles.
"""

import random
import re

from regression.interfaces.common import run_reproducer, write_vcf

from harness import run_program

BATCH_COUNT = 80
SITE_COUNT = 2000
INSERTION_LENGTH = 3000


def check_promise(cluster, directory, is_control):
    generator = random.Random(1)
    records = []
    for index in range(SITE_COUNT):
        bases = "".join(generator.choices("ACGT", k=1 if is_control else INSERTION_LENGTH))
        records.append(f"chr1 {10 * index + 1} . A A{bases} . . . GT 0/1")
    for index in range(BATCH_COUNT):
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
    return is_violated, "; ".join(summaries)


run_reproducer(check_promise)
