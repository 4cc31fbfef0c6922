"""A restored commit or withdrawal is identified by its content, and not by a sequence or count."""

import re

import pytest

from harness import run_program
from harness.backups import list_samples, run_failing
from harness.catalog_faults import fork_history, recover_and_resume
from harness.commands import REPOSITORY_DIRECTORY
from harness.digests import compute_digest
from harness.forced_recoveries import (
    ingest_samples,
    list_last_event_records,
    recover_with_files,
    recover_without_copies,
    recover_without_files,
)
from harness.literal_batches import write_literal_batch

SNAPSHOT_HEADER_BYTES = 24


def remove_history_fields(backup):
    """Leaves the snapshot as release 0.4.0 wrote it at first."""

    def convert_snapshot(direction, content):
        arguments = (f"--{direction}=fidelis.proto.BackupSnapshot", "proto/backup.proto")
        options = {"cwd": REPOSITORY_DIRECTORY, "input": content, "text": False}
        return run_program("protoc", *arguments, **options).stdout

    for path in backup.glob("snapshot.*"):
        content = path.read_bytes()
        text = convert_snapshot("decode", content[SNAPSHOT_HEADER_BYTES:])
        message = convert_snapshot(
            "encode", re.sub(rb"(?m)^ *(commit_event_digest|disk_ids): .*$", b"", text)
        )
        path.write_bytes(content[:8] + compute_digest(message) + message)


@pytest.mark.parametrize(("lost_count", "is_old_backup"), [(1, False), (1, True), (2, False)])
def test_batch_of_an_earlier_deployment_joins_no_freeze(
    cluster, tmp_path, lost_count, is_old_backup
):
    """Regression test for W167. The commit of "former" has the sequence of a lost record."""
    backup = tmp_path / "backup"
    ingest_samples(cluster, "former", ["F"])
    cluster.run_command("backup", "create", backup)
    if is_old_backup:
        remove_history_fields(backup)
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    paths = []
    for index in range(lost_count):
        cluster.run_command("freeze", "create", f"lost{index}")
        paths += list_last_event_records(cluster)
    ingest_samples(cluster, "a", ["A"])
    cluster.run_command("freeze", "create", "release")
    recover_without_files(cluster, paths)
    cluster.run_command("backup", "restore", backup, "--yes", "--batch=former")
    assert list_samples(cluster, "--freeze=release") == ["A"]


@pytest.mark.parametrize(("lost_count", "is_old_backup"), [(1, True), (2, False)])
def test_only_batch_rejoins_its_freeze(cluster, tmp_path, lost_count, is_old_backup):
    """The cluster has no batch in common with its own backup."""
    backup = tmp_path / "backup"
    cluster.run_command("freeze", "create", "before")
    ingest_samples(cluster, "a", ["A", "S"])
    paths = list_last_event_records(cluster)
    cluster.run_command("freeze", "create", "next")
    if lost_count == 2:
        paths += list_last_event_records(cluster)
    cluster.run_command("withdraw", "--yes", "S")
    cluster.run_command("backup", "create", backup)
    if is_old_backup:
        remove_history_fields(backup)
    cluster.run_command("freeze", "create", "release")
    recover_without_files(cluster, paths)
    cluster.run_command("backup", "restore", backup, "--yes", "--batch=a")
    assert list_samples(cluster, "--freeze=release") == ["A"]


def lose_first_two_records(cluster, backup, is_old_backup, origin):
    """Only `backup` then has batch "a", whose commit was the first event of `origin`."""
    ingest_samples(cluster, "a", ["A"])
    cluster.run_command("backup", "create", backup)
    if is_old_backup:
        remove_history_fields(backup)
    if origin == "other-deployment":
        cluster.wipe_machines(cluster.get_machine_names())
        cluster.start_cluster()
        cluster.run_command("freeze", "create", "lost0")
    paths = list_last_event_records(cluster)
    cluster.run_command("freeze", "create", "lost1")
    paths += list_last_event_records(cluster)
    ingest_samples(cluster, "b", ["B"])
    cluster.run_command("freeze", "create", "release")
    recover_without_files(cluster, paths)


