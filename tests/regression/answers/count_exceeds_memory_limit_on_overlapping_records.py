"""MEM1: `count` of 2 samples and 17,000 alleles takes many times its `--memory-limit`.

docs/memory.md: "`--memory-limit` bounds its buffers". `count` buffers, for 16,384 alleles at a
time, a copy of the list of the records that overlap each one. Here 520 blocks overlap each allele.
In the control, all samples share one block.
"""

import os
import subprocess

from common import ingest_block_cohort, run_reproducer

LIMIT_MEBIBYTES = 128


def find_violations(store, is_control):
    ingest_block_cohort(store, has_staggered_blocks=not is_control)
    process = store.cluster.start_command(
        "count", "-s", "G0,V0", f"--memory-limit={LIMIT_MEBIBYTES}M", stdout=subprocess.DEVNULL
    )
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise RuntimeError(f"count ended with wait status={status}")
    peak_mebibytes = usage.ru_maxrss // 1024
    print(f"peak_mebibytes={peak_mebibytes}")
    if peak_mebibytes <= 2 * LIMIT_MEBIBYTES:
        return []
    return [f"count --memory-limit {LIMIT_MEBIBYTES}M has a peak RSS of {peak_mebibytes} MiB"]


run_reproducer(find_violations)
