"""Backups and restores around a catalog that is recovered, or deployed again."""

import re
import time

from harness import wait_until
from harness.backups import (
    ingest_samples,
    ingest_small_batch,
    list_samples,
    read_answers,
    run_failing,
    run_paused,
)
from harness.catalog_faults import lose_and_recover_catalog
from harness.chunk_files import list_chunks
from harness.small_vcf import write_small_vcf


def recover_without_chunks(cluster, is_lost=lambda _: True):
    cluster.stop_cluster()
    for chunk in filter(is_lost, list_chunks(cluster)):
        chunk.path.unlink()
    lose_and_recover_catalog(cluster, "--allow-incomplete")


def test_restore_of_omitted_batches_keeps_a_reused_name(cluster, directory):
    """Regression test for L74. The second round omits restored batches, which have other IDs."""
    backup = directory / "backup"
    ingest_small_batch(cluster, directory, "week-1", ["a", "reused"])
    cluster.run_command("withdraw", "--yes", "reused")
    ingest_small_batch(cluster, directory, "week-2", ["b", "reused"], "--allow-reused-names")
    cluster.wait_for_chunks()
    cluster.run_command("backup", "create", backup)
    records = cluster.view_records()
    for runs_backup in (False, True):
        recover_without_chunks(cluster)
        assert list_samples(cluster) == []
        if runs_backup:
            assert 'has lost batch "week-2"' in run_failing(cluster, "backup", "create", backup)
        cluster.run_command("backup", "restore", backup, "--yes")
        cluster.wait_for_chunks()
        assert cluster.view_records() == records


def test_omitted_batch_keeps_its_position_unless_it_is_replaced(cluster, start_cluster, directory):
    """Regression test for W192. Regression test for H151, where only REF conflicts."""
    backup = directory / "backup"
    for name in ("omitted", "replaced"):
        ingest_small_batch(cluster, directory, name, [name])
    path = write_small_vcf(directory / "chr2.vcf", ["conflicting"], contig="chr2")
    cluster.ingest_batch("conflicting", path)
    attempt_ids = {chunk.stripe.partition("-")[0] for chunk in list_chunks(cluster)}
    ingest_small_batch(cluster, directory, "kept", ["kept"])
    cluster.wait_for_chunks()
    cluster.run_command("backup", "create", backup)
    recover_without_chunks(cluster, lambda chunk: chunk.stripe.startswith(tuple(attempt_ids)))
    ingest_small_batch(cluster, directory, "replacement", ["replaced", "added"])
    path = write_small_vcf(directory / "chr2.vcf", ["corrected"], contig="chr2")
    path.write_text(path.read_text().replace("\tA\tG\t", "\tC\tG\t"))
    cluster.ingest_batch("corrected", path)
    assert 'has lost batch "omitted"' in run_failing(cluster, "backup", "create", backup)
    cluster.stop_cluster()

    target = start_cluster()
    error_text = run_failing(target, "backup", "restore", backup, "--yes")
    assert 'batch "replaced" is not restored' in error_text
    assert 'batch "conflicting" is not restored' in error_text
    assert list_samples(target) == ["omitted", "kept", "replaced", "added", "corrected"]


def test_backup_keeps_an_annotation_that_a_recovery_has_lost(cluster, start_cluster, directory):
    """Regression test for L88."""
    backup, genes = directory / "backup", directory / "genes.bed"
    ingest_small_batch(cluster, directory, "a", ["a"])
    for start in (50, 450):
        genes.write_text(f"chr1\t{start}\t{start + 100}\tALPHA\n")
        cluster.run_command("genes", "import", genes)
    cluster.run_command("backup", "create", backup)
    records = cluster.view_records("--gene=ALPHA")

    cluster.stop_cluster()
    record_paths = list(cluster.directory.glob("machines/*/chunks/*/records/event*"))
    last_name = max(path.name for path in record_paths)
    for path in record_paths:
        if path.name == last_name:
            path.unlink()
    lose_and_recover_catalog(cluster, "--allow-incomplete")
    assert cluster.view_records("--gene=ALPHA") != records
    for _ in range(2):
        assert "lost its latest gene annotation" in run_failing(cluster, "backup", "create", backup)
    target = start_cluster()
    target.run_command("backup", "restore", backup, "--yes")
    assert target.view_records("--gene=ALPHA") == records
    cluster.run_command("genes", "import", genes)
    cluster.run_command("backup", "create", backup)


