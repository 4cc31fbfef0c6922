"""MEM1: `view` of large sites among many small ones accepts a memory limit that it exceeds.

The estimate takes the mean size of a site chunk's sites. Each of 80 batches has 200 sites with a
long annotation in the region, and 20,000 without one after it. The control has only the former.
"""

import random
import re

from regression.interfaces.common import define_key, run_reproducer, write_vcf

from harness import run_program

BATCH_COUNT = 80


def check_promise(cluster, directory, is_control):
    generator = random.Random(1)
    values = [f"CSQ={generator.randbytes(10_000).hex()}" for _ in range(200)]
    values += [] if is_control else ["."] * 20_000
    records = [
        f"chr1 {10 * index + 1} . A C . . {info} GT 0/1" for index, info in enumerate(values)
    ]
    lines = [define_key("INFO", "CSQ", ".", "String")]
    for index in range(BATCH_COUNT):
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
    return peak_mib > 1.5 * limit_mib, f"{peak_mib=} at {limit_mib=}"


run_reproducer(check_promise)
