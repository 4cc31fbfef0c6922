"""`view --split-alleles` of tandem repeats with 30 ALT alleles exceeds its memory limit (MEM1).

The control returns the same records as stored rows.
"""

import os
import random
import subprocess
import time

from common import TriggerError, run_reproducer, write_vcf

ALTERNATE_COUNT = 30
SAMPLE_COUNT = 2000
SITE_COUNT = 6000
LIMIT_MIB = 128


def check_promise(cluster, directory, is_control):
    generator = random.Random(1)
    alternates = ",".join("A" + "CT" * count for count in range(1, ALTERNATE_COUNT + 1))
    indexes = range(ALTERNATE_COUNT + 1)
    calls = [f"{first}/{second}" for first in indexes for second in indexes]
    records = (
        f"chr1 {50 * index + 1} . A {alternates} . . . GT "
        + " ".join(generator.choices(calls, k=SAMPLE_COUNT))
        for index in range(SITE_COUNT)
    )
    names = [f"S{index}" for index in range(SAMPLE_COUNT)]
    cluster.ingest_batch("a", "--threads=2", write_vcf(directory / "a.vcf", names, records))
    cluster.wait_for_chunks()
    options = ["--threads=4", f"--memory-limit={LIMIT_MIB}M"]
    options += [] if is_control else ["--split-alleles"]
    process = cluster.start_command("view", *options, stdout=subprocess.PIPE)
    # A slow consumer lets the buffers fill.
    time.sleep(3)
    while process.stdout.read(1 << 20):
        pass
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    return peak_mib > 3 * LIMIT_MIB, f"peak_mib={peak_mib} at a limit of {LIMIT_MIB} MiB"


run_reproducer(check_promise)