@pytest.mark.parametrize("origin", ["same-deployment", "other-deployment"])
def test_restore_refuses_to_guess_the_deployment(cluster, tmp_path, origin):
    """Regression test for W167. Both origins give the same catalog and the same old backup."""
    backup = tmp_path / "backup"
    lose_first_two_records(cluster, backup, True, origin)
    arguments = ("backup", "restore", backup, "--yes", "--batch=a")
    assert "Pass --backup-origin=" in run_failing(cluster, *arguments)
    assert list_samples(cluster) == ["B"]
    cluster.run_command(*arguments, f"--backup-origin={origin}")
    expected_samples = ["A", "B"] if origin == "same-deployment" else ["B"]
    assert list_samples(cluster, "--freeze=release") == expected_samples


def create_incomplete_backup(cluster, backup):
    """The second run starts from a snapshot that has the cluster's present disks."""
    for _ in range(2):
        assert "which the backup keeps" in run_failing(cluster, "backup", "create", backup)


@pytest.mark.parametrize("loss", ["chunks", "record"])
def test_backup_lists_an_omitted_batch_in_a_new_freeze(cluster, tmp_path, loss):
    """Regression test for W167. No run has seen the freezes before the loss."""
    backup = tmp_path / "backup"
    ingest_samples(cluster, "a", ["A"])
    chunk_paths = ingest_samples(cluster, "b", ["B"])
    record_paths = list_last_event_records(cluster)
    cluster.run_command("backup", "create", backup)
    cluster.run_command("freeze", "create", "before")
    recover_without_files(cluster, chunk_paths if loss == "chunks" else record_paths)
    cluster.run_command("freeze", "create", "after")
    create_incomplete_backup(cluster, backup)
    for wiped_machines in ([], cluster.get_machine_names()):
        cluster.wipe_machines(wiped_machines)
        cluster.start_cluster()
        cluster.run_command("backup", "restore", backup, "--yes")
        assert list_samples(cluster, "--freeze=before") == ["A", "B"]
        assert list_samples(cluster, "--freeze=after") == ["A"]


@pytest.mark.parametrize(
    ("is_old_backup", "origin"),
    [(False, "other-deployment"), (True, "other-deployment"), (True, "same-deployment")],
)
def test_backup_does_not_guess_the_members_of_a_freeze(cluster, tmp_path, is_old_backup, origin):
    """Regression test for W167. Two adjacent records are lost, so no digest identifies "a"."""
    backup = tmp_path / "backup"
    lose_first_two_records(cluster, backup, is_old_backup, origin)
    create_incomplete_backup(cluster, backup)
    arguments = ("backup", "restore", backup, "--yes")
    for wiped_machines in ([], cluster.get_machine_names()):
        cluster.wipe_machines(wiped_machines)
        cluster.start_cluster()
        if is_old_backup:
            assert "Pass --backup-origin=" in run_failing(cluster, *arguments)
        cluster.run_command(*arguments, *[f"--backup-origin={origin}"] * is_old_backup)
        samples = sorted(list_samples(cluster, "--freeze=release"))
        assert samples == (["A", "B"] if origin == "same-deployment" else ["B"])


def test_merge_counts_a_restored_withdrawal_once(cluster, tmp_path):
    """Regression test for L93. Both histories know the withdrawal of S, and one reuses the name."""
    backup = tmp_path / "backup"
    ingest_samples(cluster, "a", ["A", "S"])
    ingest_samples(cluster, "b", ["B"])
    cluster.run_command("withdraw", "--yes", "S")
    cluster.run_command("backup", "create", backup)
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    cluster.run_command("backup", "restore", backup, "--yes", "--batch=b")
    path = write_literal_batch(tmp_path / "c.vcf", ["C", "S"], ["100 A G . . GT 0/1 1/1"])
    fork_history(
        cluster,
        lambda: cluster.ingest_batch("c", "--allow-reused-names", path),
        lambda: cluster.run_command("backup", "restore", backup, "--yes", "--batch=a"),
    )
    recover_and_resume(cluster)
    assert sorted(list_samples(cluster)) == ["A", "B", "C", "S"]


