"""A commit that loses against other commits is retried until it succeeds."""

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


def test_commit_succeeds_after_more_than_a_hundred_conflicts(cluster, tmp_path):
    failpoint_path = tmp_path / "ingest.before_commit"
    failpoint_path.write_text("pause")
    environment = {**cluster.environment, "FIDELIS_FAILPOINT_DIRECTORY": str(tmp_path)}
    process = cluster.start_command(*make_ingest_arguments(tmp_path, "slow"), env=environment)

    def is_paused():
        assert process.poll() is None
        return (
            not failpoint_path.exists() and ") T " in Path(f"/proc/{process.pid}/stat").read_text()
        )

    try:
        for remaining_count in reversed(range(101)):
            wait_until(is_paused, description="the next commit attempt")
            cluster.run_command(*make_ingest_arguments(tmp_path, f"other-{remaining_count}"))
            if remaining_count > 0:
                failpoint_path.write_text("pause")
            process.send_signal(signal.SIGCONT)
        assert process.wait() == 0
    finally:
        process.kill()
    assert "slow" in cluster.run_command("samples").stdout.split()
