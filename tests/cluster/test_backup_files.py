"""What `backup create` keeps and deletes in a directory that is damaged, linked or incomplete."""

import shutil

import pytest

from harness.backups import (
    flip_last_bit,
    ingest_small_batch,
    list_samples,
    run_failing,
    run_killed,
)
from harness.digests import compute_digest

pytestmark = pytest.mark.shares_cluster


def list_tiles(backup):
    return sorted(backup.glob("batches/*/*/00000000.*"))


def erase_sample(cluster, name):
    cluster.run_command("withdraw", "--yes", name)
    cluster.wait_for_chunks()


def test_either_snapshot_file_restores_the_backup(cluster, start_cluster, directory):
    """Regression test for L86."""
    original, backup = directory / "original", directory / "backup"
    ingest_small_batch(cluster, directory, "twice", ["twice0"])
    cluster.run_command("backup", "create", original)
    target = start_cluster()
    for name in sorted(path.name for path in original.glob("snapshot.*")):
        for damage_file in (flip_last_bit, lambda path: path.unlink()):
            shutil.copytree(original, backup)
            damage_file(backup / name)
            assert name in target.run_command("backup", "restore", backup, "--yes").stderr
            assert list_samples(target) == ["twice0"]
            assert name in run_failing(cluster, "backup", "verify", backup)
            cluster.run_command("backup", "create", backup)
            cluster.run_command("backup", "verify", backup)
            assert len(list(backup.glob("snapshot.*"))) == 2
            shutil.rmtree(backup)


def test_incomplete_withdrawn_batch_keeps_no_unlisted_tile(cluster, directory):
    """Regression test for S68."""
    create = ("backup", "create", directory / "backup")
    ingest_small_batch(cluster, directory, "partial", ["partial0", "partial1"])
    run_killed(cluster, directory, "backup.before_commit", *create)
    assert list_tiles(directory / "backup")
    cluster.run_command("admin", "pause-maintenance")
    try:
        cluster.run_command("withdraw", "--yes", "partial0")
        assert "is pending" in run_failing(cluster, *create, "--timeout=0")
        cluster.run_command("withdraw", "--yes", "--batch", "partial")
    finally:
        cluster.run_command("admin", "resume-maintenance")
    cluster.run_command(*create)
    assert not list_tiles(directory / "backup")


def test_replaced_tile_is_deleted_behind_a_linked_directory(cluster, directory):
    """Regression test for S68."""
    backup, volume = directory / "backup", directory / "volume"
    ingest_small_batch(cluster, directory, "linked", ["linked0", "linked1"])
    cluster.run_command("backup", "create", backup)
    (tile,) = list_tiles(backup)
    tile.parent.symlink_to(tile.parent.rename(volume))
    erase_sample(cluster, "linked0")
    cluster.run_command("backup", "create", backup)
    assert not tile.exists()
    cluster.run_command("backup", "verify", backup)

    # Under a second name, every file of that directory would look unlisted.
    second_link = tile.parent.with_name("00000001")
    second_link.symlink_to(volume)
    assert "give each its own" in run_failing(cluster, "backup", "create", backup)
    second_link.unlink()
    cluster.run_command("backup", "verify", backup)
    cluster.run_command("withdraw", "--yes", "--batch", "linked")
    cluster.run_command("backup", "create", backup, "--prune-batch", "linked")
    assert not list(volume.iterdir())


def test_replaced_tile_that_is_a_link_is_named(cluster, directory):
    """Regression test for S68."""
    backup = directory / "backup"
    ingest_small_batch(cluster, directory, "moved", ["moved0", "moved1"])
    cluster.run_command("backup", "create", backup)
    (tile,) = list_tiles(backup)
    tile.symlink_to(tile.rename(directory / "tile"))
    erase_sample(cluster, "moved0")
    assert f"{tile} is a symbolic link" in run_failing(cluster, "backup", "create", backup)
    tile.unlink()
    cluster.run_command("backup", "create", backup)


def test_unknown_batch_with_a_withdrawn_sample_is_named(cluster, directory):
    """Regression test for S68: an interrupted run has copied a batch that the catalog has lost."""
    backup = directory / "backup"
    ingest_small_batch(cluster, directory, "unknown", ["unknown0", "unknown1"])
    cluster.run_command("backup", "create", backup)
    (tile,) = list_tiles(backup)
    batch_path = shutil.copytree(tile.parents[1], backup / "batches" / ("0" * 16))
    cluster.run_command("backup", "create", backup)
    erase_sample(cluster, "unknown0")
    assert f"{batch_path} is of a batch" in run_failing(cluster, "backup", "create", backup)


def test_damaged_manifest_of_a_withdrawn_batch_stops_no_run(cluster, directory):
    """Regression test for H138."""
    backup = directory / "backup"
    create = ("backup", "create", backup)
    ingest_small_batch(cluster, directory, "former", ["person", "former0"])
    cluster.run_command(*create)
    (manifest,) = backup.glob("batches/*/manifest.*")
    cluster.run_command("withdraw", "--yes", "--batch", "former")
    flip_last_bit(manifest)
    ingest_small_batch(cluster, directory, "latter", ["person", "latter0"])
    erase_sample(cluster, "person")
    for _ in range(2):
        error_text = run_failing(cluster, *create)
        assert str(manifest) in error_text and "--prune-batch" in error_text
        assert len(list_tiles(backup)) == 2

    # The withdrawal still applies once the file is repaired.
    flip_last_bit(manifest)
    assert 'withdrawn batch "former" hold values' in run_failing(cluster, *create)
    cluster.run_command(*create, "--prune-batch", "former")
    assert len(list_tiles(backup)) == 1


def test_backup_has_a_format_that_earlier_releases_refuse(cluster, directory):
    """Regression test for D114. Release 0.3.0 accepts format 1, and cannot read these chunks."""
    backup = directory / "backup"
    ingest_small_batch(cluster, directory, "versioned", ["versioned0"])
    cluster.run_command("backup", "create", backup)
    for path in backup.glob("snapshot.*"):
        content = path.read_bytes()
        magic, version_field, other_fields = content[:8], content[24:26], content[26:]
        assert version_field == b"\x08\x02"
        body = b"\x08\x03" + other_fields
        path.write_bytes(magic + compute_digest(body) + body)
    for command, *options in (["create"], ["verify"], ["restore", "--yes"]):
        assert "format_version=3" in run_failing(cluster, "backup", command, backup, *options)
