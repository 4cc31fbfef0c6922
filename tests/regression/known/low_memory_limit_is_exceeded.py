"""MEM1: a query stays within 1.25 times --memory-limit, or refuses it and names one that holds.

The limits are below what 120,000 samples take, or 32 threads. With --control they are 1G.
"""

import os
import re
import subprocess

from common import IS_CONTROL, run_reproducer

from harness import Cohort

BATCHES = {
    "wide": (Cohort(samples_per_batch=120_000, site_count=100), 1),
    "long": (Cohort(samples_per_batch=2000, site_count=10_000), 0),
}
QUERIES = [
    (32, ["view", "--batch=wide", "-Ou"]),
    (128, ["view", "--batch=long", "-Ou", "--layout=sample", "--threads=32"]),
]


def run_query(cluster, arguments, limit_mib):
    """Returns the peak RSS in MiB, and the message of a failure."""
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    process = cluster.start_command(*arguments, f"--memory-limit={limit_mib}M", **pipes)
    message = process.stderr.read()
    _, wait_status, usage = os.wait4(process.pid, 0)
    return usage.ru_maxrss >> 10, message if wait_status != 0 else None


def check_promise(cluster, directory):
    for name, (cohort, batch_index) in BATCHES.items():
        command = [*cohort.get_generate_command(batch_index), "-Ou", "--threads=2"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
            options = [
                f"--batch={name}",
                "--threads=4",
                "--memory-limit=2G",
                "--commit-at-eof",
                "-",
            ]
            cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    results = []
    for low_limit_mib, arguments in QUERIES:
        limit_mib = 1024 if IS_CONTROL else low_limit_mib
        peak_mib, message = run_query(cluster, arguments, limit_mib)
        if message is not None and not IS_CONTROL:
            limit_mib = int(re.search(r"at least --memory-limit (\d+)M", message)[1])
            peak_mib, message = run_query(cluster, arguments, limit_mib)
        if message is not None:
            raise RuntimeError(message)
        results.append((limit_mib, peak_mib))
    is_violated = any(peak_mib > 1.25 * limit_mib for limit_mib, peak_mib in results)
    return is_violated, f"limits and peaks in MiB: {results}"


run_reproducer(check_promise)
