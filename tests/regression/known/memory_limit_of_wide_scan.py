"""MEM1: `view` of a wide region stays within 1.25 times --memory-limit also with 3 machines down.

This is bench/full_gene.py's case (500,000 samples, 1G) at an eighth of the samples and the limit.
"""

import os
import subprocess

from common import IS_CONTROL, run_reproducer

from harness import get_program_path

LIMIT_MIB = 256 if IS_CONTROL else 128


def measure_peak_mib(cluster):
    options = ["-Ou", f"--memory-limit={LIMIT_MIB}M", "--threads=2", "--unlisted=missing"]
    process = cluster.start_command(
        "view", "-r", "chr17:43.05M-43.15M", *options, stdout=subprocess.DEVNULL
    )
    _, wait_status, usage = os.wait4(process.pid, 0)
    if wait_status != 0:
        raise RuntimeError(f"view ended with wait_status={wait_status}")
    return usage.ru_maxrss // 1024


def check_promise(cluster, directory):
    for batch_index in range(3):
        command = [
            get_program_path("fidelis-generate"),
            "--samples=20000",
            "--sites=9000",
            "--genes=1",
        ]
        command += [f"--batch-index={batch_index}", "-Ou", "--threads=4"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
            options = [
                f"--batch=batch-{batch_index}",
                "--threads=4",
                "--memory-limit=4G",
                "--commit-at-eof",
                "-",
            ]
            cluster.run_command("ingest", *options, stdin=generator.stdout)
    cluster.wait_for_chunks()
    cluster.run_command("admin", "pause-maintenance")
    peaks = {"healthy": measure_peak_mib(cluster)}
    if not IS_CONTROL:
        cluster.kill_machines(cluster.get_machine_names()[-3:])
        peaks["3 machines down"] = measure_peak_mib(cluster)
    return max(
        peaks.values()
    ) > 1.25 * LIMIT_MIB, f"peak RSS in MiB with a limit of {LIMIT_MIB}: {peaks}"


run_reproducer(check_promise, machine_count=12)
