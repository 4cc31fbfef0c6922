"""VIS1: a batch that a scan has returned stays visible after a catalog recovery."""

import subprocess

from common import (
    IS_CONTROL,
    delete_etcd_data,
    run_reproducer,
    start_faulty_cluster,
    write_batch,
)

from harness import wait_until


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    # One coordinator stalls in the commit. The control lets it write the event's records first.
    name = "commit_after_records" if IS_CONTROL else "commit_after_transaction"
    hit_path = faults.arm_failpoint(name, "pause")
    path = write_batch(directory, "b")
    with cluster.start_command("ingest", "--batch=b", path, stderr=subprocess.DEVNULL) as ingest:
        wait_until(hit_path.exists)
        ingest.kill()

    def is_batch_visible():
        return "b_0" in cluster.view_records()[0]

    wait_until(is_batch_visible)
    delete_etcd_data(cluster)
    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog", "--timeout=60")
    is_visible = is_batch_visible()
    return not is_visible, f"after the recovery, the batch has is_visible={is_visible}"


run_reproducer(check_promise)
