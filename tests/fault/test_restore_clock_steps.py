"""A step of the clocks changes neither what a restore serves nor what a withdrawal means."""

from fault_clusters import start_cluster_with_clocks

from harness.backups import ingest_samples as ingest_with_info_keys
from harness.backups import list_samples, run_failing
from harness.forced_recoveries import ingest_samples, recover_without_files


def set_offsets(offsets, seconds):
    for offset in offsets.values():
        offset.value = seconds


def test_repeated_decision_follows_the_order_of_the_backup(tmp_path):
    """Regression test for L96. The earlier batch has the later time."""
    with start_cluster_with_clocks(tmp_path) as (cluster, offsets):
        set_offsets(offsets, 600)
        ingest_with_info_keys(cluster, tmp_path, "a", samples=["A", "S"])
        set_offsets(offsets, 0)
        cluster.run_command("withdraw", "--yes", "--keep-info=MQ", "S")
        ingest_with_info_keys(cluster, tmp_path, "b", "--allow-reused-names", samples=["B", "S"])
        cluster.wait_for_chunks()
        cluster.run_command("backup", "create", tmp_path / "backup")
        cluster.wipe_machines(cluster.get_machine_names())
        cluster.start_cluster()
        cluster.run_command("backup", "restore", tmp_path / "backup", "--yes")
        for _ in range(2):
            cluster.run_command(
                "withdraw", "--yes", "--allow-reused-names", "--keep-info=none", "S"
            )
        assert "MQ=" in cluster.run_command("view", "-H", "--batch=a").stdout


def test_restore_omits_a_replaced_batch_after_a_backup_with_a_later_time(tmp_path):
    """Regression test for W220."""
    backup = tmp_path / "backup"
    with start_cluster_with_clocks(tmp_path) as (cluster, offsets):
        ingest_samples(cluster, "kept", ["K"])
        paths = ingest_samples(cluster, "first", ["S"])
        set_offsets(offsets, 600)
        cluster.run_command("backup", "create", backup)
        set_offsets(offsets, 0)
        recover_without_files(cluster, paths)
        ingest_samples(cluster, "second", ["S"])
        cluster.run_command("withdraw", "--yes", "--batch=second")
        assert 'has lost batch "first"' in run_failing(cluster, "backup", "create", backup)
        assert "replaced it" in run_failing(cluster, "backup", "restore", backup, "--yes")
        assert list_samples(cluster) == ["K"]
