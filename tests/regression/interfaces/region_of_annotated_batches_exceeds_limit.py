"""`view` of a short region of annotated batches exceeds its memory limit (MEM1).

The nodes return the sites of such a region with its search, and the client decodes them at once.
The control reads the whole contig, which has more sites.
"""

import os
import subprocess

from common import TriggerError, define_key, run_reproducer, write_vcf

BATCH_COUNT = 25
SITE_COUNT = 4000
TRANSCRIPT_COUNT = 120
LIMIT_MIB = 128


def check_promise(cluster, directory, is_control):
    annotation = ",".join(
        f"C|missense_variant|MODERATE|BRCA1|ENSG00000012048|Transcript|ENST{index:011}"
        for index in range(TRANSCRIPT_COUNT)
    )
    records = [
        f"chr1 {10 * index + 1} . A C . . CSQ={annotation}|c.{index}A>C GT 0/1"
        for index in range(SITE_COUNT)
    ]
    lines = [define_key("INFO", "CSQ", ".", "String")]
    for index in range(BATCH_COUNT):
        path = write_vcf(directory / "batch.vcf", [f"S{index}"], records, lines)
        cluster.ingest_batch(f"b{index}", "--threads=2", path)
    cluster.wait_for_chunks()
    region = "chr1" if is_control else "chr1:1000-31000"
    options = ["--threads=2", f"--memory-limit={LIMIT_MIB}M", "-Ou", "-r", region]
    process = cluster.start_command("view", *options, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    return peak_mib > 3 * LIMIT_MIB, f"peak_mib={peak_mib} at a limit of {LIMIT_MIB} MiB"


run_reproducer(check_promise)
