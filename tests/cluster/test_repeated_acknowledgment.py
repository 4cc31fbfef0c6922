"""A repeated ingest succeeds only while the batch survives 3 more losses."""

import shutil
import signal

import pytest

from harness import wait_until
from harness.chunk_files import list_chunks
from harness.deployment import end_servers
from harness.literal_batches import write_literal_batch
from harness.small_vcf import write_small_vcf


def destroy_disks(cluster, machines):
    end_servers(cluster, machines, "node-*", signal.SIGKILL)
    for machine in machines:
        shutil.rmtree(cluster.get_machine_directory(machine) / "chunks")


@pytest.mark.parametrize("options", [[], ["--part=1/1"]], ids=["batch", "part"])
def test_repeat_waits_for_the_repair_of_a_lost_primary(cluster, tmp_path, options):
    path = write_small_vcf(tmp_path / "batch.vcf", ["A", "B"])
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("batch", *options, path)
    chunk_paths = list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))
    destroy_disks(cluster, [chunk_paths[0].parents[2].name])
    cluster.ingest_batch("batch", *options, path)
    assert len(list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))) == len(chunk_paths)


def test_batch_that_was_lost_with_its_disks_is_withdrawn_before_the_next_ingest(cluster, tmp_path):
    path = write_small_vcf(tmp_path / "batch.vcf", ["A", "B"])
    cluster.ingest_batch("batch", path, wait=True)
    destroy_disks(cluster, cluster.get_machine_names())
    cluster.start_cluster()
    result = cluster.run_command("ingest", "--batch=batch", path, check=False)
    assert result.returncode == 1 and 'batch "batch" is unreadable' in result.stderr

    cluster.run_command("withdraw", "--yes", "--batch=batch")
    cluster.ingest_batch("batch", "--allow-reused-names", path)
    assert len(cluster.view_records()) == 21


def test_conflicting_reference_beside_accepted_damage_derives_no_cell(cluster, tmp_path):
    """Regression test for W162."""
    paths = [
        write_literal_batch(tmp_path / f"{base}.vcf", [base], [f"100 {base} G . . GT 1/1"])
        for base in "AC"
    ]
    cluster.ingest_batch("lost", paths[0], wait=True)
    cluster.run_command("backup", "create", tmp_path / "backup")
    destroy_disks(cluster, cluster.get_machine_names())
    cluster.start_cluster()
    wait_until(lambda: cluster.get_status()["unreadable_stripe_count"] > 0)
    cluster.run_command("admin", "accept-damage", "--yes")
    cluster.ingest_batch("next", paths[1])
    cluster.run_command("backup", "restore", tmp_path / "backup", "--damaged-only", "--yes")
    for command in (["count"], ["count", "--per-sample"], ["view", "--split-alleles"]):
        with pytest.raises(RuntimeError, match='chr1:100 has REF=A in batch "lost" and REF=C in'):
            cluster.run_command(*command)
    assert len(cluster.view_records("-H", "--batch=lost", "--split-alleles")) == 1


def test_unreadable_stripe_does_not_prevent_the_ingest_of_another_batch(cluster, tmp_path):
    """Regression test for T12. The disks stay, and no operator's command is needed.

    The second batch has the sites of lost tiles. The third follows the loss of every chunk, and so
    has other sites: no REF of it could be compared.
    """
    cluster.ingest_batch("lost", write_small_vcf(tmp_path / "lost.vcf", ["A"]), wait=True)
    cluster.run_command("admin", "pause-maintenance")
    chunks = list_chunks(cluster)
    tile_stripes = {c.stripe for c in chunks if c.path.read_bytes().startswith(b"FTIL")}
    all_stripes = {chunk.stripe for chunk in chunks}
    assert tile_stripes < all_stripes
    for name, stripes, contig in (("second", tile_stripes, "chr1"), ("third", all_stripes, "chr2")):
        for chunk in chunks:
            if chunk.stripe in stripes:
                chunk.path.unlink(missing_ok=True)
        cluster.stop_cluster()
        cluster.start_cluster()
        assert cluster.get_status()["unreadable_stripe_count"] == len(stripes)
        path = write_small_vcf(tmp_path / f"{name}.vcf", [name], contig=contig)
        assert "warning" not in cluster.run_command("ingest", "--batch", name, path).stderr
        assert len(cluster.view_records("--batch", name)) == 21


def test_ingest_after_the_replacement_of_all_disks_needs_a_confirmation(cluster, tmp_path):
    """Regression test for H103. Only the operator can tell replaced disks from unmounted ones."""
    cluster.ingest_batch("lost", write_small_vcf(tmp_path / "lost.vcf", ["A"]), wait=True)
    destroy_disks(cluster, cluster.get_machine_names())
    cluster.start_cluster()
    path = write_small_vcf(tmp_path / "next.vcf", ["B"])
    wait_until(lambda: cluster.get_status()["unreadable_stripe_count"] > 0)
    result = cluster.run_command("ingest", "--batch=next", path, check=False)
    assert result.returncode == 1 and "admin accept-damage" in result.stderr
    cluster.run_command("admin", "accept-damage", "--yes")
    result = cluster.run_command("ingest", "--batch=next", path)
    assert 'REF is not compared with the lost sites of batch "lost"' in result.stderr
    assert len(cluster.view_records("--batch=next")) == 21
