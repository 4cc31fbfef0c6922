"""OPS11: `recover-catalog` never starts if the fourth voter is lost during a voter replacement.

"4 or more voters have lost their data: Run `fidelis admin recover-catalog`." One voter's disk is
lost. While its replacement is a learner or an eighth voter, 3 more voters lose their etcd data, and
are started again. The 4 remaining logs cannot form a quorum, but count as enough for one, so the
recovery is refused until its timeout, also with --allow-incomplete.
--control loses the 3 voters after the replacement has ended.
"""

import shutil
import signal
import time

from common import (
    IS_CONTROL,
    get_error,
    ingest_small_batch,
    list_etcd_members,
    read_coordinator_log,
    run_reproducer,
    start_machines,
    try_command,
)

from harness import wait_until


def wait_for_promotion(cluster, machines):
    """Returns the leader's machine once it has tried to promote the learner."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        for machine in machines:
            if "promoting the etcd learner" in read_coordinator_log(cluster, machine):
                return machine
        time.sleep(0.002)
    raise TimeoutError("no learner was promoted within timeout=60 s")


def check_promise(cluster, directory):
    machines = cluster.get_machine_names()
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    expected = cluster.view_records()

    cluster.wipe_machines(machines[:1])
    leader = wait_for_promotion(cluster, machines[1:7])
    if IS_CONTROL:
        wait_until(lambda: len(list_etcd_members(cluster)) == 7)
        time.sleep(3)
    lost_machines = [leader, *[machine for machine in machines[1:7] if machine != leader][:2]]
    cluster.signal_machines([leader], signal.SIGSTOP)
    cluster.kill_machines(lost_machines)
    for machine in lost_machines:
        shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
    members = list_etcd_members(cluster)
    learner_count = sum(member.get("isLearner", False) for member in members)
    print(f"member_count={len(members)} learner_count={learner_count}")
    assert len(members) == (7 if IS_CONTROL else 8)

    start_machines(cluster, machines)
    for options in ([], ["--allow-incomplete"]):
        result = try_command(cluster, "admin", "recover-catalog", "--timeout", 55, *options)
        if result.returncode == 0:
            is_equal = cluster.view_records() == expected
            return not is_equal, f"the recovery succeeded; has_expected_records={is_equal}"
    return True, f"with all machines running, 2 recoveries failed: {get_error(result)}"


run_reproducer(
    check_promise, machine_count=8, coordinator_options={"etcd.replacement_timeout_seconds": 3}
)
