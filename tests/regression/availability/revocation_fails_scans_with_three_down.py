"""P5, AVL1: with 3 voters switched off, `user revoke --machine` of one of them fails scans.

The 4 running etcd members restart in turn. Each restart ends the quorum for about 8 s, and the next
one begins before the catalog serves again. --control revokes a reader instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import partitions
from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command, write_batch

from harness.users import add_user

MAX_SCAN_SECONDS = 25


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster, lost_machines = faults.cluster, faults.machines[:3]
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    add_user(cluster, "departed", "reader")
    expected = cluster.run_command("view").stdout
    # A host that is switched off sends no reset.
    partitions.isolate_from_all(faults, lost_machines, faults.machines[3:])
    faults.kill_machines(lost_machines)
    time.sleep(12)
    assert cluster.run_command("view").stdout == expected

    target = "departed" if IS_CONTROL else f"--machine={lost_machines[0]}"
    failure_count, max_seconds, deadline = 0, 0, time.monotonic() + 10
    with ThreadPoolExecutor(1) as pool:
        revocation = pool.submit(try_command, cluster, "user", "revoke", target, timeout=200)
        while not revocation.done() or time.monotonic() < deadline:
            start_time = time.monotonic()
            result = cluster.run_command("view", "--threads=2", check=False)
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            failure_count += result.stdout != expected
            print(result.stderr, end="")
            time.sleep(0.2)
    exit_code = revocation.result().returncode
    return (
        failure_count > 0 or exit_code != 0 or max_seconds > MAX_SCAN_SECONDS,
        f"scans: {failure_count=} {max_seconds=:.1f}; revocation: {exit_code=}",
    )


run_reproducer(check_promise)
