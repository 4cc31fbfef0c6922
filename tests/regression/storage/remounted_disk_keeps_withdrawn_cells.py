"""WDR4: an erasure is reported complete only when no machine holds a cell.

A node's disk is unmounted for a few seconds and mounted again, while the node runs. Afterwards a
sample and a batch are withdrawn. The node never lists its chunk files again, so they are not
deleted, and `status` reports the erasure as complete. The control leaves out the unmount.
"""

from common import (
    IS_CONTROL,
    create_work_directory,
    enter_mount_namespace,
    generate_batch,
    list_chunk_files,
    run_main,
    summarize_status,
)

from harness import Cluster, run_program

MACHINE = "machine-08"


def main() -> tuple[bool, str]:
    enter_mount_namespace()
    with create_work_directory() as directory:
        disk_directory = directory / "disk"
        mount_point = directory / "cluster" / "machines" / MACHINE / "chunks"
        disk_directory.mkdir()
        try:
            with Cluster(directory / "cluster", 9) as cluster:
                cluster.wipe_machines([MACHINE])
                mount_point.mkdir(parents=True)
                run_program("mount", "--bind", disk_directory, mount_point)
                cluster.start_cluster()
                for index in range(2):
                    path = generate_batch(
                        directory / f"{index}.bcf", 300, 4000, "--batch-index", index
                    )
                    cluster.ingest_batch(f"batch-{index}", path, wait=True)
                if not IS_CONTROL:
                    run_program("umount", "--lazy", mount_point)
                    print("while unmounted:", summarize_status(cluster))
                    run_program("mount", "--bind", disk_directory, mount_point)
                cluster.wait_for_chunks(timeout=60)
                print("before the withdrawals:", summarize_status(cluster))

                old_paths = {chunk.path for chunk in list_chunk_files(cluster)}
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
    return bool(status["erasure_is_complete"] and remaining_paths), (
        f"wait exit_code={wait_result.returncode} "
        f"erasure.is_complete={status['erasure_is_complete']}, "
        f"and {len(remaining_paths)} chunk files from before the withdrawals are on a "
        "live node's disk"
    )


run_main(main)