def test_restore_of_an_omitted_batch_returns_no_erased_info_key(cluster, directory):
    """Regression test for S74."""
    backup = directory / "backup"
    ingest_samples(cluster, directory, "a")
    cluster.run_command("withdraw", "--yes", "a0", "--keep-info=MQ,QD")
    cluster.wait_for_chunks()
    cluster.run_command("backup", "create", backup)
    cluster.run_command("withdraw", "--yes", "a0", "--keep-info=QD")
    records = cluster.view_records()
    recover_without_chunks(cluster)
    cluster.run_command("backup", "restore", backup, "--yes")
    assert cluster.view_records() == records


def test_backup_before_the_restore_hides_no_withdrawal(cluster, directory):
    """Regression test for S67."""
    create, restore = (
        ("backup", "create", directory / "b"),
        ("backup", "restore", directory / "b", "--yes"),
    )
    ingest_small_batch(cluster, directory, "week-1", ["a", "person"])
    cluster.run_command("withdraw", "--yes", "person")
    cluster.wait_for_chunks()
    cluster.run_command(*create)
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    ingest_small_batch(cluster, directory, "week-2", ["b", "person"])
    for _ in range(2):
        assert "the backup had withdrawn before" in run_failing(cluster, *create)
        assert "[person]; run `fidelis withdraw`" in run_failing(cluster, *restore)
    cluster.run_command("withdraw", "--yes", "person")
    cluster.run_command(*restore)
    cluster.wait_for_chunks()
    cluster.run_command(*create)
    assert sorted(list_samples(cluster)) == ["a", "b"]


def test_empty_cluster_leaves_the_time_of_the_backup(cluster, directory):
    """Regression test for S69: the operator repeats the withdrawals that followed that time."""
    backup = directory / "backup"

    def read_backup_time():
        return re.search("Backup of (.*Z)", cluster.run_command("backup", "verify", backup).stderr)[
            1
        ]

    ingest_small_batch(cluster, directory, "week-1", ["a", "b"])
    cluster.run_command("backup", "create", backup)
    backup_time = read_backup_time()
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    wait_until(lambda: time.strftime("%FT%TZ", time.gmtime()) > backup_time)
    assert 'has lost batch "week-1"' in run_failing(cluster, "backup", "create", backup)
    assert read_backup_time() == backup_time
    cluster.run_command("backup", "restore", backup, "--yes")
    cluster.run_command("backup", "create", backup)
    assert read_backup_time() > backup_time


def test_recovery_during_a_restore_keeps_the_order(cluster, directory):
    """Regression test for W168."""
    backup = directory / "backup"
    restore = ("backup", "restore", backup, "--yes")
    for name in "abc":
        ingest_small_batch(cluster, directory, name, [name])
    cluster.run_command("backup", "create", backup)
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    error_text = 'batch "a" is not restored'
    with run_paused(cluster, directory, "restore.before_commit", *restore, error_text=error_text):
        lose_and_recover_catalog(cluster)
    cluster.run_command(*restore)
    assert list_samples(cluster) == ["a", "b", "c"]


def test_backup_repairs_a_stripe_whose_record_precedes_an_erasure(start_cluster, directory):
    """Regression test for L85."""
    cluster = start_cluster(machine_count=10)
    backup = directory / "backup"
    samples = [f"a{index}" for index in range(8)]
    ingest_small_batch(cluster, directory, "a", samples, "--samples-per-tile=4")
    cluster.run_command("withdraw", "--yes", "a0")
    cluster.wait_for_chunks()
    cluster.run_command("backup", "create", backup)
    answers = read_answers(cluster, "view", "count")

    # Its trailer has the stripe's record from before the erasure.
    chunks = list_chunks(cluster)
    survivor = next(chunk for chunk in chunks if not chunk.is_secondary and chunk.version == 0)
    recover_without_chunks(
        cluster, lambda chunk: chunk.stripe == survivor.stripe and chunk != survivor
    )
    assert cluster.run_command("admin", "list-damage").stdout
    result = cluster.run_command("backup", "restore", backup, "--damaged-only", "--yes")
    assert "is restriped" in result.stderr
    assert read_answers(cluster, "view", "count") == answers
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["is_complete"]
    assert read_answers(cluster, "view", "count") == answers
