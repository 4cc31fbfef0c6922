"""DUR5: a part is kept for the retention time after the `--part` command that confirmed it.

The first command is killed before its exit, so only the repeat confirms the part.
"""

import time

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command, write_batch

RETENTION_SECONDS = 20


def check_promise(directory, exit_stack):
    options = {"part_retention_seconds": RETENTION_SECONDS}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 7, coordinator_options=options)
    )
    cluster = faults.cluster
    arguments = ["ingest", "--batch=a", "--part=1/1", write_batch(directory, "a")]
    faults.arm_failpoint("ingest.before_commit" if IS_CONTROL else "ingest.committed")
    assert try_command(cluster, *arguments).returncode != 0
    time.sleep(RETENTION_SECONDS - 6)
    try_command(cluster, *arguments).check_returncode()
    time.sleep(12)
    result = try_command(cluster, "ingest", "--batch=a", "--commit")
    return result.returncode != 0, f"the commit 12 s later has exit_code={result.returncode}"


run_reproducer(check_promise)
