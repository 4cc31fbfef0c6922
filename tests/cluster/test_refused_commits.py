"""Requests that a cluster cannot complete are refused, and block nothing else."""

import itertools

from harness.chunk_files import get_chunk_machine, list_chunk_files
from harness.forced_recoveries import ingest_samples
from harness.small_vcf import write_small_vcf


def test_commit_of_parts_is_refused_without_enough_machines(start_cluster, tmp_path):
    """Regression test for H133. The stripe has 7 slots, and 6 machines remain."""
    cluster = start_cluster(machine_count=10)
    samples = [f"S{index}" for index in range(16)]
    path = write_small_vcf(tmp_path / "a.vcf", samples)
    cluster.ingest_batch("a", "--part=1/1", "--samples-per-tile=2", path)
    machines = cluster.get_machine_names()
    cluster.run_command("admin", "drain", machines[-1])
    cluster.run_command("admin", "pause-maintenance")
    holders = {get_chunk_machine(path) for path in list_chunk_files(cluster)}
    cluster.kill_machines(sorted(holders - {machines[-1]})[:3])

    result = cluster.run_command("ingest", "--batch=a", "--commit", check=False)
    assert result.returncode == 1 and "keeps its parts" in result.stderr, result.stderr
    assert "required_machine_count=7 usable_machine_count=6" in result.stderr
    cluster.start_cluster()
    cluster.run_command("ingest", "--batch=a", "--commit")
    assert cluster.run_command("samples").stdout.split() == samples


def test_full_catalog_is_backed_up(start_cluster, tmp_path):
    """Regression test for H156. The event that fills etcd cannot be published."""
    cluster = start_cluster(coordinator_options={"etcd.quota_bytes": 200_000})
    ingest_samples(cluster, "a", ["A"])
    for index in itertools.count():
        result = cluster.run_command("freeze", "create", f"f{index:0190}", check=False)
        if result.returncode != 0:
            break
    assert "database space exceeded" in result.stderr
    cluster.run_command("backup", "create", tmp_path / "backup")
    cluster.run_command("backup", "verify", tmp_path / "backup")
