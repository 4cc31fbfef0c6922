"""Hot calls: many users repeat `fidelis calls` on one gene, beside other users' lookups."""

import functools
import hashlib
import math
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenarios.command_line import (
    check_answer,
    digest_gene_output,
    open_reference_gene,
    time_command,
)
from scenarios.hot_region import limit_hot_cores, measure_other_users
from scenarios.report import summarize_latencies
from scenarios.tail_latency import sleep_until
from scenarios.testbed import Testbed


def run_checked_command(testbed: Testbed) -> tuple[str, str]:
    """Returns the gene's region, and the hash of an output that matches the generator's files."""
    with open_reference_gene(testbed) as (gene, output_path):
        contig, positions = gene.list_positions()
        region = f"{contig}:{positions[0]}-{positions[-1]}"
        time_command(testbed, output_path, "calls", "-r", region)
        actual = digest_gene_output(gene, "calls", output_path)
        check_answer(testbed, f"hot-calls: {region}", actual, gene.digest_expected_carriers(None))
        with output_path.open("rb") as output:
            return region, hashlib.file_digest(output, "sha256").hexdigest()


def repeat_command(
    testbed: Testbed, config_path: Path, region: str, start_time: float
) -> list[tuple[float, str]]:
    """Returns the elapsed seconds and the output's hash of each run."""
    runs: list[tuple[float, str]] = []
    sleep_until(start_time)
    while not runs or time.time() < start_time + testbed.store.seconds:
        command = ("calls", "-r", region, f"--config={config_path}")
        run_start_time = time.monotonic()
        output_hash = hashlib.sha256()
        with testbed.store.cluster.start_command(*command, stdout=subprocess.PIPE) as process:
            while process.stdout and (block := process.stdout.read(1 << 20)):
                output_hash.update(block)
        outcome = f"exit_code={process.returncode}" if process.returncode else None
        runs.append((time.monotonic() - run_start_time, outcome or output_hash.hexdigest()))
    return runs


def run_hot_users(testbed: Testbed, region: str, start_time: float) -> list[tuple[float, str]]:
    """Runs this host's share of the users."""
    if testbed.hosts.is_leader and testbed.hosts.host_count > 1:
        return []
    user_count = math.ceil(testbed.arguments.hot_scans / testbed.store.host_count)
    with limit_hot_cores(testbed), ThreadPoolExecutor(user_count) as executor:
        users = [
            executor.submit(repeat_command, testbed, path, region, start_time)
            for path in testbed.store.user_config_paths[:user_count]
        ]
    return [run for user in users for run in user.result()]


def measure_hot_calls(testbed: Testbed, region: str, expected_hash: str, start_time: float) -> None:
    host_runs = testbed.hosts.gather_values(run_hot_users(testbed, region, start_time))
    runs = [run for runs in host_runs for run in runs]
    runs_per_second = len(runs) / (time.time() - start_time)
    for _, outcome in runs:
        if outcome != expected_hash:
            testbed.report.errors.append(f"hot-calls: wrong answer: {outcome} {expected_hash=}")
    figures = summarize_latencies([seconds for seconds, _ in runs])
    testbed.report.add_figures("hot-calls/calls", {"runs_per_second": runs_per_second, **figures})


def run_hot_calls(testbed: Testbed) -> None:
    reference = run_checked_command(testbed) if testbed.hosts.is_leader else None
    region, expected_hash = testbed.hosts.gather_values(reference)[0]
    run_hot_load = functools.partial(measure_hot_calls, testbed, region, expected_hash)
    measure_other_users(testbed, "hot-calls", run_hot_load)
