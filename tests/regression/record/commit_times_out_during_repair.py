"""AVL2: `ingest --commit` succeeds with one machine down, also if its repair takes minutes."""

import time

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command, write_batch


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "a", 40, site_count=15000)
    cluster.ingest_batch("a", path, "--part=1/1", "--samples-per-tile=4", "--threads=2", wait=True)
    # Scales the disks down with the data.
    cluster.node_options.update(disk_bytes_per_second=1500, disk_request_size_bytes=16384)
    cluster.stop_cluster()
    cluster.start_cluster()
    if not IS_CONTROL:
        faults.kill_machines(faults.machines[:1])
    start_time = time.monotonic()
    result = try_command(cluster, "ingest", "--batch=a", "--commit")
    has_outlasted_timeout = time.monotonic() - start_time > 120
    assert IS_CONTROL or result.returncode or has_outlasted_timeout, "the repair was too short"
    return result.returncode != 0, f"the commit has exit_code={result.returncode}"


run_reproducer(check_promise)
