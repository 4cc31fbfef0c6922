"""OPS11: a learner that outlives its quorum keeps reporting a leader, and so blocks the recovery.

One voter's disk is lost. The voters' coordinators are paused while its replacement's etcd starts,
so that stays a learner. 3 more voters then lose their etcd data, and are started again.
--control also restarts the learner.
"""

import os
import shutil
import signal

from common import (
    IS_CONTROL,
    get_error,
    ingest_small_batch,
    run_reproducer,
    start_machines,
    try_command,
)

from harness import wait_until
from harness.etcd_gateway import call_etcd


def delay_etcd_start(cluster, machine, flag_path):
    """Restarts `machine` with an etcd that waits until `flag_path` exists."""
    (process_id,) = cluster.get_process_ids("machine-00", "etcd")
    program_path = flag_path.with_name("etcd")
    program_path.write_text(
        f"#!/bin/sh\nuntil [ -e {flag_path} ]; do sleep 0.1; done\n"
        f'exec {os.readlink(f"/proc/{process_id}/exe")} "$@"\n'
    )
    program_path.chmod(0o755)
    cluster.kill_machines([machine])
    cluster.coordinator_options["etcd.program"] = str(program_path)
    start_machines(cluster, [machine])


def signal_coordinators(cluster, machines, signal_number):
    for machine in machines:
        for process_id in cluster.get_process_ids(machine, "coordinator"):
            os.kill(process_id, signal_number)


def check_promise(cluster, directory):
    machines = cluster.get_machine_names()
    voters, learner = machines[1:7], machines[7]
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    expected = cluster.view_records()

    delay_etcd_start(cluster, learner, directory / "may_start")
    cluster.wipe_machines(machines[:1])
    wait_until(lambda: cluster.get_process_ids(learner, "etcd"))
    signal_coordinators(cluster, voters, signal.SIGSTOP)
    try:
        (directory / "may_start").touch()
        wait_until(
            lambda: (
                {"leader", "isLearner"} <= set(call_etcd(cluster, learner, "maintenance/status"))
            )
        )
        cluster.kill_machines(voters[:3])
    finally:
        signal_coordinators(cluster, voters, signal.SIGCONT)
    cluster.kill_machines([learner] if IS_CONTROL else [])
    for machine in voters[:3]:
        shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
    start_machines(cluster, machines)

    result = try_command(cluster, "admin", "recover-catalog", "--timeout=60")
    if result.returncode != 0:
        return True, f"with all machines running, the recovery failed: {get_error(result)}"
    is_equal = cluster.view_records() == expected
    return not is_equal, f"the recovery succeeded; has_expected_records={is_equal}"


run_reproducer(
    check_promise, machine_count=8, coordinator_options={"etcd.replacement_timeout_seconds": 3}
)
