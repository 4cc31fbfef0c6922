"""An ingest succeeds however many other batches are committed or withdrawn meanwhile."""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_until
from harness.small_vcf import write_small_vcf


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def make_ingest_arguments(directory, name):
    path = write_small_vcf(directory / f"{name}.vcf", [name], site_count=2)
    return ["ingest", "--batch", name, "--threads=1", path]


def test_fifty_concurrent_ingests_succeed(cluster, tmp_path):
    names = [f"concurrent-{index}" for index in range(50)]
    with ThreadPoolExecutor(len(names)) as pool:
        list(
            pool.map(
                lambda name: cluster.run_command(*make_ingest_arguments(tmp_path, name)), names
            )
        )
    assert set(names) <= set(cluster.run_command("samples").stdout.split())


def ingest_with_pauses(cluster, directory, name, failpoint, pause_count, run_during_pause):
    """Calls `run_during_pause` with an index at each of the first hits of `failpoint`."""
    failpoint_path = directory / failpoint
    failpoint_path.write_text("pause")
    environment = {**cluster.environment, "FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    process = cluster.start_command(*make_ingest_arguments(directory, name), env=environment)

    def is_paused():
        assert process.poll() is None
        return (
            not failpoint_path.exists() and ") T " in Path(f"/proc/{process.pid}/stat").read_text()
        )

    try:
        for remaining_count in reversed(range(pause_count)):
            wait_until(is_paused, description=f"the next hit of {failpoint}")
            run_during_pause(remaining_count)
            if remaining_count > 0:
                failpoint_path.write_text("pause")
            process.send_signal(signal.SIGCONT)
        assert process.wait() == 0
    finally:
        process.kill()
    assert name in cluster.run_command("samples").stdout.split()


def test_commit_succeeds_after_more_than_a_hundred_conflicts(cluster, tmp_path):
    def commit_other_batch(index):
        cluster.run_command(*make_ingest_arguments(tmp_path, f"other-{index}"))

    ingest_with_pauses(cluster, tmp_path, "slow", "ingest.before_commit", 101, commit_other_batch)


def test_ingest_succeeds_while_the_compared_batches_are_withdrawn(cluster, tmp_path):
    def withdraw_first_batch(_):
        name = cluster.run_command("batches").stdout.split()[0]
        cluster.run_command("withdraw", "--yes", f"--batch={name}")

    for index in range(3):
        cluster.run_command(*make_ingest_arguments(tmp_path, f"mistake-{index}"))
    failpoint = "ingest.before_comparison"
    ingest_with_pauses(cluster, tmp_path, "correct", failpoint, 3, withdraw_first_batch)
