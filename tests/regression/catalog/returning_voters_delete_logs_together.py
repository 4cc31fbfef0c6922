"""P5: two power cuts and the loss of one machine stop the catalog until an operator recovers it.

"The loss of up to 3 machines needs no operator." After a power cut, 3 voters boot a few seconds
later than the others. Their disks are intact and current, but all 3 delete their etcd data at once,
because "the others restarted without" them. Until they have copied it again, only 4 logs exist. The
power fails again in that time, and all machines but one return. --control cuts the power after the
copies have ended.
"""

import os
import time

from common import (
    IS_CONTROL,
    get_error,
    ingest_small_batch,
    read_coordinator_log,
    run_reproducer,
    start_machines,
    try_command,
)

from harness import wait_until
from harness.etcd_gateway import list_voters


def wait_for_deletions(cluster, machines):
    """Returns when each machine has deleted its data or has started its member without that."""
    deadline = time.monotonic() + 60
    while not all(
        "the others restarted without it" in log or "beside a running quorum" in log
        for log in (
            read_coordinator_log(cluster, machine).rpartition("coordinator is serving")[2]
            for machine in machines
        )
    ):
        assert time.monotonic() < deadline, "the late voters did not return within timeout=60 s"
        time.sleep(0.002)


def wait_for_voters(cluster):
    wait_until(lambda: "7 of 7 healthy" in cluster.run_command("status").stdout)
    time.sleep(2)


def check_promise(cluster, directory):
    machines = cluster.get_machine_names()
    early_machines, late_machines = machines[:4], machines[4:]
    ingest_small_batch(cluster, directory, "first")
    # The time to copy the catalog grows with its size, which is 1.4 GB at the documented scale.
    genes = "".join(f"chr1\t0\t9\tG{os.urandom(60).hex()}\n" for _ in range(200_000))
    cluster.run_command("genes", "import", "-", input=genes)
    cluster.wait_for_chunks()
    for attempt_count in range(1, 6):
        cluster.kill_machines(machines)
        start_machines(cluster, early_machines)
        cluster.run_command("view")
        start_machines(cluster, late_machines)
        wait_for_deletions(cluster, late_machines)
        if IS_CONTROL:
            wait_for_voters(cluster)
        cluster.kill_machines(reversed(machines))
        start_machines(cluster, machines[1:])
        for _ in range(2):
            if (scan := try_command(cluster, "view")).returncode == 0:
                break
        else:
            return True, (
                f"in attempt {attempt_count}, 60 s after the restart of 6 machines, "
                f"running_members={list_voters(cluster)} {get_error(scan)}"
            )
        start_machines(cluster, machines)
        wait_for_voters(cluster)
    return False, f"scans succeeded in each of attempt_count={attempt_count}"


run_reproducer(check_promise)
