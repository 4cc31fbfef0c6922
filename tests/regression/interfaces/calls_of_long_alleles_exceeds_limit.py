"""`calls` of insertions that are spelled in bases exceeds its memory limit (MEM1).

The control runs `count`, which writes the same alleles.
"""

import os
import random
import subprocess
import time

from common import TriggerError, run_reproducer, write_vcf

SITE_COUNT = 15_000
ALLELE_SIZE = 20_000
LIMIT_MIB = 128


def check_promise(cluster, directory, is_control):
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
    command = "count" if is_control else "calls"
    process = cluster.start_command(command, f"--memory-limit={LIMIT_MIB}M", stdout=subprocess.PIPE)
    # A slow consumer lets the buffers fill.
    time.sleep(3)
    while process.stdout.read(1 << 20):
        pass
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"{command} ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    return peak_mib > 1.5 * LIMIT_MIB, f"peak_mib={peak_mib} at a limit of {LIMIT_MIB} MiB"


run_reproducer(check_promise)
