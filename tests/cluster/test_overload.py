"""Coordinators that are short of CPU delay scans, and fail none."""

import json
import os

from harness import Cohort, get_program_path, run_program
from harness.affinity import pin_processes

BATCH_COUNT = 25
SESSION_COUNT = 720


def test_overloaded_coordinators_fail_no_scan(cluster, tmp_path):
    cohort = Cohort(samples_per_batch=4, site_count=20, profile="gt")
    for index in range(BATCH_COUNT):
        cluster.ingest_batch(f"batch-{index}", cohort.write_batch(tmp_path, index, index=False))
    for machine in cluster.get_machine_names():
        pin_processes(
            cluster.get_process_ids(machine, "coordinator"), {max(os.sched_getaffinity(0))}
        )
    # The driver checks each answer against the generator.
    result = run_program(
        get_program_path("fidelis-load"),
        *cohort.get_options(),
        *[f"--config={cluster.config_path}"] * SESSION_COUNT,
        *(f"--batches={BATCH_COUNT}", f"--concurrency={SESSION_COUNT}"),
        *("--classes=genome/gt", "--seconds=2", "--threads=4"),
        check=False,
    )
    errors = [json.loads(line)["error"] for line in result.stdout.splitlines()[1:]]
    assert set(errors) == {""}, result.stderr
    assert result.returncode == 0, result.stderr
