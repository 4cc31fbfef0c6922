"""OPS10, DUR3: one standby whose etcd cannot start prevents every voter replacement.

"A standby replaces a voter that is drained or dead for 60 s." The cluster has 10 machines, and so 3
standbys. The disk for the etcd directory of the first standby is full (a tmpfs of 1 MiB in a
private mount namespace). One voter is killed. The leader adds that standby as a learner, removes it
after 10 minutes, and adds the same one again; the 2 healthy standbys are never tried. --seconds=720
waits beyond the learner's timeout. --control leaves the disk as it is.
"""

import time

from common import (
    IS_CONTROL,
    enter_mount_namespace,
    get_error,
    get_option,
    ingest_small_batch,
    list_etcd_members,
    mount_full_disk,
    read_coordinator_config,
    read_coordinator_log,
    run_reproducer,
    try_command,
)


def check_replacement(cluster, machines):
    cluster.kill_machines(machines[:1])
    start_time = time.monotonic()
    result = try_command(cluster, "wait", "--timeout", get_option("seconds", 140), timeout=None)
    elapsed_seconds = time.monotonic() - start_time
    for machine in machines:
        for line in read_coordinator_log(cluster, machine).splitlines():
            if "adding an etcd learner" in line or "removing an etcd member" in line:
                print(line)
    members = list_etcd_members(cluster)
    assert members, "no etcd member answers"
    voters = sorted(member["name"] for member in members if not member.get("isLearner"))
    return machines[0] in voters, (
        f"{elapsed_seconds:.0f} s after the loss of {machines[0]}, voters={voters}; `wait` had "
        f"exit_code={result.returncode} {get_error(result)}"
    )


def check_promise(cluster, directory):
    machines = cluster.get_machine_names()
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    if IS_CONTROL:
        return check_replacement(cluster, machines)
    standby = min(
        machines[7:],
        key=lambda name: read_coordinator_config(cluster, name)["etcd"]["supervisor_address"],
    )
    with mount_full_disk(cluster.get_machine_directory(standby) / "etcd"):
        return check_replacement(cluster, machines)


enter_mount_namespace()
run_reproducer(check_promise, machine_count=10)
