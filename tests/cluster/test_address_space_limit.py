"""Under `ulimit -v`, a command succeeds or reports the lack of memory."""

import pytest

from harness import Cohort, get_program_path, run_program

STEP_MEBIBYTES = 12
STEP_COUNT = 40


def run_limited(mebibytes, *arguments, **options):
    limit_option = f"--as={mebibytes << 20}"
    return run_program(
        "prlimit", limit_option, get_program_path(), *arguments, check=False, **options
    )


def test_view_ends_with_a_message_and_never_aborts(start_cluster, tmp_path):
    sizes = range(STEP_MEBIBYTES, 512, STEP_MEBIBYTES)
    min_size = next((size for size in sizes if run_limited(size, "--version").returncode == 0), 0)
    if min_size == 0:
        pytest.skip("a sanitizer reserves terabytes of address space")
    cluster = start_cluster()
    cluster.ingest_batch(
        "only", Cohort(samples_per_batch=500, site_count=4000).write_batch(tmp_path)
    )
    arguments = ("view", "--threads=8", "-o", tmp_path / "output.vcf")
    errors = set()
    for step in range(STEP_COUNT):
        size = min_size + step * STEP_MEBIBYTES
        result = run_limited(size, *arguments, env=cluster.environment)
        if result.returncode != 0:
            errors.add((size, result.returncode, result.stderr))
    assert errors
    assert [error for error in errors if error[1] != 1 or "memory" not in error[2]] == []
