"""Each long structural variant keeps its whole decoded slab in memory until its END (MEM1).

One record in 300 is a long inversion, so the memory of `view` grows with the length of the scan.
The control's inversions are short.
"""

import os
import random
import subprocess

from common import TriggerError, define_key, run_reproducer, write_vcf

SAMPLE_COUNT = 5000
SITE_COUNT = 40000
LIMIT_MIB = 64


def check_promise(cluster, directory, is_control):
    generator = random.Random(1)
    rows = ["\t".join(generator.choices(["0/0", "0/1"], [30, 1], k=SAMPLE_COUNT)) for _ in range(9)]

    def make_record(index):
        position = 500 * index + 1
        end = position + (100 if is_control else 20_000_000)
        columns = "G . . ." if index % 300 else f"<INV> . . END={end}"
        return f"chr1 {position} . A {columns} GT {generator.choice(rows)}"

    names = [f"S{index}" for index in range(SAMPLE_COUNT)]
    keys = [define_key("INFO", "END", 1, "Integer")]
    path = write_vcf(directory / "a.vcf", names, map(make_record, range(SITE_COUNT)), keys)
    cluster.ingest_batch("a", "--threads=2", path, wait=True)
    options = ("-Ou", "--split-alleles", "--threads=2", f"--memory-limit={LIMIT_MIB}M")
    process = cluster.start_command("view", *options, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    return peak_mib > 3 * LIMIT_MIB, f"peak_mib={peak_mib} at a limit of {LIMIT_MIB} MiB"


run_reproducer(check_promise)
