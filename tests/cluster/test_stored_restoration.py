"""Restored clusters of 0.3.0, from write_stored_restoration.py and write_stored_loss.py."""

import pytest
from test_stored_declarations import open_store

from harness import REPOSITORY_DIRECTORY, Cluster, wait_until
from harness.backups import list_samples
from harness.errors import require_condition
from harness.forced_recoveries import list_event_records, recover_without_files
from harness.stored_deployment import lock_fixed_ports, restore_deployment

# The stored events are the commits of "a" and "b", and the freeze.
STORED_EVENT_COUNT = 3


def test_stored_freeze_lists_its_restored_batches_after_the_upgrade(tmp_path):
    """Regression test for W167."""
    with open_store("format-4", tmp_path, "restoration") as cluster:

        def count_added_records():
            paths = list_event_records(cluster).get(STORED_EVENT_COUNT + 1, [])
            return sum(path.suffix == ".record" for path in paths)

        wait_until(lambda: count_added_records() == len(cluster.get_machine_names()))
        recover_without_files(cluster, list_event_records(cluster)[1])
        assert list_samples(cluster) == ["B"]
        cluster.run_command("backup", "restore", tmp_path / "backup", "--yes")
        assert list_samples(cluster, "--freeze=release") == ["A", "B"]


@pytest.mark.xfail(reason="W167", raises=AssertionError, strict=True)
def test_stored_freeze_keeps_a_batch_whose_commit_was_lost_before_the_upgrade(tmp_path, exit_stack):
    archive_path = REPOSITORY_DIRECTORY / "tests/fixtures/format-4/restoration.tar.xz"
    restore_deployment(archive_path, tmp_path)
    exit_stack.enter_context(lock_fixed_ports())
    cluster = exit_stack.push(Cluster(tmp_path, machine_count=7))
    recover_without_files(cluster, list_event_records(cluster)[1])
    cluster.run_command("backup", "restore", tmp_path / "backup", "--yes")
    require_condition(sorted(list_samples(cluster)) == ["A", "B"], "a batch is not restored")
    assert list_samples(cluster, "--freeze=release") == ["A", "B"]


@pytest.mark.xfail(reason="D119", raises=AssertionError, strict=True)
def test_restore_serves_a_batch_whose_loss_an_earlier_version_has_recorded(tmp_path):
    with open_store("format-4", tmp_path, "loss") as cluster:
        cluster.run_command("backup", "create", tmp_path / "backup", check=False)
        result = cluster.run_command("backup", "restore", tmp_path / "backup", "--yes", check=False)
        assert list_samples(cluster) == ["S", "T"], result.stderr
