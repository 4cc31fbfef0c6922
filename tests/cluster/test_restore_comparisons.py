"""What a backup or a restore compares with a cluster that has had another history."""

import shutil
import time

import pytest

from harness import REPOSITORY_DIRECTORY
from harness.backups import ingest_small_batch, list_samples, run_failing
from harness.chunk_files import list_chunk_files
from harness.commands import run_program, wait_until
from harness.forced_recoveries import (
    ingest_samples,
    list_event_records,
    list_last_event_records,
    recover_without_copies,
    recover_without_files,
)
from harness.literal_batches import write_literal_batch

ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/backup-of-two-namings.tar.xz"


def test_restore_refuses_a_batch_of_another_assembly(cluster, directory):
    """Regression test for W121. Only the headers' text tells the assemblies."""

    def ingest_assembly(name):
        path = write_literal_batch(directory / "a.vcf", [f"of-{name}"], ["100 A G . . GT 0/1"])
        path.write_text(path.read_text().replace("##contig", f"##reference={name}\n##contig", 1))
        cluster.ingest_batch(name, path)

    ingest_assembly("GRCh37")
    cluster.run_command("backup", "create", directory / "backup")
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    ingest_assembly("GRCh38")
    restore = ("backup", "restore", directory / "backup", "--yes")
    assert "states the assembly GRCh37" in run_failing(cluster, *restore)
    assert list_samples(cluster) == ["of-GRCh38"]


def test_restore_prefers_the_replacement_after_both_batches_are_lost(cluster, directory):
    """Regression test for W208."""
    create = ("backup", "create", directory / "backup")
    ingest_small_batch(cluster, directory, "first", ["A"])
    cluster.run_command(*create)
    for samples in (["A", "B"], []):
        cluster.wipe_machines(cluster.get_machine_names())
        cluster.start_cluster()
        if samples:
            ingest_small_batch(cluster, directory, "corrected", samples)
        assert 'has lost batch "first"' in run_failing(cluster, *create)
    restore = ("backup", "restore", directory / "backup", "--yes")
    assert 'batch "first" is not restored' in run_failing(cluster, *restore)
    assert list_samples(cluster) == ["A", "B"]


def test_restore_omits_a_batch_whose_replacement_was_replaced(cluster, directory):
    """Regression test for W220. The first batch has no sample of the third."""
    create = ("backup", "create", directory / "backup")
    for name, samples in (("first", ["A"]), ("second", ["A", "B"]), ("third", ["B", "C"])):
        ingest_small_batch(cluster, directory, name, samples)
        cluster.run_command(*create, check=False)
        cluster.wipe_machines(cluster.get_machine_names())
        cluster.start_cluster()
    restore = ("backup", "restore", directory / "backup", "--yes")
    for _ in range(2):
        errors = run_failing(cluster, *restore)
        assert list_samples(cluster) == ["B", "C"]
        assert 'batch "first" is not restored' in errors
    cluster.run_command(*restore, "--batch=first")
    assert list_samples(cluster) == ["B", "C", "A"]


