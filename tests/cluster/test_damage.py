"""After a loss beyond the promises, the damage is listed, and restored from a backup."""

import collections
import json
import shutil

import pytest

from harness import wait_until
from harness.backups import (
    ingest_samples,
    ingest_small_batch,
    list_backup_chunks,
    list_sample_names,
    read_answers,
    run_failing,
    run_killed,
)
from harness.catalog_faults import lose_and_recover_catalog
from harness.chunk_files import list_chunks
from harness.private_records import predict_records
from harness.small_vcf import write_small_vcf

NO_DELAY = {"maintenance.erasure_delay_seconds": 0}
QUERIES = ("view --layout sample", "view --layout position", "count")


def list_damage(cluster):
    return json.loads(cluster.run_command("admin", "list-damage", "--json").stdout)


def delete_chunks(cluster, *, keeps_replicas):
    """With `keeps_replicas`, the site slots stay: both of their chunks have the same payload."""
    cluster.stop_cluster()
    chunks = list_chunks(cluster)
    keys = [(chunk.stripe, chunk.slot_index, chunk.path.read_bytes()[:256]) for chunk in chunks]
    roles = collections.defaultdict(set)
    for chunk, key in zip(chunks, keys, strict=True):
        roles[key].add(chunk.is_secondary)
    for chunk, key in zip(chunks, keys, strict=True):
        if not keeps_replicas or roles[key] != {False, True}:
            chunk.path.unlink()
    cluster.start_cluster()


def test_lost_tiles_are_listed_and_restored_with_later_erasures(start_cluster, directory):
    cluster = start_cluster(machine_count=8, coordinator_options=NO_DELAY)
    backup = directory / "backup"
    restore = ("backup", "restore", backup, "--damaged-only", "--yes")
    ingest_samples(cluster, directory, "a")
    cluster.run_command("withdraw", "--yes", "a4", "--keep-info", "MQ,QD")
    cluster.run_command("backup", "create", backup)
    for name in ("a6", "a5"):
        cluster.run_command("withdraw", "--yes", name, "--keep-info", "MQ,QD")
        cluster.wait_for_chunks()
    answers = read_answers(cluster, *QUERIES)
    assert list_damage(cluster) == []
    assert "restored 0 chunks" in cluster.run_command(*restore).stderr

    delete_chunks(cluster, keeps_replicas=True)
    damage = list_damage(cluster)
    assert {row["kind"] for row in damage} == {"tile"}
    assert {tuple(row["samples"]) for row in damage} == {
        ("a0", "a1", "a2", "a3"),
        ("a7",),
        ("a8", "a9", "a10", "a11"),
    }
    result = cluster.run_command("backup", "create", directory / "backup", check=False)
    assert result.returncode == 1 and "--damaged-only" in result.stderr

    # Only the lost chunks' files are read.
    paths = sorted(list_backup_chunks(backup))
    for path in paths:
        if path.stem == "sites":
            path.unlink()
    missing_path = next(path for path in paths if path.stem == "00000002")
    missing_path.rename(directory / "saved")
    result = cluster.run_command(*restore, check=False)
    assert result.returncode == 1 and f"{missing_path} is missing" in result.stderr
    (row,) = list_damage(cluster)
    assert row["samples"] == ["a8", "a9", "a10", "a11"]
    assert cluster.view_records("-s", "a0,a7")
    (directory / "saved").rename(missing_path)
    cluster.run_command(*restore)
    cluster.wait_for_chunks()
    assert read_answers(cluster, *QUERIES) == answers
    assert cluster.get_status()["erasure"]["is_complete"]


