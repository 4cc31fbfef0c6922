"""MEM1: GT of many samples exceeds 1.25 times --memory-limit when sample-major chunks serve it.

They do so while machines are down, and with --layout sample. The control reads the other layout.
"""

import os
import subprocess

from common import IS_CONTROL, run_reproducer

from harness import Cohort

LIMIT_MIB = 80


def check_promise(cluster, directory):
    cohort = Cohort(samples_per_batch=30_000, site_count=3000)
    command = [*cohort.get_generate_command(0), "-Ou", "--threads=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        options = [
            "--batch=a",
            "--threads=4",
            "--memory-limit=8G",
            "--extent-size=64K",
            "--commit-at-eof",
            "-",
        ]
        cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    expected_path, path = directory / "expected.pgen", directory / "actual.pgen"
    options = [f"--layout={'position' if IS_CONTROL else 'sample'}", f"--memory-limit={LIMIT_MIB}M"]
    process = cluster.start_command("view", "--threads=2", "-o", path, *options)
    _, wait_status, usage = os.wait4(process.pid, 0)
    cluster.run_command("view", "--threads=2", "-o", expected_path)
    if wait_status != 0 or path.read_bytes() != expected_path.read_bytes():
        return True, f"the PGEN differs: {wait_status=}"
    peak_mib = usage.ru_maxrss >> 10
    return peak_mib > 1.25 * LIMIT_MIB, f"{peak_mib=} with a limit of {LIMIT_MIB}M"


run_reproducer(check_promise)
