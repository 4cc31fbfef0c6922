"""P5, OPS10, OPS5: after a recovery with 2 of 7 machines down, a restart leaves 3 voters for good.

The recovery forms an etcd cluster of 5 voters (4 with --down=3). A restart of those machines then
starts only 3 members, and no supervisor ever reports their leader. So the other voters never start,
the 2 returning machines never become voters, and the loss of 2 machines stops all scans (of one
with --down=3 --kill=1). --control leaves out the restart.
"""

import time

from common import (
    IS_CONTROL,
    delete_etcd_data,
    get_error,
    get_option,
    ingest_small_batch,
    run_reproducer,
    start_machines,
    try_command,
)

from harness import wait_until
from harness.etcd_gateway import list_voters


def check_promise(cluster, directory):
    machines = cluster.get_machine_names()
    live_machines = machines[get_option("down", 2) :]
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    expected = cluster.view_records()

    delete_etcd_data(cluster)
    start_machines(cluster, live_machines)
    cluster.run_command("admin", "recover-catalog", "--timeout", 90)
    assert cluster.view_records() == expected
    if not IS_CONTROL:
        cluster.kill_machines(live_machines)
        start_machines(cluster, live_machines)
        wait_until(lambda: cluster.run_command("batches", check=False).returncode == 0)
        time.sleep(3)

    start_machines(cluster, machines)
    deadline = time.monotonic() + 40
    while len(list_voters(cluster)) < 7 and time.monotonic() < deadline:
        time.sleep(1)
    wait_result = try_command(cluster, "wait", "--timeout", 20)
    running_members = list_voters(cluster)
    print(f"all 7 machines are up; running_members={running_members}")
    print(cluster.run_command("status", check=False).stdout)

    killed_machines = running_members[: get_option("kill", 2)]
    cluster.kill_machines(killed_machines)
    scan = try_command(cluster, "view")
    description = (
        f"with all 7 machines up, member_count={len(running_members)} ran and `wait` had "
        f"exit_code={wait_result.returncode}; with machine_count={len(killed_machines)} killed, "
        f"`view` had exit_code={scan.returncode} {get_error(scan)}"
    )
    return scan.returncode != 0 or len(running_members) < 7, description


run_reproducer(check_promise)