def test_lost_store_is_restored_without_a_machine_and_then_erased(start_cluster, directory):
    cluster = start_cluster(machine_count=10, coordinator_options=NO_DELAY)
    backup = directory / "backup"
    ingest_samples(cluster, directory, "a")
    cluster.wait_for_chunks()
    cluster.run_command("backup", "create", backup)
    samples = ",".join(list_sample_names("a")[1:])
    records = predict_records(cluster, ["a0"], "--no-info", "-s", samples)

    machine = next(chunk.machine for chunk in list_chunks(cluster) if chunk.slot_index == 0)
    delete_chunks(cluster, keeps_replicas=False)
    cluster.kill_machines([machine])
    assert list_damage(cluster)
    cluster.run_command("withdraw", "--yes", "a0", "--keep-info", "none")

    restore = ("backup", "restore", backup, "--damaged-only", "--yes")
    run_killed(cluster, directory, "restore.chunk_written", *restore)
    cluster.run_command(*restore)
    assert list_damage(cluster) == []
    assert cluster.view_records("--no-info", "-s", samples) == records
    cluster.ingest_batch("b", write_small_vcf(directory / "b.vcf", ["b0"]))
    cluster.wait_for_chunks()
    assert cluster.view_records("--no-info", "-s", samples) == records


@pytest.mark.parametrize("has_pending_erasure", [False, True])
def test_site_chunks_that_were_erased_after_the_backup_are_restored(
    cluster, directory, has_pending_erasure
):
    """Regression test for L84."""
    backup = directory / "backup"
    ingest_samples(cluster, directory, "a")
    cluster.run_command("backup", "create", backup)
    cluster.run_command("withdraw", "--yes", "a4", "--keep-info", "QD")
    cluster.wait_for_chunks()
    if has_pending_erasure:
        cluster.run_command("admin", "pause-maintenance")
        cluster.run_command("withdraw", "--yes", "a9", "--keep-info", "QD")
    answers = read_answers(cluster, "view", "count")
    delete_chunks(cluster, keeps_replicas=False)
    cluster.run_command("admin", "resume-maintenance")

    cluster.run_command("backup", "restore", backup, "--damaged-only", "--yes")
    assert list_damage(cluster) == []
    assert read_answers(cluster, "view", "count") == answers
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["is_complete"]
    lose_and_recover_catalog(cluster)
    assert read_answers(cluster, "view", "count") == answers

    # The chunks again lack all that the backup's earlier files had of the withdrawn samples.
    earlier_sites = {path for path in list_backup_chunks(backup) if path.stem == "sites"}
    cluster.run_command("backup", "create", backup)
    assert not earlier_sites & list_backup_chunks(backup)


def test_lost_tile_lists_all_samples_while_it_blocks_an_erasure(cluster, directory):
    """Regression test for H140."""
    ingest_small_batch(cluster, directory, "a", list_sample_names("a", 8), "--samples-per-tile=4")
    cluster.wait_for_chunks()
    delete_chunks(cluster, keeps_replicas=True)
    assert sorted(row["samples"][0] for row in list_damage(cluster)) == ["a0", "a4"]
    cluster.run_command("withdraw", "--yes", "a0")
    assert [row["samples"] for row in list_damage(cluster)] == [None, None]
    assert cluster.run_command("admin", "list-damage").stdout.count("\tall\n") == 2


def test_restore_names_a_stored_batch_with_lost_chunks(cluster, directory):
    """Regression test for W195."""
    ingest_small_batch(cluster, directory, "a", ["a0"])
    cluster.run_command("backup", "create", directory / "backup")
    delete_chunks(cluster, keeps_replicas=False)
    error_text = run_failing(cluster, "backup", "restore", directory / "backup", "--yes")
    assert 'lost 2 chunks of batch "a"' in error_text and "--damaged-only" in error_text


@pytest.mark.xfail(reason="D118", raises=AssertionError, strict=True)
def test_three_new_directories_and_another_loss_refuse_an_ingest(cluster, directory):
    cluster.run_command("admin", "pause-maintenance")
    ingest_small_batch(cluster, directory, "a", ["a0"])
    cluster.stop_cluster()
    slots = sorted(list_chunks(cluster), key=lambda chunk: (chunk.stripe, chunk.slot_index))[:4]
    slots[0].path.unlink()
    for chunk in slots[1:]:
        shutil.rmtree(cluster.get_machine_directory(chunk.machine) / "chunks")
    cluster.start_cluster()
    wait_until(lambda: list_damage(cluster))
    path = write_small_vcf(directory / "b.vcf", ["b0"], contig="chr3")
    result = cluster.run_command("ingest", "--batch=b", path, check=False)
    assert "run on other data directories" in result.stderr
