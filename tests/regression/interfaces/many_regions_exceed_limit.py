"""`view -R` with 2,000,000 intervals exceeds its memory limit (MEM1). The control has 1,000."""

import os
import subprocess

from common import TriggerError, run_reproducer, write_vcf

LIMIT_MIB = 192


def check_promise(cluster, directory, is_control):
    path = write_vcf(directory / "a.vcf", ["S"], ["chr1 5 . A C . . . GT 0/1"])
    cluster.ingest_batch("a", "--threads=2", path)
    regions_path = directory / "regions.bed"
    with regions_path.open("w") as file:
        for index in range(1000 if is_control else 2_000_000):
            file.write(f"chr1\t{50 * index}\t{50 * index + 10}\n")
    options = ["--threads=2", "--split-alleles", f"--memory-limit={LIMIT_MIB}M"]
    process = cluster.start_command("view", "-R", regions_path, *options, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"view ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    return peak_mib > 1.25 * LIMIT_MIB, f"peak_mib={peak_mib} at a limit of {LIMIT_MIB} MiB"


run_reproducer(check_promise)
