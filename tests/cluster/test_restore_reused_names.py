"""Withdrawn and reused names, between a backup and a cluster that has only some of its batches."""

import pytest

from harness.backups import ingest_samples, ingest_small_batch, list_samples, run_failing
from harness.chunk_files import list_chunk_files
from harness.forced_recoveries import (
    list_last_event_records,
    recover_with_files,
    recover_without_copies,
    recover_without_files,
)


@pytest.fixture
def backup(directory):
    return directory / "backup"


def create_backup(cluster, backup, *options):
    cluster.wait_for_chunks()
    cluster.run_command("backup", "create", backup, *options)


def test_withdrawal_is_refused_for_a_name_of_a_batch_that_is_not_restored(
    cluster, start_cluster, directory, backup
):
    """Regression test for S66. Batch "b" has reused its own name and samples S and T, but not U."""
    ingest_small_batch(cluster, directory, "b", ["draft"])
    cluster.run_command("withdraw", "--yes", "--batch", "b")
    ingest_small_batch(cluster, directory, "a", ["A", "S", "T", "U"])
    cluster.run_command("withdraw", "--yes", "S", "T", "U")
    ingest_small_batch(cluster, directory, "b", ["B", "S", "T"], "--allow-reused-names")
    create_backup(cluster, backup)
    target = start_cluster()
    target.run_command("backup", "restore", backup, "--yes", "--batch=a")
    target.run_command("withdraw", "--yes", "U")
    for name in "ST":
        assert 'batch "b", which a recovery or a restore may return' in run_failing(
            target, "withdraw", "--yes", name
        )
    target.run_command("withdraw", "--yes", "--allow-reused-names", "S")
    target.run_command("withdraw", "--yes", "S")

    manifests = {path: path.read_bytes() for path in backup.glob("batches/*/manifest*")}
    for path in manifests:
        path.unlink()
    run_failing(target, "backup", "restore", backup, "--yes")
    assert "not restored yet" in run_failing(target, "withdraw", "--yes", "--batch", "b")
    for path, content in manifests.items():
        path.write_bytes(content)
    target.run_command("backup", "restore", backup, "--yes")
    assert list_samples(target) == ["A", "B", "T"]
    target.run_command("withdraw", "--yes", "S", "U")


def test_backup_keeps_a_name_that_is_reused_after_a_redelivery(
    cluster, start_cluster, directory, backup
):
    """Regression test for L91. The backup repeats the withdrawal of S in the withdrawn batch."""
    ingest_small_batch(cluster, directory, "week-1", ["A", "S"])
    create_backup(cluster, backup)
    cluster.run_command("withdraw", "--yes", "--batch", "week-1")
    ingest_small_batch(cluster, directory, "corrected", ["A", "S"])
    cluster.run_command("withdraw", "--yes", "S")
    cluster.wait_for_chunks()
    assert "--prune-batch" in run_failing(cluster, "backup", "create", backup)
    create_backup(cluster, backup, "--prune-batch=week-1")
    ingest_small_batch(cluster, directory, "week-2", ["B", "S"], "--allow-reused-names")
    cluster.run_command("backup", "restore", backup, "--yes")
    create_backup(cluster, backup)
    target = start_cluster()
    target.run_command("backup", "restore", backup, "--yes")
    assert list_samples(target) == ["A", "B", "S"]


def test_restore_adds_the_names_of_a_batch_that_the_cluster_has_withdrawn(
    cluster, start_cluster, directory, backup
):
    """Regression test for S89."""
    restore = ("backup", "restore", backup, "--yes")
    pedigree_line = "##PEDIGREE=<ID=child,Father=HG00096>"
    ingest_small_batch(cluster, directory, "family", ["child"], header_line=pedigree_line)
    ingest_small_batch(cluster, directory, "week-1", ["A", "HG00096"])
    create_backup(cluster, backup)
    standby = start_cluster()
    standby.run_command(*restore)
    cluster.run_command("withdraw", "--yes", "HG00096")
    cluster.run_command("withdraw", "--yes", "--batch", "week-1")
    create_backup(cluster, backup, "--prune-batch=week-1")
    assert "withdraw --batch" in run_failing(standby, *restore)
    standby.run_command("withdraw", "--yes", "--batch", "week-1")
    standby.run_command(*restore)
    assert "HG00096" not in standby.run_command("view").stdout
    assert "--allow-reused-names" in run_failing(
        standby, "ingest", "--batch=again", directory / "week-1.vcf"
    )


def test_decision_on_an_omitted_batch_is_refused(cluster, directory):
    """Regression test for S90 and S91.

    The batch would return with the key that the decision erases.
    Once it is back, the recovery's record of its withdrawn names remains beside it.
    """
    decision = ("withdraw", "--yes", "a0", "--keep-info=QD")
    ingest_samples(cluster, directory, "a")
    cluster.run_command("withdraw", "--yes", "a0", "--keep-info=MQ,QD")
    cluster.wait_for_chunks()
    contents = recover_without_files(cluster, list_chunk_files(cluster))
    ingest_samples(cluster, directory, "b")
    cluster.run_command("withdraw", "--yes", "a0", "--keep-info=MQ,QD")
    assert 'the INFO keys [MQ] of batch "a"' in run_failing(cluster, *decision)
    recover_with_files(cluster, contents)
    cluster.run_command(*decision)
    assert "MQ=" not in cluster.run_command("view", "-H", "--batch=a").stdout


