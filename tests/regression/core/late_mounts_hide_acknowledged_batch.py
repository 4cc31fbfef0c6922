"""P1, DUR1: a batch is acknowledged onto empty mount points, and the mounts then hide it.

After a power cut, every node starts before its disk is mounted, as hosts with one fstab would.
Each accepts the empty directory. An ingest is acknowledged, the disks are mounted, and the cluster
is restarted. No disk is lost, but the batch is unreadable. --control mounts the disks first.
The batch has another contig, since the REF comparison with a hidden batch would fail the ingest.
With --empty-store there is no earlier batch, whose absence would reveal the empty directories.
"""

import sys

from common import (
    IS_CONTROL,
    enter_mount_namespace,
    get_last_line,
    kill_all_machines,
    run_reproducer,
    try_command,
    write_batch,
)

from harness import Cluster, run_program

HAS_FIRST_BATCH = "--empty-store" not in sys.argv


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    if HAS_FIRST_BATCH:
        cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    kill_all_machines(cluster)
    mount_points = sorted(cluster.directory.glob("machines/*/chunks"))
    for mount_point in mount_points:
        mount_point.rename(directory / mount_point.parent.name)
        mount_point.mkdir()

    def mount_disks():
        for mount_point in mount_points:
            run_program("mount", "--bind", directory / mount_point.parent.name, mount_point)
            exit_stack.callback(run_program, "umount", "--lazy", mount_point)

    if IS_CONTROL:
        mount_disks()
    if try_command(cluster, "cluster", "up", cluster.directory).returncode != 0:
        assert not IS_CONTROL
        return False, "the cluster does not start on empty mount points"
    path = write_batch(directory, "second", contig="chr2")
    if try_command(cluster, "ingest", "--batch=second", "--threads=2", path).returncode != 0:
        assert not IS_CONTROL
        return False, "the ingest was refused"
    cluster.stop_cluster()
    if not IS_CONTROL:
        mount_disks()
    cluster.start_cluster()
    try_command(cluster, "wait", "--timeout=5")
    if HAS_FIRST_BATCH:
        cluster.run_command("view", "--batch=first")
    result = try_command(cluster, "view", "-H", "--batch=second")
    row_count = len(result.stdout.splitlines())
    return row_count != 20, f"{row_count=}, expected 20. {get_last_line(result.stderr)}"


enter_mount_namespace()
run_reproducer(check_promise)
