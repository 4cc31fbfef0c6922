"""MEM1, MEM4: `ingest --memory-limit 256M` bounds the buffers; what does not fit is spilled.

One site group has a million sites, as in a full-size batch, and each site's INFO compresses to
about 400 bytes, as 150 Float annotations do. In the control it compresses to 4 bytes.
"""

import base64
import os
import random

from common import IS_CONTROL, format_header, run_check, write_vcf

SITE_COUNT = 1_000_000
INFO_LINE = '##INFO=<ID=SCORES,Number=1,Type=String,Description="Annotations">'
LIMIT_MEBIBYTES = 256


def generate_records():
    generator = random.Random(1)
    for position in range(1, SITE_COUNT + 1):
        value = base64.b64encode(generator.randbytes(3 if IS_CONTROL else 399)).decode()
        yield f"chr1\t{position}\t.\tA\tC\t.\t.\tSCORES={value}\tGT\t0/1\t0/0\n"


def check_memory(cluster, directory):
    header = format_header(["chr1"], ["A1", "A2"], [INFO_LINE])
    path = write_vcf(directory / "in.vcf", header, generate_records())
    process = cluster.start_command(
        "ingest", "--batch=week-1", "--threads=2", f"--memory-limit={LIMIT_MEBIBYTES}M", path
    )
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"ingest has wait status={status}"
    peak_mebibytes = usage.ru_maxrss >> 10
    print(f"{peak_mebibytes=}")
    if peak_mebibytes <= 2 * LIMIT_MEBIBYTES:
        return None
    return f"ingest took {peak_mebibytes} MiB with --memory-limit={LIMIT_MEBIBYTES}M"


run_check(check_memory)