def test_repeated_decision_erases_no_key_of_an_earlier_batch(cluster, directory):
    """Regression test for L96."""
    withdrawal = ("withdraw", "--yes", "--allow-reused-names", "--keep-info=none", "S")
    ingest_samples(cluster, directory, "a", samples=["A", "S"])
    cluster.run_command("withdraw", "--yes", "--keep-info=MQ", "S")
    ingest_samples(cluster, directory, "b", "--allow-reused-names", samples=["B", "S"])
    for _ in range(2):
        cluster.run_command(*withdrawal)
    cluster.run_command("withdraw", "--yes", "--batch", "b")
    assert 'INFO keys of batch "a"' in run_failing(cluster, *withdrawal)
    assert "MQ=" in cluster.run_command("view", "-H").stdout


REUSING_DECISION = ("withdraw", "--yes", "--allow-reused-names", "S")


def ingest_reused_name(cluster, directory):
    """S is withdrawn from batch "a", which keeps MQ, and is a sample of "b". Returns the chunk
    files of "b"."""
    ingest_samples(cluster, directory, "a", samples=["A", "S"])
    cluster.run_command("withdraw", "--yes", "--keep-info=MQ", "S")
    cluster.wait_for_chunks()
    former_paths = set(list_chunk_files(cluster))
    ingest_samples(cluster, directory, "b", "--allow-reused-names", samples=["B", "S"])
    cluster.wait_for_chunks()
    return set(list_chunk_files(cluster)) - former_paths


def has_kept_key(cluster, batch_name):
    return "MQ=" in cluster.run_command("view", "-H", f"--batch={batch_name}").stdout


@pytest.mark.parametrize("case", ["withdrawn", "restored", "omitted", "lost"])
def test_decision_for_an_absent_sample_erases_no_key_of_an_earlier_batch(
    cluster, start_cluster, directory, backup, case
):
    """Regression test for L96. S is still a sample of "b" when that batch leaves."""
    chunk_paths = ingest_reused_name(cluster, directory)
    if case in ("withdrawn", "restored"):
        cluster.run_command("withdraw", "--yes", "--batch=b")
    else:
        record_paths = list_last_event_records(cluster)
        cluster.run_command("freeze", "create", "later")
        recover_without_copies(cluster, chunk_paths if case == "omitted" else record_paths)
    if case == "restored":
        create_backup(cluster, backup)
        cluster = start_cluster()
        cluster.run_command("backup", "restore", backup, "--yes")
    assert 'INFO keys of batch "a"' in run_failing(cluster, *REUSING_DECISION, "--keep-info=none")
    cluster.run_command(*REUSING_DECISION)
    assert has_kept_key(cluster, "a")
    cluster.run_command("withdraw", "--yes", "--keep-info=none", "S")
    assert not has_kept_key(cluster, "a")


def test_decision_applies_to_the_batch_that_was_ingested_last(
    cluster, start_cluster, directory, backup
):
    """Regression test for L96. The restore reverses the order of the two batches."""
    ingest_reused_name(cluster, directory)
    cluster.run_command(*REUSING_DECISION, "--keep-info=MQ")
    create_backup(cluster, backup)
    target = start_cluster()
    target.run_command("backup", "restore", backup, "--yes", "--batch=b")
    target.run_command("backup", "restore", backup, "--yes")
    ingest_samples(cluster, directory, "unrelated", samples=["U"])
    cluster.run_command("withdraw", "--yes", "--batch=unrelated")
    for store in (cluster, target):
        store.run_command(*REUSING_DECISION, "--keep-info=none")
        assert [has_kept_key(store, name) for name in "ab"] == [True, False]


def test_decision_applies_to_the_last_ingest_after_a_recovery(cluster, directory):
    """Regression test for L96. Without the withdrawal of U, the recovery commits "a" after "b"."""
    withdrawal = ("withdraw", "--yes", "--allow-reused-names", "--keep-info=MQ")
    ingest_samples(cluster, directory, "a", samples=["A", "S", "U"])
    cluster.run_command(*withdrawal, "S")
    cluster.wait_for_chunks()
    cluster.run_command(*withdrawal, "U")
    record_paths = list_last_event_records(cluster)
    ingest_samples(cluster, directory, "b", "--allow-reused-names", samples=["B", "S", "U"])
    cluster.run_command(*withdrawal, "S", "U")
    cluster.wait_for_chunks()
    recover_with_files(cluster, recover_without_copies(cluster, record_paths))
    assert list_samples(cluster) == ["B", "A"]
    cluster.run_command("withdraw", "--yes", "--keep-info=MQ")
    cluster.run_command(*REUSING_DECISION, "--keep-info=none")
    assert [has_kept_key(cluster, name) for name in "ab"] == [True, False]
