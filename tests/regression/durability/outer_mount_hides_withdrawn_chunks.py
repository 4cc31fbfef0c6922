"""WDR4: a mount above a stopped node's mount point hides its chunks from an erasure.

The node's disk is mounted at `chunks`, and later another file system at the parent directory, as
after mounts in the wrong order. /proc/self/mounts still lists the covered mount, so the node takes
the empty directory for a replaced disk. --control omits the second mount.
"""

import contextlib

from common import IS_CONTROL, enter_mount_namespace, mount_directory, run_reproducer, try_command

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    cluster = Cluster(directory / "cluster")
    machine_directory = cluster.get_machine_directory("machine-03")
    disk_directory, outer_directory = directory / "disk", directory / "outer"
    for path in (disk_directory, outer_directory, machine_directory / "chunks"):
        path.mkdir(parents=True)
    path = write_small_vcf(directory / "batch.vcf", [f"S{index}" for index in range(16)])
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_directory(disk_directory, machine_directory / "chunks"))
        with cluster:
            cluster.ingest_batch("batch", "--samples-per-tile=1", path, wait=True)
        if not IS_CONTROL:
            stack.enter_context(mount_directory(outer_directory, machine_directory))
        stack.callback(cluster.stop_cluster)
        if try_command(cluster, "cluster", "up", cluster.directory).returncode != 0:
            return False, "the node refuses to start"
        cluster.run_command("withdraw", "--yes", "--batch=batch")
        cluster.wait_for_chunks(60)
        is_complete = cluster.get_status()["erasure"]["is_complete"]
        chunk_count = len(list(disk_directory.rglob("*.chunk")))
    return is_complete and chunk_count != 0, f"erasure: {is_complete=}, disk: {chunk_count=}"


enter_mount_namespace()
run_reproducer(check_promise)
