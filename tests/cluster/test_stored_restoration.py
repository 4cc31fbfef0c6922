"""A restored cluster of an earlier version, from tests/fixtures/write_stored_restoration.py."""

from test_stored_declarations import open_store

from harness import wait_until
from harness.backups import list_samples
from harness.forced_recoveries import list_event_records, recover_without_files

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
