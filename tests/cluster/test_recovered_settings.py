"""A catalog recovery restores the decisions of an administrator."""

import shutil
import subprocess

import pytest

from harness import wait_until
from harness.catalog_faults import delete_etcd_data, fork_history, lose_and_recover_catalog
from harness.rpc import parse_fields
from harness.small_vcf import write_small_vcf


def test_recovery_keeps_accepted_damage_but_accepts_no_later_loss(start_cluster, tmp_path):
    """Regression test for D106."""
    cluster = start_cluster(machine_count=8)

    def ingest_batch(name):
        path = write_small_vcf(tmp_path / f"{name}.vcf", [name])
        return cluster.run_command("ingest", f"--batch={name}", path, check=False)

    ingest_batch("lost").check_returncode()
    cluster.wait_for_chunks()
    cluster.stop_cluster()
    # One parity chunk is too little for a read, but lets the recovery keep the batch.
    for path in cluster.directory.glob("machines/*/chunks/*/*.chunk"):
        if path.name.split("-")[2] != "4":
            path.unlink()
    cluster.start_cluster()
    wait_until(lambda: "sites" in cluster.run_command("admin", "list-damage").stdout)
    assert "admin accept-damage" in ingest_batch("refused").stderr
    # The acceptance gets a revision that the recovered catalog does not reach.
    for _ in range(30):
        cluster.run_command("admin", "resume-maintenance")
    cluster.run_command("admin", "accept-damage", "--yes")
    lose_and_recover_catalog(cluster, "--allow-incomplete")
    result = ingest_batch("next")
    assert result.returncode == 0, result.stderr
    assert 'REF is not compared with the lost sites of batch "lost"' in result.stderr

    cluster.stop_cluster()
    for directory in cluster.directory.glob("machines/*/chunks"):
        shutil.rmtree(directory)
    cluster.start_cluster()
    assert "run on other data directories" in ingest_batch("last").stderr


def test_recovery_keeps_a_pause(cluster, tmp_path):
    """Regression test for D107. The first pause precedes every event."""
    cluster.run_command("admin", "pause-maintenance")
    assert "resume-maintenance" in lose_and_recover_catalog(cluster)
    cluster.ingest_batch("a", write_small_vcf(tmp_path / "a.vcf", ["A"]))
    assert "resume-maintenance" in lose_and_recover_catalog(cluster)
    status = cluster.get_status()
    assert status["is_paused"] and status["lagging_chunk_count"] > 0

    with cluster.start_command("wait", stderr=subprocess.PIPE, text=True) as process:
        try:
            assert "resume-maintenance" in process.stderr.readline()
            cluster.run_command("admin", "resume-maintenance")
            assert process.wait() == 0
        finally:
            process.kill()


def test_recovery_keeps_the_end_of_a_pause(cluster, tmp_path):
    cluster.ingest_batch("a", write_small_vcf(tmp_path / "a.vcf", ["A"]), wait=True)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("admin", "resume-maintenance")
    delete_etcd_data(cluster)
    assert "paused" not in lose_and_recover_catalog(cluster)
    assert not cluster.get_status()["is_paused"]


@pytest.mark.xfail(reason="D107", raises=AssertionError, strict=True)
def test_merge_keeps_the_pause_of_the_shorter_history(cluster):
    def read_watermark_sequence():
        paths = cluster.directory.glob("machines/*/chunks/*/records/watermark.record")
        # A record ends with a 4-byte checksum.
        return max((sum(parse_fields(path.read_bytes()[:-4])[1]) for path in paths), default=0)

    def write_other_history():
        cluster.run_command("freeze", "create", "other")
        cluster.run_command("admin", "pause-maintenance")

    def write_kept_history():
        other_sequence = read_watermark_sequence()
        for index in range(2):
            cluster.run_command("freeze", "create", f"kept{index}")
        wait_until(lambda: read_watermark_sequence() > other_sequence, timeout=120)

    cluster.run_command("freeze", "create", "common")
    fork_history(cluster, write_other_history, write_kept_history, pauses_maintenance=False)
    cluster.run_command("admin", "recover-catalog", "--timeout=120")
    assert cluster.get_status()["is_paused"]
