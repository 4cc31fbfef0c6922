"""WDR4: maintenance erases a withdrawn sample, and "none of it needs an operator".

One of 10 machines has a smaller disk, which has less than `reserved_bytes` free after an ingest.
With `--read-only` its file system is remounted read-only instead. The 9 other machines have room
for everything. The control leaves the disk writable.
"""

import shutil
import sys
import time

from common import (
    IS_CONTROL,
    create_work_directory,
    enter_mount_namespace,
    find_log_lines,
    generate_batch,
    list_chunk_files,
    run_main,
)

from harness import Cluster, run_program

MACHINE = "machine-09"
RESERVED_BYTES = 32 << 20
TIMEOUT_SECONDS = 75


def main() -> tuple[bool, str]:
    enter_mount_namespace()
    with create_work_directory() as directory:
        mount_point = directory / "cluster" / "machines" / MACHINE / "chunks"
        try:
            with Cluster(
                directory / "cluster", 10, node_options={"reserved_bytes": RESERVED_BYTES}
            ) as cluster:
                cluster.wipe_machines([MACHINE])
                mount_point.mkdir(parents=True)
                run_program("mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", mount_point)
                cluster.start_cluster()
                cluster.ingest_batch(
                    "batch", generate_batch(directory / "batch.bcf", 300, 8000), wait=True
                )
                if not IS_CONTROL and "--read-only" in sys.argv:
                    run_program("mount", "--bind", "-o", "ro", mount_point, mount_point)
                elif not IS_CONTROL:
                    size_bytes = shutil.disk_usage(mount_point).free - RESERVED_BYTES
                    (mount_point / "filler").write_bytes(bytes(size_bytes))
                time.sleep(2)
                old_chunks = list_chunk_files(cluster)
                # One sample in 10, so that the erasure rewrites every tile.
                cluster.run_command(
                    "withdraw", "--yes", *(f"S{index:07}" for index in range(0, 300, 10))
                )
                result = cluster.run_command("wait", "--timeout", TIMEOUT_SECONDS, check=False)
                print("wait:", result.stderr.strip())
                erasure = cluster.get_status()["erasure"]
                failures = find_log_lines(cluster, "transfer failed")
                print(f"failed_transfer_count={len(failures)}", *failures[-1:])
                machines = {chunk.machine for chunk in old_chunks if chunk.path.exists()} - {
                    MACHINE
                }
        finally:
            for _ in range(2):
                run_program("umount", "--lazy", mount_point, check=False)
    return bool(machines), (
        f"wait exit_code={result.returncode} "
        f"pending_stripe_count={erasure.get('pending_stripe_count')}; "
        f"{len(machines)} healthy machines keep chunks from before the withdrawal"
    )


run_main(main)
