"""MEM1: the peak of `calls` stays within 1.25 times a --memory-limit of 64M, whatever the scan's
length.

Trigger: 600,000 sites with one carrier each. Control: the first 5,000 of them.
"""

from common import IS_CONTROL, run_reproducer, write_vcf
from stress_helpers import check_memory_promise


def check_promise(cluster, directory):
    cluster.run_command(
        "ingest",
        "--batch",
        "genome",
        write_vcf(directory / "batch.vcf", ["S0"], range(10, 6_000_010, 10)),
    )
    region = ("-r", "chr1:1-50000") if IS_CONTROL else ()
    return check_memory_promise(cluster, "calls", *region, limit_mebibytes=64)


run_reproducer(check_promise)
