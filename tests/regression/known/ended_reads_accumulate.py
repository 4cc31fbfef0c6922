"""MEM1: the memory of a query that makes many short reads grows with its length.

`count --carriers` of many small tiles runs a task for each tile and each few sites. With --control
it counts a twentieth of the gene.
"""

import os
import subprocess

from common import IS_CONTROL, run_reproducer

from harness import Cohort

LIMIT_MIB = 64


def check_promise(cluster, directory):
    cohort = Cohort(samples_per_batch=64_000, site_count=2500, profile="gt", gene_count=1)
    command = [*cohort.get_generate_command(0), "-Ou", "--threads=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        options = ["--batch=a", "--threads=4", "--samples-per-tile=128", "--commit-at-eof", "-"]
        cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    options = ["--carriers", f"--memory-limit={LIMIT_MIB}M"]
    options += ["-r", "chr17:43M-43.01M"] if IS_CONTROL else []
    process = cluster.start_command("count", *options, stdout=subprocess.DEVNULL)
    _, wait_status, usage = os.wait4(process.pid, 0)
    if wait_status != 0:
        raise RuntimeError(f"count ended with wait_status={wait_status}")
    peak_mib = usage.ru_maxrss >> 10
    return peak_mib > 1.25 * LIMIT_MIB, f"{peak_mib=} with a limit of {LIMIT_MIB}M"


run_reproducer(check_promise)
