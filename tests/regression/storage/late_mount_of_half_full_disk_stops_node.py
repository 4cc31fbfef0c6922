"""WDR4, OPS5: a node whose disk is mounted late moves its chunks there and resumes.

A node starts on its bare mount point, and repair fills that with a second copy of its chunks. Its
disk, which is 70% full, is then mounted. If the node does not resume, it is restarted. The batch
is then withdrawn. In the control the disk is 30% full.
"""

import contextlib
import shutil

from common import (
    IS_CONTROL,
    create_work_directory,
    enter_mount_namespace,
    find_log_lines,
    generate_batch,
    run_main,
    summarize_status,
    wait_for_live_machines,
)

from harness import Cluster, run_program

USED_FRACTION = 0.3 if IS_CONTROL else 0.7


def main() -> tuple[bool, str]:
    enter_mount_namespace()
    with create_work_directory() as directory, contextlib.ExitStack() as exit_stack:
        cluster = Cluster(directory / "cluster", node_options={"reserved_bytes": 0})
        machine = "machine-06"
        mount_point = cluster.get_machine_directory(machine) / "chunks"
        disk_directory = directory / "disk"
        for path in (mount_point, disk_directory):
            exit_stack.callback(run_program, "umount", "--lazy", path, check=False)
        exit_stack.enter_context(cluster)
        path = generate_batch(directory / "batch.bcf", 1000, 3000)
        cluster.ingest_batch("batch", path, "--samples-per-tile=32", wait=True)

        cluster.kill_machines([machine])
        used_bytes = sum(path.stat().st_blocks * 512 for path in mount_point.rglob("*"))
        disk_directory.mkdir()
        size_option = f"size={int(used_bytes / USED_FRACTION)}"
        run_program("mount", "-t", "tmpfs", "-o", size_option, "tmpfs", disk_directory)
        for path in mount_point.iterdir():
            shutil.move(path, disk_directory)
        cluster.start_cluster()
        cluster.wait_for_chunks(timeout=60)
        print("chunk files below the mount point:", len(list(mount_point.rglob("*.chunk"))))
        run_program("mount", "--bind", disk_directory, mount_point)
        has_resumed = wait_for_live_machines(cluster, timeout=15)
        if not has_resumed:
            print(summarize_status(cluster), find_log_lines(cluster, "cannot restart")[-1:])
            cluster.kill_machines([machine])
            cluster.start_cluster()

        cluster.run_command("withdraw", "--batch=batch", "--yes")
        cluster.run_command("wait", "--timeout=30", check=False)
        is_complete = summarize_status(cluster)["erasure_is_complete"]
        cluster.stop_cluster()
        run_program("umount", mount_point)
        hidden_file_count = len(list(mount_point.rglob("*.chunk")))
    return not has_resumed or bool(is_complete and hidden_file_count), (
        f"has_resumed={has_resumed}; erasure_is_complete={is_complete} with "
        f"{hidden_file_count} chunk files of the withdrawn batch below the mount point"
    )


run_main(main)