def test_merge_compares_parts_with_restored_withdrawals(cluster, tmp_path):
    """Regression test for S92. One history has parts with S, and one imports its withdrawal."""
    backup = tmp_path / "backup"
    ingest_samples(cluster, "a", ["A", "S"])
    ingest_samples(cluster, "b", ["B"])
    cluster.run_command("withdraw", "--yes", "S")
    cluster.run_command("backup", "create", backup)
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    path = write_literal_batch(tmp_path / "c.vcf", ["C", "S"], ["100 A G . . GT 0/1 1/1"])
    fork_history(
        cluster,
        lambda: cluster.run_command("backup", "restore", backup, "--yes", "--batch=b"),
        lambda: cluster.ingest_batch("c", "--part=1/1", path),
    )
    result = recover_and_resume(cluster, "--allow-incomplete")
    cluster.run_command("ingest", "--batch=c", "--commit", check=False)
    assert list_samples(cluster) == ["B"]
    assert 'the parts of batch "c" are left out' in result.stderr


@pytest.mark.parametrize("options", [[], ["--batch=a"]])
def test_backup_keeps_the_announcements_of_a_partial_restore(cluster, tmp_path, options):
    """Regression test for S66. Batch "b" of the first backup has reused the name."""

    def restore_to_empty_cluster(backup, *restore_options):
        cluster.wait_for_chunks()
        cluster.run_command("backup", "create", backup)
        cluster.wipe_machines(cluster.get_machine_names())
        cluster.start_cluster()
        cluster.run_command("backup", "restore", backup, "--yes", *restore_options)

    ingest_samples(cluster, "a", ["A", "S"])
    cluster.run_command("withdraw", "--yes", "S")
    ingest_samples(cluster, "b", ["B", "S"], "--allow-reused-names")
    restore_to_empty_cluster(tmp_path / "first", "--batch=a")
    restore_to_empty_cluster(tmp_path / "second", *options)
    assert "--allow-reused-names" in run_failing(cluster, "withdraw", "--yes", "S")
    cluster.run_command("withdraw", "--yes", "--allow-reused-names", "S")
    cluster.run_command("backup", "restore", tmp_path / "first", "--yes")
    assert list_samples(cluster) == ["A", "B"]


@pytest.mark.parametrize("lost_withdrawal", ["U", "--batch=a"])
def test_lost_withdrawal_erases_no_reused_name(cluster, lost_withdrawal):
    """Regression test for L97. Without the lost record, "d" supersedes "a"."""
    ingest_samples(cluster, "a", ["K", "S", "U"])
    cluster.run_command("withdraw", "--yes", "S")
    cluster.run_command("withdraw", "--yes", lost_withdrawal)
    paths = list_last_event_records(cluster)
    ingest_samples(cluster, "d", ["L", "S", "U"], "--allow-reused-names")
    contents = recover_without_files(cluster, paths)
    assert list_samples(cluster) == ["L", "S", "U"]
    recover_without_files(cluster, [])
    assert list_samples(cluster) == ["L", "S", "U"]
    recover_with_files(cluster, contents)
    assert list_samples(cluster, "--batch=d") == ["L", "S", "U"]


@pytest.mark.parametrize("is_conflict_withdrawn", [True, False])
def test_two_lost_withdrawals_erase_no_reused_name(cluster, tmp_path, is_conflict_withdrawn):
    """Regression test for L97. Without the lost records, "c" supersedes both earlier batches, which
    the recovery merges again or leaves out."""
    backup = tmp_path / "backup"
    ingest_samples(cluster, "a", ["A", "S", "U"])
    cluster.run_command("withdraw", "--yes", "S")
    ingest_samples(cluster, "b", ["B", "S", "V"], "--allow-reused-names")
    cluster.run_command("backup", "create", backup)
    paths = []
    for name in "UV":
        cluster.run_command("withdraw", "--yes", name)
        paths += list_last_event_records(cluster)
    ingest_samples(cluster, "c", ["C", "U", "V"], "--allow-reused-names")
    if is_conflict_withdrawn:
        cluster.run_command("withdraw", "--yes", "--allow-reused-names", "U", "V")
    recover_without_copies(cluster, paths)
    if not is_conflict_withdrawn:
        cluster.run_command("withdraw", "--yes", "--allow-reused-names", "U", "V")
        cluster.run_command("backup", "restore", backup, "--yes")
    assert list_samples(cluster, "--batch=b") == ["B", "S"]


