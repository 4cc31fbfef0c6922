"""A node's inventory stays true when its directory or its damage markers change."""

import shutil
import signal

import pytest

from harness import Cohort, wait_until
from harness.deployment import end_servers

MACHINE = "machine-06"


@pytest.fixture
def node_directory(cluster, tmp_path):
    path = Cohort(samples_per_batch=64, site_count=2000).write_batch(tmp_path)
    cluster.ingest_batch("batch", "--samples-per-tile=8", path, wait=True)
    directory = cluster.get_machine_directory(MACHINE) / "chunks" / "node-0"
    assert list(directory.glob("*.chunk"))
    return directory


@pytest.mark.parametrize("restore_directory", [shutil.move, shutil.copytree])
def test_node_without_its_directory_keeps_the_erasure_pending(
    cluster, node_directory, tmp_path, restore_directory
):
    detached_directory = node_directory.rename(tmp_path / "detached")
    node_directory.mkdir()
    cluster.run_command("withdraw", "--yes", "--batch=batch")
    cluster.wait_for_chunks()
    status = cluster.get_status()
    assert (status["live_machine_count"], status["erasure"]["has_erased_cells"]) == (6, False)
    assert status["erasure"]["pending_machines"] == [MACHINE]

    restore_directory(detached_directory, tmp_path / "restored")
    node_directory.rename(tmp_path / "empty")
    (tmp_path / "restored").rename(node_directory)
    wait_until(lambda: cluster.get_status()["live_machine_count"] == 7)
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    assert not list(node_directory.glob("*.chunk"))


def damage_largest_chunk(node_directory):
    path = max(node_directory.glob("*.chunk"), key=lambda path: path.stat().st_size)
    assert path.stat().st_size >= 3 * 4096
    with open(path, "r+b") as file:
        file.seek(4096)
        file.write(bytes(4096))
    return path


def test_node_that_a_scrub_skipped_is_scrubbed_under_the_next_leader(cluster, node_directory):
    cluster.run_command("admin", "pause-maintenance")
    end_servers(cluster, [MACHINE], "node-0", signal.SIGKILL)
    path = damage_largest_chunk(node_directory)
    assert "0 corrupt; skipped 1 nodes" in cluster.run_command("admin", "scrub").stdout
    cluster.stop_cluster()
    cluster.start_cluster()
    cluster.run_command("admin", "resume-maintenance")
    wait_until(lambda: not path.exists(), description="the repair of the damaged chunk")


@pytest.mark.parametrize("keeps_marker", [True, False])
def test_damage_outlives_a_restart(cluster, node_directory, keeps_marker):
    cluster.run_command("admin", "pause-maintenance")
    path = damage_largest_chunk(node_directory)
    cluster.run_command("admin", "scrub")
    assert cluster.get_status()["corrupt_chunk_count"] == 1
    if keeps_marker:
        cluster.stop_cluster()
    else:
        # As on a disk that refused the marker. The maintenance leader keeps running.
        end_servers(cluster, [MACHINE], "node-0", signal.SIGKILL)
        path.with_suffix(".chunk.damaged").unlink(missing_ok=True)
    cluster.start_cluster()
    assert cluster.get_status()["corrupt_chunk_count"] == 1
