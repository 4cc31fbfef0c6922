"""Withdrawals whose records a recovery has kept, while it has lost that of their batch's commit."""

import pytest

from harness.backups import (
    flip_last_bit,
    ingest_small_batch,
    list_samples,
    run_failing,
    write_batch,
)
from harness.forced_recoveries import (
    ingest_samples,
    list_last_event_records,
    recover_with_files,
    recover_without_files,
)


def ingest_with_info_keys(cluster, directory, name, samples):
    """Returns the copies of the commit's record."""
    cluster.ingest_batch(
        name, write_batch(directory / "info.vcf", samples, site_count=20), wait=True
    )
    return list_last_event_records(cluster)


def redeploy_cluster(cluster):
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()


def test_restore_applies_withdrawals_and_erased_keys(cluster, directory):
    """Regression test for S95."""
    backup = directory / "backup"
    lost_paths = ingest_with_info_keys(cluster, directory, "a", ["S", "T"])
    lost_paths += ingest_with_info_keys(cluster, directory, "b", ["U", "V"])
    header_line = "##comment=relative of S"
    ingest_small_batch(cluster, directory, "c", ["W"], header_line=header_line)
    cluster.run_command("withdraw", "--yes", "--keep-info=MQ,QD", "U")
    cluster.wait_for_chunks()
    cluster.run_command("backup", "create", backup)
    cluster.run_command("withdraw", "--yes", "--keep-info=MQ", "S")
    cluster.run_command("withdraw", "--yes", "--keep-info=QD", "U")
    cluster.wait_for_chunks()
    records = cluster.view_records("--batch=b")
    recover_without_files(cluster, lost_paths)

    cluster.run_command("backup", "restore", backup, "--yes", "--batch=b")
    assert cluster.view_records("--batch=b") == records
    assert header_line not in cluster.run_command("view", "--batch=c").stdout
    cluster.run_command("backup", "restore", backup, "--yes")
    assert list_samples(cluster) == ["T", "V", "W"]
    assert not any("QD=" in record for record in cluster.view_records("--batch=a"))
    cluster.wait_for_chunks()
    cluster.run_command("backup", "create", backup)


@pytest.mark.parametrize("is_manifest_readable", [True, False])
def test_later_backup_keeps_the_withdrawal(cluster, directory, is_manifest_readable):
    """Regression test for S95."""
    backup = directory / "backup"
    ingest_samples(cluster, "a", ["S", "T"])
    lost_paths = list_last_event_records(cluster)
    cluster.run_command("backup", "create", backup)
    cluster.run_command("withdraw", "--yes", "S")
    ingest_samples(cluster, "b", ["S", "U"], "--allow-reused-names")
    recover_without_files(cluster, lost_paths)
    damaged_paths = [] if is_manifest_readable else list(backup.glob("batches/*/manifest.*"))
    for path in damaged_paths:
        flip_last_bit(path)
    assert 'has lost batch "a"' in run_failing(cluster, "backup", "create", backup)
    for path in damaged_paths:
        flip_last_bit(path)
    redeploy_cluster(cluster)
    cluster.run_command("backup", "restore", backup, "--yes")
    assert list_samples(cluster, "--batch=a") == ["T"]
    assert list_samples(cluster, "--batch=b") == ["S", "U"]


def test_restore_keeps_the_samples_that_have_reused_the_names(cluster, directory):
    """Regression test for S95. The backup has only the first withdrawal."""
    backup = directory / "backup"
    ingest_samples(cluster, "a", ["R", "S", "T"])
    lost_paths = list_last_event_records(cluster)
    cluster.run_command("withdraw", "--yes", "R")
    cluster.wait_for_chunks()
    cluster.run_command("backup", "create", backup)
    cluster.run_command("withdraw", "--yes", "S")
    ingest_samples(cluster, "b", ["R", "S"], "--allow-reused-names")
    contents = recover_without_files(cluster, lost_paths)
    cluster.run_command("backup", "restore", backup, "--yes")
    assert list_samples(cluster) == ["T", "R", "S"]
    recover_with_files(cluster, contents)
    assert list_samples(cluster) == ["T", "R", "S"]


def test_backup_names_a_sample_that_was_ingested_after_the_loss(cluster, directory):
    """Regression test for S95."""
    backup = directory / "backup"
    restore = ("backup", "restore", backup, "--yes")
    ingest_samples(cluster, "a", ["S", "T"])
    lost_paths = list_last_event_records(cluster)
    cluster.run_command("backup", "create", backup)
    cluster.run_command("withdraw", "--yes", "S")
    cluster.wait_for_chunks()
    recover_without_files(cluster, lost_paths)
    ingest_samples(cluster, "b", ["S", "U"])
    assert "[S]; run `fidelis withdraw`" in run_failing(cluster, *restore)
    assert "had withdrawn before" in run_failing(cluster, "backup", "create", backup)
    cluster.run_command("withdraw", "--yes", "S")
    cluster.run_command(*restore)
    assert list_samples(cluster) == ["T", "U"]


def test_withdrawals_from_restored_batches_hold(cluster, directory):
    """Regression test for S95. Only the commit of a restored batch has its ID in the backup."""
    backup = directory / "backup"
    ingest_samples(cluster, "a", ["S", "T"])
    ingest_samples(cluster, "b", ["U"])
    cluster.run_command("freeze", "create", "both")
    cluster.run_command("backup", "create", backup)
    redeploy_cluster(cluster)
    lost_paths = []
    for name in "ab":
        cluster.run_command("backup", "restore", backup, "--yes", "--batch", name)
        cluster.wait_for_chunks()
        lost_paths += list_last_event_records(cluster)
    cluster.run_command("withdraw", "--yes", "S")
    cluster.run_command("withdraw", "--yes", "--batch=b")
    cluster.wait_for_chunks()
    recover_without_files(cluster, lost_paths)
    cluster.run_command("backup", "restore", backup, "--yes")
    assert list_samples(cluster) == list_samples(cluster, "--freeze=both") == ["T"]

    cluster.wait_for_chunks()
    cluster.run_command("backup", "create", backup)
    redeploy_cluster(cluster)
    cluster.run_command("backup", "restore", backup, "--yes")
    assert list_samples(cluster) == ["T"]


@pytest.mark.xfail(reason="S96", strict=True)
def test_recovery_keeps_the_withdrawn_names_of_a_lost_commit(cluster, directory):
    ingest_samples(cluster, "a", ["S", "T"])
    lost_paths = list_last_event_records(cluster)
    header_line = "##comment=relative of S"
    ingest_small_batch(cluster, directory, "b", ["U"], header_line=header_line)
    cluster.run_command("withdraw", "--yes", "S")
    cluster.wait_for_chunks()
    assert header_line not in cluster.run_command("view").stdout
    recover_without_files(cluster, lost_paths)
    assert header_line not in cluster.run_command("view").stdout
    assert "withdrawn" in run_failing(cluster, "ingest", "--batch=a", cluster.directory / "a.vcf")