@pytest.mark.parametrize("case", ["withdrawn", "manifest", "chunks"])
def test_restore_omits_a_batch_whose_replacement_is_not_restorable(cluster, directory, case):
    """Regression test for W220. The replacement is withdrawn, or lacks the file of `case`."""
    backup = directory / "backup"
    former_paths = set()
    for name, samples in (("first", ["A"]), ("second", ["A", "B"])):
        former_paths = set(backup.rglob("*"))
        ingest_small_batch(cluster, directory, name, samples)
        cluster.run_command("backup", "create", backup, check=False)
        if (name, case) == ("second", "withdrawn"):
            cluster.run_command("withdraw", "--yes", "--batch=second")
            cluster.run_command("backup", "create", backup, check=False)
        cluster.wipe_machines(cluster.get_machine_names())
        cluster.start_cluster()
    for path in set(backup.rglob(f"{case}.*")) - former_paths:
        path.unlink()
    errors = run_failing(cluster, "backup", "restore", backup, "--yes")
    assert 'batch "first" is not restored' in errors
    assert list_samples(cluster) == []


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_restore_omits_a_batch_whose_replacement_is_pruned(cluster, directory, is_withdrawn):
    """Regression test for W220. The batch "other" has no sample of the replacement."""
    create = ("backup", "create", directory / "backup")
    for batches in ({"first": ["A", "C"], "other": ["D"]}, {"second": ["A", "B"]}):
        for name, samples in batches.items():
            ingest_small_batch(cluster, directory, name, samples)
        cluster.run_command(*create, check=False)
        if is_withdrawn and "second" in batches:
            cluster.run_command("withdraw", "--yes", "--batch=second")
            cluster.run_command(*create, check=False)
        cluster.wipe_machines(cluster.get_machine_names())
        cluster.start_cluster()
    assert 'has lost batch "first"' in run_failing(cluster, *create, "--prune-batch=second")
    restore = ("backup", "restore", directory / "backup", "--yes")
    assert 'batch "first" is not restored, because the deleted' in run_failing(cluster, *restore)
    assert list_samples(cluster) == ["D"]
    cluster.run_command(*restore, "--batch=first")
    cluster.run_command(*restore)
    assert list_samples(cluster) == ["D", "A", "C"]


def test_restore_omits_a_batch_whose_replacement_was_never_copied(cluster, directory):
    """Regression test for W220. Of the withdrawn batches, one precedes the batch with its sample,
    and one has no sample of a lost batch."""
    create = ("backup", "create", directory / "backup")

    def ingest_and_withdraw(name, samples):
        ingest_small_batch(cluster, directory, name, samples)
        cluster.run_command("withdraw", "--yes", f"--batch={name}")

    ingest_and_withdraw("earlier", ["K"])
    ingest_small_batch(cluster, directory, "kept", ["K"])
    ingest_small_batch(cluster, directory, "first", ["S", "T"])
    cluster.wait_for_chunks()
    cluster.run_command(*create)
    recover_without_files(cluster, list_chunk_files(cluster))
    ingest_and_withdraw("unrelated", ["U"])
    ingest_and_withdraw("second", ["S"])
    cluster.wait_for_chunks()
    assert 'has lost batch "first"' in run_failing(cluster, *create)
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    errors = run_failing(cluster, "backup", "restore", directory / "backup", "--yes")
    assert 'batch "first" is not restored, because the deleted batch "second"' in errors
    assert list_samples(cluster) == ["K"]


def restore_after_loss(cluster, backup):
    """Returns the samples of a new cluster, from a backup that keeps the lost batch "first"."""
    assert 'has lost batch "first"' in run_failing(cluster, "backup", "create", backup)
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    cluster.run_command("backup", "restore", backup, "--yes", check=False)
    return list_samples(cluster)


def test_restore_omits_a_batch_whose_replacement_has_a_lower_sequence(cluster, directory):
    """Regression test for W220. All machines return to disk images from before the batch."""
    ingest_samples(cluster, "kept", ["K"])
    cluster.stop_cluster()
    run_program("cp", "-a", cluster.directory / "machines", directory / "images")
    cluster.start_cluster()
    for index in range(4):
        cluster.run_command("freeze", "create", f"freeze{index}")
    ingest_samples(cluster, "first", ["S"])
    commit_seconds = int(time.time())
    cluster.run_command("backup", "create", directory / "backup")
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory / "machines")
    shutil.move(directory / "images", cluster.directory / "machines")
    cluster.start_cluster()
    # A commit's time has whole seconds.
    wait_until(lambda: int(time.time()) > commit_seconds)
    ingest_samples(cluster, "second", ["S"])
    cluster.run_command("withdraw", "--yes", "--batch=second")
    assert restore_after_loss(cluster, directory / "backup") == ["K"]


def ingest_withdrawn_batch(cluster, name, samples):
    """Returns the copies of the commit's record."""
    ingest_samples(cluster, name, samples)
    record_paths = list_last_event_records(cluster)
    cluster.run_command("withdraw", "--yes", f"--batch={name}")
    cluster.wait_for_chunks()
    return record_paths


