"""WDR4: a node counts as down while its disk is unmounted, and keeps an erasure pending.

A node's directory is copied onto a new disk, which is mounted over it. The node must refuse the
copy until the hidden chunks are deleted. Later the disk is unmounted and a batch is withdrawn. The
erasure must be pending after all other machines have deleted their chunks, and complete once the
disk is mounted again.
In the control the directory below the mount is empty. With --stopped-node the node does not run
during the mount.
"""

import contextlib
import os
import shutil
import sys
import time
from pathlib import Path

from common import (
    IS_CONTROL,
    create_work_directory,
    enter_mount_namespace,
    generate_batch,
    list_chunk_files,
    run_main,
    summarize_status,
    wait_for_live_machines,
)

from harness import Cluster, run_program, wait_until

MACHINE = "machine-06"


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
    wait_until(lambda: not list_chunk_files(cluster), description="the other machines' erasure")
    status = summarize_status(cluster)
    message = f"{count_disk_files()} chunk files on the unmounted disk; {status}"
    if status["erasure_is_complete"] or status["live_machine_count"] == cluster.machine_count:
        return True, message
    wait_until(
        lambda: cluster.get_status()["erasure"]["pending_machines"] == [MACHINE],
        description=f"an erasure that waits only for {MACHINE}",
    )

    run_program("mount", "--bind", disk_directory, mount_point)
    cluster.start_cluster()
    assert wait_for_live_machines(cluster, timeout=60)
    cluster.wait_for_chunks(timeout=120)
    is_complete, file_count = summarize_status(cluster)["erasure_is_complete"], count_disk_files()
    return not is_complete or file_count > 0, (
        f"{message}; after the next mount, {is_complete=} {file_count=}"
    )


def main() -> tuple[bool, str]:
    enter_mount_namespace()
    with create_work_directory() as directory, contextlib.ExitStack() as exit_stack:
        cluster = Cluster(directory / "cluster")
        mount_point = cluster.get_machine_directory(MACHINE) / "chunks"
        disk_directory = directory / "disk"
        exit_stack.callback(run_program, "umount", "--lazy", mount_point, check=False)
        exit_stack.enter_context(cluster)
        path = generate_batch(directory / "batch.bcf", 200, 500)
        cluster.ingest_batch("batch", path, "--samples-per-tile=8", wait=True)

        cluster.kill_machines([MACHINE])
        shutil.copytree(mount_point, disk_directory)
        if IS_CONTROL:
            shutil.rmtree(mount_point / "node-0")
        elif "--stopped-node" not in sys.argv:
            cluster.start_cluster()
        hidden_descriptor = os.open(mount_point, os.O_RDONLY)
        exit_stack.callback(os.close, hidden_descriptor)
        run_program("mount", "--bind", disk_directory, mount_point)
        has_refused = True
        if "--stopped-node" not in sys.argv and not IS_CONTROL:
            log_path = cluster.directory / "logs" / f"{MACHINE}.node-0.log"
            hidden_directory = Path(f"/proc/self/fd/{hidden_descriptor}/node-0")
            has_refused = delete_refused_chunks(hidden_directory, log_path)
        elif not IS_CONTROL:
            result = cluster.run_command("cluster", "up", cluster.directory, check=False)
            if result.returncode == 0:
                return True, "the node started on a copy that hides its chunks"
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
            return True, f"{len(hidden_paths)} chunk files were below the mount"
        time.sleep(3)
        has_bug, message = check_erasure(cluster, disk_directory, mount_point)
    return has_bug or not has_refused, f"{message}; {has_refused=}"


run_main(main)
