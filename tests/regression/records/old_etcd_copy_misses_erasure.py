"""P5, OPS11: an etcd copy from just before an erasure leaves a batch unreadable.

1. A sample is withdrawn. etcd's directories are copied during the erasure delay of 10 s.
2. The erasure replaces the stripe and deletes its old chunks. The power fails before the next
   watermark, and etcd is restored from the copy, which has every event.
3. The catalog is admitted, and `recover-catalog` changes nothing, but scans of the batch fail.
--control lets the power fail 5 s later, after the watermark.
--move=drain and --move=repair replace the erasure with those chunk moves, and have shown no bug.
"""

import signal
import subprocess
import time

from common import (
    IS_CONTROL,
    copy_etcd_data,
    delete_etcd_data,
    get_error,
    get_option,
    ingest_small_batch,
    restore_etcd_data,
    run_reproducer,
    try_command,
)

from harness import wait_until

MOVE_KIND = get_option("move", "erasure")


def list_chunk_paths(cluster):
    paths = cluster.directory.glob("machines/*/chunks/*/**/*.chunk")
    return {path.relative_to(cluster.directory / "machines") for path in paths}


def move_chunks_after_copy(cluster, backup_directory):
    """Returns the expected output of `view -H`."""
    old_paths = list_chunk_paths(cluster)
    machine = min(old_paths).parts[0]
    if MOVE_KIND == "erasure":
        cluster.run_command("withdraw", "--yes", "first_0")
    elif MOVE_KIND == "drain":
        cluster.run_command("admin", "pause-maintenance")
        drain = cluster.start_command("admin", "drain", machine, stderr=subprocess.DEVNULL)
        time.sleep(8)
        drain.kill()
        drain.wait()
    else:
        cluster.run_command("admin", "pause-maintenance")
    expected = cluster.run_command("view", "-H").stdout
    time.sleep(3)
    copy_etcd_data(cluster, backup_directory)
    if MOVE_KIND == "erasure":
        wait_until(lambda: old_paths - list_chunk_paths(cluster), 30, "the old chunks' deletion")
        time.sleep(0.3)
        return expected
    if MOVE_KIND == "repair":
        cluster.wipe_machines([machine])
        cluster.start_cluster()
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks(60)
    return expected


def check_promise(cluster, directory):
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    expected = move_chunks_after_copy(cluster, directory / "backup")
    if IS_CONTROL:
        time.sleep(5)
    cluster.signal_machines(cluster.get_machine_names(), signal.SIGSTOP)
    restore_etcd_data(cluster, directory / "backup")
    new_paths = list_chunk_paths(cluster)
    cluster.start_cluster()
    try_command(cluster, "view", "-H")
    assert try_command(cluster, "admin", "recover-catalog", "--timeout", 60).returncode == 0
    try_command(cluster, "admin", "resume-maintenance")
    try_command(cluster, "wait", "--timeout", 15)
    print(try_command(cluster, "status").stdout)
    scan = try_command(cluster, "view", "-H")
    if scan.returncode == 0 and scan.stdout == expected:
        return False, "the scan after recover-catalog returns every row"
    deleted_count = len(new_paths - list_chunk_paths(cluster))
    print(f"chunk_count={len(new_paths)} deleted_chunk_count={deleted_count}")
    delete_etcd_data(cluster)
    cluster.start_cluster()
    try_command(cluster, "admin", "recover-catalog", "--timeout", 60)
    is_restorable = try_command(cluster, "view", "-H").stdout == expected
    return True, f"{get_error(scan)}; readable after deleting all etcd data: {is_restorable}"


run_reproducer(check_promise, machine_count=8 if MOVE_KIND == "drain" else 7)
