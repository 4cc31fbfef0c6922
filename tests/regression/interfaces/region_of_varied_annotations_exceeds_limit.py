"""`view` of a gene-sized region of annotated batches exceeds its memory limit (MEM1).

The annotations differ from site to site, as real ones do, so they take 1 KB each when compressed.
The site search of every batch returns all of them at once. In the control they are all equal.
"""

import os
import random
import subprocess

from common import TriggerError, define_key, run_reproducer, write_vcf

BATCH_COUNT = 25
SITE_COUNT = 8000
TRANSCRIPT_COUNT = 60
LIMIT_MIB = 192


def make_annotation(generator):
    return ",".join(
        f"C|missense_variant|ENST{index:011}|c.{generator.randrange(9999)}A>C|"
        + "|".join(f"{generator.random():.4f}" for _ in range(6))
        for index in range(TRANSCRIPT_COUNT)
    )


def check_promise(cluster, directory, is_control):
    annotations = (
        make_annotation(random.Random(0 if is_control else index)) for index in range(SITE_COUNT)
    )
    records = [
        f"chr1 {10 * index + 1} . A C . . CSQ={annotation} GT 0/1"
        for index, annotation in enumerate(annotations)
    ]
    lines = [define_key("INFO", "CSQ", ".", "String")]
    for index in range(BATCH_COUNT):
        path = write_vcf(directory / "batch.vcf", [f"S{index}"], records, lines)
        cluster.ingest_batch(f"b{index}", "--threads=2", path)
    cluster.wait_for_chunks()
    options = ["--threads=2", f"--memory-limit={LIMIT_MIB}M", "-Ou", "-r", "chr1:1000-78000"]
    process = cluster.start_command("view", *options, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    return peak_mib > 1.75 * LIMIT_MIB, f"peak_mib={peak_mib} at a limit of {LIMIT_MIB} MiB"


run_reproducer(check_promise)