@pytest.mark.parametrize("has_later_backup", [False, True])
def test_batch_whose_restore_is_lost_rejoins_its_freezes(cluster, tmp_path, has_later_backup):
    """Regression test for W167. The backup precedes the deployment whose commit of "a" is lost."""
    backup = tmp_path / "backup"
    restore = ("backup", "restore", backup, "--yes")
    ingest_samples(cluster, "a", ["A"])
    ingest_samples(cluster, "b", ["B"])
    cluster.run_command("freeze", "create", "imported")
    cluster.run_command("backup", "create", backup)
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    cluster.run_command(*restore, "--batch=a")
    paths = list_last_event_records(cluster)
    cluster.run_command(*restore)
    cluster.wait_for_chunks()
    cluster.run_command("freeze", "create", "before")
    recover_without_copies(cluster, paths)
    cluster.run_command("freeze", "create", "after")
    if has_later_backup:
        create_incomplete_backup(cluster, backup)
        cluster.wipe_machines(cluster.get_machine_names())
        cluster.start_cluster()
    cluster.run_command(*restore, *["--batch=a"] * (not has_later_backup))
    samples = [
        list_samples(cluster, f"--freeze={name}") for name in ("imported", "before", "after")
    ]
    assert samples == [["A", "B"], ["A", "B"], ["B"]]


@pytest.mark.parametrize(
    ("is_withdrawal_lost", "is_recovery_lost"), [(True, False), (False, False), (True, True)]
)
def test_returned_withdrawal_reaches_a_superseded_batch(
    cluster, is_withdrawal_lost, is_recovery_lost
):
    """Regression test for W228. The catalog that ingests "b" lacks the commit of "a", and so the
    withdrawn name S."""
    ingest_samples(cluster, "a", ["A", "S", "U"])
    paths = list_last_event_records(cluster)
    cluster.run_command("withdraw", "--yes", "S")
    if is_withdrawal_lost:
        paths += list_last_event_records(cluster)
    cluster.run_command("freeze", "create", "later")
    contents = recover_without_copies(cluster, paths)
    recovery_paths = list_last_event_records(cluster)
    contents |= recover_without_copies(cluster, ingest_samples(cluster, "b", ["B", "S", "V"]))
    ingest_samples(cluster, "c", ["C", "U", "V"])
    cluster.run_command("withdraw", "--yes", "U", "V")
    if is_recovery_lost:
        cluster.stop_cluster()
        for path, content in contents.items():
            path.write_bytes(content)
        cluster.start_cluster()
        recover_without_copies(cluster, recovery_paths)
    else:
        recover_with_files(cluster, contents)
    assert sorted(list_samples(cluster)) == ["A", "B", "C"]


@pytest.mark.xfail(reason="L97", strict=True)
def test_name_that_is_reused_after_a_recovery_outlasts_two_lost_withdrawals(cluster):
    """The first recovery lists no absent event, like one of an earlier release."""
    ingest_samples(cluster, "a", ["A", "S", "U"])
    cluster.run_command("withdraw", "--yes", "S")
    cluster.wait_for_chunks()
    recover_without_files(cluster, [])
    ingest_samples(cluster, "b", ["B", "S", "V"], "--allow-reused-names")
    paths = []
    for name in "UV":
        cluster.run_command("withdraw", "--yes", name)
        paths += list_last_event_records(cluster)
    ingest_samples(cluster, "c", ["C", "U", "V"], "--allow-reused-names")
    cluster.run_command("withdraw", "--yes", "--allow-reused-names", "U", "V")
    recover_without_copies(cluster, paths)
    assert list_samples(cluster, "--batch=b") == ["B", "S"]
