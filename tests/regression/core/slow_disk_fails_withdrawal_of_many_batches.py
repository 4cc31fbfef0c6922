"""AVL2: one slow disk fails a withdrawal from many batches. --control delays no disk.

With --interrupt, the command is killed once its events are in etcd, and then repeated.
"""

import sys

from common import (
    IS_CONTROL,
    get_last_line,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)

from harness import wait_until

BATCH_COUNT = 60


def interrupt_withdrawal(cluster, directory, samples):
    failpoint_path = directory / "failpoints/withdrawal_after_transaction"
    failpoint_path.write_text("kill")
    with cluster.start_command("withdraw", "--yes", *samples) as command:
        try:
            wait_until(lambda: not failpoint_path.exists())
        finally:
            command.kill()


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    names = [f"batch{index}" for index in range(BATCH_COUNT)]
    for name in names:
        cluster.ingest_batch(name, write_batch(directory, name), "--threads=2")
    cluster.run_command("wait")
    victim = faults.get_other_machines([faults.find_maintenance_leader()])[-1]
    faults.shims[victim].control.disk_delay_milliseconds.value = 0 if IS_CONTROL else 500
    samples = [f"{name}_0" for name in names]
    if "--interrupt" in sys.argv:
        interrupt_withdrawal(cluster, directory, samples)
    result = try_command(cluster, "withdraw", "--yes", *samples)
    return result.returncode != 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


run_reproducer(check_promise)
