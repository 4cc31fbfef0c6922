"""WDR4: an erasure is reported complete only when no machine holds a withdrawn cell.

One machine reboots, and its node starts before its disk is mounted. The node accepts the empty
mount point, and repair fills it. The disk is then mounted, and afterwards a batch is withdrawn.
`wait` and `status` report a complete erasure, but the batch's chunk files remain on the disk and
below the mount point. With --control the disk is mounted before the node starts.
With --stopped-node the machine is stopped during the mount.
"""

import sys

from common import (
    IS_CONTROL,
    enter_mount_namespace,
    generate_batch,
    run_reproducer,
    summarize_status,
)

from harness import Cluster, run_program


def count_chunk_files(directory):
    return len(list(directory.rglob("*.chunk")))


def check_promise(directory, exit_stack):
    cluster = Cluster(
        directory / "cluster", coordinator_options={"maintenance.erasure_delay_seconds": 1}
    )
    exit_stack.enter_context(cluster)
    machine = cluster.get_machine_names()[-1]
    mount_point = cluster.get_machine_directory(machine) / "chunks"
    disk_directory = directory / "disk"
    exit_stack.callback(run_program, "umount", "--lazy", mount_point, check=False)
    cluster.ingest_batch(
        "batch",
        generate_batch(directory / "batch.bcf", 200, 2000),
        "--samples-per-tile=8",
        wait=True,
    )

    cluster.kill_machines([machine])
    mount_point.rename(disk_directory)
    mount_point.mkdir()
    assert count_chunk_files(disk_directory) > 0
    if not IS_CONTROL:
        # A node may refuse the empty directory, and then starts after the mount.
        result = cluster.run_command("cluster", "up", cluster.directory, check=False)
        if result.returncode == 0:
            cluster.wait_for_chunks(timeout=60)
    if "--stopped-node" in sys.argv:
        cluster.kill_machines([machine])
    run_program("mount", "--bind", disk_directory, mount_point)
    cluster.start_cluster()
    print("after the mount:", summarize_status(cluster))
    cluster.wait_for_chunks(timeout=60)
    print("after wait:", summarize_status(cluster))

    cluster.run_command("withdraw", "--batch=batch", "--yes")
    cluster.run_command("wait", "--timeout=60", check=False)
    cluster.run_command("admin", "scrub")
    status = summarize_status(cluster)
    print(cluster.run_command("status").stdout)
    disk_file_count = count_chunk_files(disk_directory)
    cluster.kill_machines([machine])
    cluster.start_cluster()
    cluster.run_command("wait", "--timeout=30", check=False)
    print(
        f"after a restart: disk_file_count={count_chunk_files(disk_directory)}",
        summarize_status(cluster),
    )
    cluster.stop_cluster()
    run_program("umount", mount_point)
    hidden_file_count = count_chunk_files(mount_point)
    return bool(status["erasure_is_complete"] and disk_file_count + hidden_file_count), (
        f"erasure_is_complete={status['erasure_is_complete']} with {disk_file_count} "
        "chunk files of "
        f"the withdrawn batch on the mounted disk, and {hidden_file_count} below the mount point"
    )


enter_mount_namespace()
run_reproducer(check_promise)
