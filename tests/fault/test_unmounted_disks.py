"""Disks that are unmounted or replaced under a running node."""

import contextlib
import os
import shutil
import time
from pathlib import Path

import pytest

from harness import Cluster, run_program, wait_until
from harness.batch_inputs import generate_batch
from harness.chunk_files import list_chunks
from harness.command_results import summarize_status
from harness.modes import IS_CONTROL
from harness.servers import wait_for_live_machines

pytestmark = pytest.mark.timeout(900)


def test_disk_is_replaced_under_running_node(directory):
    """Regression test for S8. "Mount an empty one at the same directory, and start the node"
    replaces a disk.

    The node's process outlives its failed disk, as it does after a hot swap. The directory is
    replaced by an empty one, and `cluster up` starts whatever is stopped. The control kills the
    node first.
    """
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 200, 500), wait=True)
        machine = "machine-06"
        if IS_CONTROL:
            cluster.kill_machines([machine])
        (data_directory,) = (cluster.get_machine_directory(machine) / "chunks").iterdir()
        shutil.rmtree(data_directory.rename(directory / "failed_disk"))
        data_directory.mkdir(exist_ok=True)
        start = cluster.run_command("cluster", "up", cluster.directory, "--timeout=20", check=False)
        has_resumed = wait_for_live_machines(cluster, timeout=20)
        result = cluster.run_command("wait", "--timeout=30", check=False)
        status = summarize_status(cluster)
    assert has_resumed, (
        f"cluster up exit_code={start.returncode}, wait exit_code={result.returncode}; {status}"
    )


@pytest.mark.mount_namespace
def test_remounted_disk_is_erased(directory):
    """Regression test for S8. An erasure is reported complete only when no machine holds a cell.

    A node's disk is unmounted for a few seconds and mounted again, while the node runs. Afterwards
    a sample and a batch are withdrawn. The node never lists its chunk files again, so they are not
    deleted, and `status` reports the erasure as complete. The control leaves out the unmount.
    """
    machine = "machine-08"
    disk_directory = directory / "disk"
    mount_point = directory / "cluster" / "machines" / machine / "chunks"
    disk_directory.mkdir()
    try:
        with Cluster(directory / "cluster", 9) as cluster:
            cluster.wipe_machines([machine])
            mount_point.mkdir(parents=True)
            run_program("mount", "--bind", disk_directory, mount_point)
            cluster.start_cluster()
            for index in range(2):
                path = generate_batch(directory / f"{index}.bcf", 300, 4000, "--batch-index", index)
                cluster.ingest_batch(f"batch-{index}", path, wait=True)
            if not IS_CONTROL:
                run_program("umount", "--lazy", mount_point)
                print("while unmounted:", summarize_status(cluster))
                run_program("mount", "--bind", disk_directory, mount_point)
            cluster.wait_for_chunks(timeout=60)
            print("before the withdrawals:", summarize_status(cluster))

            old_paths = {chunk.path for chunk in list_chunks(cluster)}
            # One sample in 10, so that the erasure rewrites every tile of batch-0.
            cluster.run_command(
                "withdraw", "--yes", *(f"S{index:07}" for index in range(0, 300, 10))
            )
            cluster.run_command("withdraw", "--yes", "--batch", "batch-1")
            wait_result = cluster.run_command("wait", "--timeout", 60, check=False)
            cluster.run_command("admin", "scrub")
            status = summarize_status(cluster)
            remaining_paths = sorted(path for path in old_paths if path.exists())
            for path in remaining_paths:
                print("remains:", path.relative_to(cluster.directory), path.stat().st_size)
    finally:
        run_program("umount", "--lazy", mount_point, check=False)
    assert not status["has_erased_cells"] or not remaining_paths, (
        f"wait exit_code={wait_result.returncode} "
        f"has_erased_cells={status['has_erased_cells']}, "
        f"and {len(remaining_paths)} chunk files from before the withdrawals are on a "
        "live node's disk"
    )


UNMOUNTED_MACHINE = "machine-06"


def delete_refused_chunks(hidden_directory: Path, log_path: Path) -> bool:
    """Deletes the hidden chunk files if the node refuses the copy, and returns whether it did."""

    def has_refused() -> bool:
        return "may be a backup" in log_path.read_text()

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: has_refused() or not any(hidden_directory.glob("*.chunk")))
    if not has_refused():
        return False
    # The identity file stays below the mount.
    for path in hidden_directory.glob("*.chunk"):
        path.unlink()
    return True


def check_erasure(cluster: Cluster, disk_directory: Path, mount_point: Path) -> tuple[bool, str]:
    """Withdraws the batch while `disk_directory` is unmounted, and then mounts it again."""

    def count_disk_files() -> int:
        return len(list(disk_directory.rglob("*.chunk")))

    assert count_disk_files() > 0, "the unmounted disk has no chunk file"
    cluster.run_command("withdraw", "--batch=batch", "--yes")
    cluster.wait_for_chunks(timeout=120)
    wait_until(lambda: not list_chunks(cluster), description="the other machines' erasure")
    status = summarize_status(cluster)
    message = f"{count_disk_files()} chunk files on the unmounted disk; {status}"
    if status["has_erased_cells"] or status["live_machine_count"] == cluster.machine_count:
        return True, message
    wait_until(
        lambda: cluster.get_status()["erasure"]["pending_machines"] == [UNMOUNTED_MACHINE],
        description=f"an erasure that waits only for {UNMOUNTED_MACHINE}",
    )

    run_program("mount", "--bind", disk_directory, mount_point)
    cluster.start_cluster()
    assert wait_for_live_machines(cluster, timeout=60)
    cluster.wait_for_chunks(timeout=120)
    is_complete, file_count = summarize_status(cluster)["has_erased_cells"], count_disk_files()
    return not is_complete or file_count > 0, (
        f"{message}; after the next mount, {is_complete=} {file_count=}"
    )


