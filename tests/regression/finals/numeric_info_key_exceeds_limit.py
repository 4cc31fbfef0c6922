"""MEM1: `view --info` of numeric keys accepts a memory limit that it exceeds.

One Float vector holds nearly all of the site bytes of 80 batches. The control omits --info, and so
reads the same data.
"""

import random
import re

from regression.interfaces.common import define_key, run_reproducer, write_vcf

from harness import run_program

BATCH_COUNT = 80
SITE_COUNT = 2000
VALUE_COUNT = 300


def check_promise(cluster, directory, is_control):
    generator = random.Random(1)
    records = []
    for index in range(SITE_COUNT):
        values = ",".join(f"{generator.random():.6f}" for _ in range(VALUE_COUNT))
        records.append(f"chr1 {10 * index + 1} . A C . . SCORES={values} GT 0/1")
    lines = [define_key("INFO", "SCORES", ".", "Float")]
    for index in range(BATCH_COUNT):
        path = write_vcf(directory / "batch.vcf", [f"S{index}"], records, lines)
        cluster.ingest_batch(f"b{index}", "--threads=2", path)
    cluster.wait_for_chunks()

    def run_view(limit_mib):
        return run_program(
            *("/usr/bin/time", "--format=%M", cluster.program_path, "view", "--threads=2", "-Ou"),
            *("-o/dev/null", f"--memory-limit={limit_mib}M"),
            *([] if is_control else ["--info=SCORES"]),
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
