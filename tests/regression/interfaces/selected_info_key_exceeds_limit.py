"""`view --info=CSQ` of many annotated batches accepts a memory limit that it exceeds (MEM1).

The selected key holds nearly all of the stored site bytes. The control omits --info, and so reads
the same data.
"""

import os
import random
import re
import subprocess

from regression.interfaces.common import TriggerError, define_key, run_reproducer, write_vcf

BATCH_COUNT = 80
SITE_COUNT = 2000


def check_promise(cluster, directory, is_control):
    generator = random.Random(1)
    records = [
        f"chr1 {10 * index + 1} . A C . . CSQ={generator.randbytes(1000).hex()} GT 0/1"
        for index in range(SITE_COUNT)
    ]
    lines = [define_key("INFO", "CSQ", ".", "String")]
    for index in range(BATCH_COUNT):
        path = write_vcf(directory / "batch.vcf", [f"S{index}"], records, lines)
        cluster.ingest_batch(f"b{index}", "--threads=2", path)
    cluster.wait_for_chunks()
    options = ["--threads=2", "-Ou", *([] if is_control else ["--info=CSQ"])]
    refusal = cluster.run_command(
        "view", *options, "--memory-limit=64M", "-o/dev/null", check=False
    )
    match = re.search(r"--memory-limit (\d+)M", refusal.stderr)
    limit_mib = int(match[1]) if match else 64
    process = cluster.start_command(
        "view", *options, f"--memory-limit={limit_mib}M", stdout=subprocess.DEVNULL
    )
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    return peak_mib > 1.5 * limit_mib, f"peak_mib={peak_mib} at a limit of {limit_mib} MiB"


run_reproducer(check_promise)
