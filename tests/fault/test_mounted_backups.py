"""A backup that is mounted over a node's directory damages neither copy."""

import contextlib

import pytest
from disk_faults import mount_directory

from harness import Cluster, run_program, wait_until
from harness.chunk_files import list_chunk_files
from harness.command_results import try_command
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


@pytest.mark.mount_namespace
def test_backup_over_running_nodes_keeps_original(directory):
    """Regression test for L35. Running nodes move their chunks onto a current backup that is
    mounted over them.

    The backup is unmounted and discarded afterwards. In the control it is never mounted.
    """

    def has_noticed_mount(machine):
        log = (cluster.directory / "logs" / f"{machine}.node-0.log").read_text()
        reaction = log.partition("has been replaced")[2]
        return "cannot restart the node" in reaction or "node started" in reaction

    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", write_small_vcf(directory / "a.vcf", ["A"]), wait=True)
        expected = cluster.run_command("view", "-H").stdout
        former_paths = set(list_chunk_files(cluster))
        machines = set() if IS_CONTROL else {path.parents[2].name for path in former_paths}
        cluster.run_command("admin", "pause-maintenance")
        with contextlib.ExitStack() as mounts:
            for machine in machines:
                mount_point = cluster.get_machine_directory(machine) / "chunks"
                run_program("cp", "-a", mount_point, directory / machine)
                mounts.enter_context(mount_directory(directory / machine, mount_point))
            wait_until(lambda: all(map(has_noticed_mount, machines)))

        if lost_paths := former_paths - set(list_chunk_files(cluster)):
            pytest.fail(f"the original has lost {len(lost_paths)} of {len(former_paths)} chunks")
        wait_until(lambda: try_command(cluster, "view", "-H").stdout == expected)


def damage_file(path):
    if IS_CONTROL:
        path.unlink()
    else:
        path.write_bytes(bytes(path.stat().st_size))


@pytest.mark.mount_namespace
def test_hidden_damage_spares_restored_chunks(directory):
    """Regression test for L36. Damaged chunk files below a mount overwrite the intact ones of a
    restored backup.

    The chunk files of a stopped cluster are damaged. The operator mounts a disk with a current
    backup at `machines`, and starts the cluster. In the control the damaged files are deleted
    first.
    """
    cluster = Cluster(directory / "cluster")
    with cluster:
        cluster.ingest_batch("batch", write_small_vcf(directory / "a.vcf", ["A"]), wait=True)
        expected = cluster.run_command("view", "-H").stdout
    mount_point = cluster.directory / "machines"
    run_program("cp", "-a", "--sparse=always", mount_point, directory / "disk")
    contents = {path: path.read_bytes() for path in list_chunk_files(cluster)}
    for path in contents:
        damage_file(path)
    with mount_directory(directory / "disk", mount_point), cluster:
        is_readable = try_command(cluster, "view", "-H").stdout == expected
        damaged_count = sum(path.read_bytes() != content for path, content in contents.items())
    assert is_readable, f"backup disk: {damaged_count=} of {len(contents)}, {is_readable=}"


@pytest.mark.mount_namespace
@pytest.mark.parametrize(
    "variant", ["default", "data-only", "data-only+current-copy"], indirect=True
)
def test_mounted_copy_keeps_original(directory, variant):
    """Regression test for L35. Nodes that start on a mounted backup delete every chunk of the
    original below it.

    A restore test mounts last week's copy of a stopped cluster at the cluster's path, starts it,
    stops it and unmounts it. The original must still have both batches. In the control the copy is
    mounted, but not started. The variant "data-only" mounts only its data, which leaves the
    location files uncovered. In the variant "current-copy" the backup has both batches.
    """
    cluster = Cluster(directory / "cluster")
    with cluster:
        cluster.ingest_batch("first", write_small_vcf(directory / "a.vcf", ["A"]), wait=True)
    run_program("cp", "-a", "--sparse=always", cluster.directory, directory / "backup")
    with cluster:
        cluster.ingest_batch("second", write_small_vcf(directory / "b.vcf", ["B"]), wait=True)
        expected = cluster.run_command("view", "-H").stdout
    if "current-copy" in variant:
        run_program("cp", "-aT", "--sparse=always", cluster.directory, directory / "backup")
    former_chunk_count = len(list_chunk_files(cluster))

    subdirectory = "machines" if "data-only" in variant else "."
    with mount_directory(directory / "backup" / subdirectory, cluster.directory / subdirectory):
        if not IS_CONTROL:
            # A refusal to start keeps the promise too.
            is_running = try_command(cluster, "cluster", "up", cluster.directory).returncode == 0
            try:
                if is_running:
                    try_command(cluster, "samples")
            finally:
                cluster.stop_cluster()

    chunk_count = len(list_chunk_files(cluster))
    if chunk_count < former_chunk_count:
        pytest.fail(f"original: {chunk_count=} of {former_chunk_count}")
    with cluster:
        is_readable = try_command(cluster, "view", "-H").stdout == expected
    assert is_readable, f"original: {chunk_count=} of {former_chunk_count}, {is_readable=}"
