"""A Dask chunk, or read(), keeps the cells of all rows that its filter rejects (MEM1, API4).

The result has 400 rows and 4 MB. In the control those rows are adjacent, so that few blocks remain.
"""

import sys

from common import run_reproducer, write_vcf

from harness import run_program

SAMPLE_COUNT = 5000
SITE_COUNT = 40000
LIMIT_MIB = 64
PROGRAM = f"""
import resource, fidelis
dataset = fidelis.connect(thread_count=2).open_dataset(
    non_reference=True, memory_limit_bytes={LIMIT_MIB} << 20
)
start_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
assert len(dataset["call_genotype"].values) == 400
print((resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - start_kib) >> 10)
"""


def check_promise(cluster, directory, is_control):
    def make_record(index):
        has_carrier = index < SITE_COUNT // 100 if is_control else index % 100 == 0
        return f"chr1 {index + 1} . A G . . . GT 0/{has_carrier:d}" + "\t0/0" * (SAMPLE_COUNT - 1)

    names = [f"S{index}" for index in range(SAMPLE_COUNT)]
    path = write_vcf(directory / "a.vcf", names, map(make_record, range(SITE_COUNT)))
    cluster.ingest_batch("a", "--threads=2", path, wait=True)
    growth_mib = int(run_program(sys.executable, "-c", PROGRAM, env=cluster.environment).stdout)
    return growth_mib > 3 * LIMIT_MIB, f"growth_mib={growth_mib} at a limit of {LIMIT_MIB} MiB"


run_reproducer(check_promise)