def test_restore_omits_a_batch_whose_replacement_has_lost_its_commit(cluster, directory):
    """Regression test for W220."""
    ingest_samples(cluster, "kept", ["K"])
    chunk_paths = ingest_samples(cluster, "first", ["S"])
    cluster.run_command("backup", "create", directory / "backup")
    recover_without_copies(cluster, chunk_paths)
    recover_without_copies(cluster, ingest_withdrawn_batch(cluster, "second", ["S"]))
    assert restore_after_loss(cluster, directory / "backup") == ["K"]
    restore = ("backup", "restore", directory / "backup", "--yes")
    assert '"second" has or may have replaced it; --batch' in run_failing(cluster, *restore)
    cluster.run_command(*restore, "--batch=first")
    assert list_samples(cluster) == ["K", "S"]


def test_restore_serves_a_batch_that_no_nameless_withdrawal_has_replaced(cluster, directory):
    """Regression test for W220. The cluster has no names of either withdrawn batch: "earlier"
    precedes a backup without a loss, and "imported" comes from a restore."""
    create = ("backup", "create", directory / "backup")
    restore = ("backup", "restore", directory / "backup", "--yes")
    ingest_samples(cluster, "kept", ["K"])
    chunk_paths = ingest_samples(cluster, "first", ["S"])
    record_paths = ingest_withdrawn_batch(cluster, "earlier", ["T"])
    cluster.run_command(*create)
    recover_without_copies(cluster, [*chunk_paths, *record_paths])
    ingest_withdrawn_batch(cluster, "imported", ["U"])
    assert restore_after_loss(cluster, directory / "backup") == ["K", "S"]

    cluster.wait_for_chunks()
    recover_without_copies(cluster, list_chunk_files(cluster))
    assert 'has lost batch "first"' in run_failing(cluster, *create)
    cluster.run_command(*restore)
    assert list_samples(cluster) == ["K", "S"]


def test_restore_serves_a_batch_that_was_restored_after_its_replacement(cluster, directory):
    """Regression test for D119. A restore keeps the time of the batch's first commit."""
    restore = ("backup", "restore", directory / "backup", "--yes")
    create = ("backup", "create", directory / "backup")
    ingest_samples(cluster, "first", ["S", "T"])
    cluster.run_command(*create)
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    ingest_withdrawn_batch(cluster, "trial", ["S"])
    cluster.run_command(*restore)
    cluster.wait_for_chunks()
    cluster.run_command(*create)
    recover_without_files(cluster, list_chunk_files(cluster))
    assert 'has lost batch "first"' in run_failing(cluster, *create)
    cluster.run_command(*restore)
    assert list_samples(cluster) == ["S", "T"]


def test_backup_keeps_an_annotation_after_two_lost_imports(cluster, directory):
    """Regression test for L88. The recovery keeps only the second of three imports."""
    create = ("backup", "create", directory / "backup")
    ingest_small_batch(cluster, directory, "a", ["a"])
    for start in (50, 250, 450):
        (directory / "genes.bed").write_text(f"chr1\t{start}\t{start + 100}\tALPHA\n")
        cluster.run_command("genes", "import", directory / "genes.bed")
    cluster.run_command(*create)
    *_, first_paths, _, last_paths = list_event_records(cluster).values()
    recover_without_files(cluster, first_paths + last_paths)
    assert "lost its latest gene annotation" in run_failing(cluster, *create)


def test_restore_after_an_undo_compares_only_with_the_undone_batch(cluster, directory):
    """Regression test for H155.

    tests/fixtures/write_backup_of_two_namings.py wrote the backup with version 0.3.0, which
    accepted one batch on contig X and one on contig 23.
    """
    run_program("tar", "-xf", ARCHIVE_PATH, "--no-same-owner", "-C", directory)
    restore = ("backup", "restore", directory / "backup", "--yes")
    cluster.run_command(*restore, "--batch=withdrawn")
    cluster.run_command(*restore)
    assert list_samples(cluster) == ["withdrawn", "letter", "code"]
