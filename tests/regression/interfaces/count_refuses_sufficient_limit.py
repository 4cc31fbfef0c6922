"""`count` refuses a memory limit well above what it takes (docs/memory.md).

A query is to refuse only a limit below the memory "that no stage can reduce". The limit is 1.5
times the peak of the same query without one; in the control it is 1G.
"""

import os
import subprocess

from common import TriggerError, run_reproducer

from harness import Cohort


def check_promise(cluster, directory, is_control):
    cohort = Cohort(samples_per_batch=300_000, site_count=2700, profile="gt")
    command = [*cohort.get_generate_command(0), "-Ou", "--threads=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        options = ["--batch=a", "--threads=4", "--memory-limit=2G", "--commit-at-eof", "-"]
        cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    # `count` takes its thread count from the affinity.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    process = cluster.start_command("count", stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise TriggerError(f"count ended with status={status}")
    peak_mib = usage.ru_maxrss >> 10
    limit_mib = 1024 if is_control else peak_mib * 3 // 2
    result = cluster.run_command("count", f"--memory-limit={limit_mib}M", check=False)
    return result.returncode != 0, f"{peak_mib=} {limit_mib=} {result.stderr.strip()}"


run_reproducer(check_promise)
