"""WDR4: a node counts as down while its disk is unmounted, and keeps an erasure pending.

A node's directory is copied onto a new disk, which is mounted over it. The node must move its
hidden chunks, or refuse the copy until they are deleted.
Later the disk is unmounted and a batch is withdrawn.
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
    run_main,
    summarize_status,
    wait_for_live_machines,
)

from harness import Cluster, run_program, wait_until


def delete_refused_chunks(hidden_directory: Path, log_path: Path) -> None:
    """Deletes the hidden chunk files only at the node's request; otherwise it must move them."""

    def has_refused() -> bool:
        return "may be a backup" in log_path.read_text()

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: has_refused() or not any(hidden_directory.glob("*.chunk")))
    if has_refused():
        # The identity file stays below the mount.
        for path in hidden_directory.glob("*.chunk"):
            path.unlink()


def main() -> tuple[bool, str]:
    enter_mount_namespace()
    with create_work_directory() as directory, contextlib.ExitStack() as exit_stack:
        cluster = Cluster(directory / "cluster")
        machine = "machine-06"
        mount_point = cluster.get_machine_directory(machine) / "chunks"
        disk_directory = directory / "disk"
        exit_stack.callback(run_program, "umount", "--lazy", mount_point, check=False)
        exit_stack.enter_context(cluster)
        path = generate_batch(directory / "batch.bcf", 200, 500)
        cluster.ingest_batch("batch", path, "--samples-per-tile=8", wait=True)

        cluster.kill_machines([machine])
        shutil.copytree(mount_point, disk_directory)
        if IS_CONTROL:
            shutil.rmtree(mount_point / "node-0")
        elif "--stopped-node" not in sys.argv:
            cluster.start_cluster()
        hidden_descriptor = os.open(mount_point, os.O_RDONLY)
        exit_stack.callback(os.close, hidden_descriptor)
        run_program("mount", "--bind", disk_directory, mount_point)
        if "--stopped-node" not in sys.argv and not IS_CONTROL:
            log_path = cluster.directory / "logs" / f"{machine}.node-0.log"
            delete_refused_chunks(Path(f"/proc/self/fd/{hidden_descriptor}/node-0"), log_path)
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
        hidden_paths = list(mount_point.rglob("*.chunk"))
        time.sleep(3)
        cluster.run_command("withdraw", "--batch=batch", "--yes")
        cluster.run_command("wait", "--timeout=20", check=False)
        status = summarize_status(cluster)
        file_count = len(list(disk_directory.rglob("*.chunk")))
        if hidden_paths:
            return True, f"{len(hidden_paths)} chunk files were below the mount"
    return bool(status["erasure_is_complete"] and file_count), (
        f"{file_count} chunk files of the withdrawn batch on the unmounted disk; {status}"
    )


run_main(main)