@pytest.mark.mount_namespace
@pytest.mark.parametrize("variant", ["default", "stopped-node"], indirect=True)
def test_unmounted_copy_keeps_erasure_pending(directory, variant):
    """Regression test for S27. A node counts as down while its disk is unmounted, and keeps an
    erasure pending.

    A node's directory is copied onto a new disk, which is mounted over it. The node must refuse the
    copy until the hidden chunks are deleted. Later the disk is unmounted and a batch is withdrawn.
    The erasure must be pending after all other machines have deleted their chunks, and complete
    once the disk is mounted again. In the control the directory below the mount is empty. In the
    variant "stopped-node" the node does not run during the mount.
    """
    with contextlib.ExitStack() as exit_stack:
        cluster = Cluster(directory / "cluster")
        mount_point = cluster.get_machine_directory(UNMOUNTED_MACHINE) / "chunks"
        disk_directory = directory / "disk"
        exit_stack.callback(run_program, "umount", "--lazy", mount_point, check=False)
        exit_stack.enter_context(cluster)
        path = generate_batch(directory / "batch.bcf", 200, 500)
        cluster.ingest_batch("batch", path, "--samples-per-tile=8", wait=True)

        cluster.kill_machines([UNMOUNTED_MACHINE])
        shutil.copytree(mount_point, disk_directory)
        if IS_CONTROL:
            shutil.rmtree(mount_point / "node-0")
        elif "stopped-node" not in variant:
            cluster.start_cluster()
        hidden_descriptor = os.open(mount_point, os.O_RDONLY)
        exit_stack.callback(os.close, hidden_descriptor)
        run_program("mount", "--bind", disk_directory, mount_point)
        has_refused = True
        if "stopped-node" not in variant and not IS_CONTROL:
            log_path = cluster.directory / "logs" / f"{UNMOUNTED_MACHINE}.node-0.log"
            hidden_directory = Path(f"/proc/self/fd/{hidden_descriptor}/node-0")
            has_refused = delete_refused_chunks(hidden_directory, log_path)
        elif not IS_CONTROL:
            result = cluster.run_command("cluster", "up", cluster.directory, check=False)
            if result.returncode == 0:
                pytest.fail("the node started on a copy that hides its chunks")
            assert "may be a backup" in result.stderr, result.stderr
            run_program("umount", "--lazy", mount_point)
            shutil.rmtree(mount_point / "node-0")
            run_program("mount", "--bind", disk_directory, mount_point)
        time.sleep(3)
        cluster.start_cluster()
        assert wait_for_live_machines(cluster, timeout=30)
        cluster.wait_for_chunks(timeout=60)

        run_program("umount", "--lazy", mount_point)
        if hidden_paths := list(mount_point.rglob("*.chunk")):
            pytest.fail(f"{len(hidden_paths)} chunk files were below the mount")
        time.sleep(3)
        has_bug, message = check_erasure(cluster, disk_directory, mount_point)
    assert not has_bug and has_refused, f"{message}; {has_refused=}"


@pytest.mark.mount_namespace
def test_node_does_not_restart_on_mount_point(directory):
    """Regression test for S19. A node counts as down while its disk is unmounted, and keeps an
    erasure pending.

    A node once started before its disk was mounted, and moved onto the disk as documented. Later
    the disk is unmounted and a batch is withdrawn. In the control the disk was mounted in time.
    """
    with contextlib.ExitStack() as exit_stack:
        cluster = Cluster(directory / "cluster")
        machine = "machine-06"
        mount_point = cluster.get_machine_directory(machine) / "chunks"
        disk_directory = directory / "disk"
        exit_stack.callback(run_program, "umount", "--lazy", mount_point, check=False)
        exit_stack.enter_context(cluster)
        path = generate_batch(directory / "batch.bcf", 200, 500)
        cluster.ingest_batch("batch", path, "--samples-per-tile=8", wait=True)

        cluster.kill_machines([machine])
        mount_point.rename(disk_directory)
        mount_point.mkdir()
        if not IS_CONTROL:
            cluster.start_cluster()
        run_program("mount", "--bind", disk_directory, mount_point)
        cluster.start_cluster()
        assert wait_for_live_machines(cluster, timeout=30)
        cluster.wait_for_chunks(timeout=60)

        run_program("umount", "--lazy", mount_point)
        time.sleep(3)
        cluster.run_command("withdraw", "--batch=batch", "--yes")
        cluster.run_command("wait", "--timeout=20", check=False)
        status = summarize_status(cluster)
        file_count = len(list(disk_directory.rglob("*.chunk")))
    assert not status["has_erased_cells"] or not file_count, (
        f"{file_count} chunk files of the withdrawn batch on the unmounted disk; {status}"
    )
