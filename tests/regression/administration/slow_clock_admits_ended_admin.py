"""SEC3: after an end date, every request fails.

One voter's clock is an hour behind. An admin whose access has ended runs `user add`. The client
tries the coordinators until that one accepts, and the new admin has no end date.
With --control, every clock is correct.
"""

import time

from common import IS_CONTROL, require_condition, run_reproducer, start_cluster_with_clocks

from harness.users import add_user, run_as


def check_promise(directory):
    with start_cluster_with_clocks(directory) as (cluster, clock_offsets):
        user_directory = add_user(cluster, "former", "admin")
        end_date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 60))
        cluster.run_command("user", "update", "former", "--end-date", end_date)
        require_condition(run_as(cluster, user_directory, "samples").returncode, "not ended")
        clock_offsets["machine-00"].value = 0 if IS_CONTROL else -3600
        options = ("--role=admin", f"--output-directory={directory / 'new'}")
        if run_as(cluster, user_directory, "user", "add", "new", *options).returncode != 0:
            return []
        clock_offsets["machine-00"].value = 0
        exit_code = run_as(cluster, directory / "new", "user", "list").returncode
        return [f"the ended admin has added an admin, whose `user list` has {exit_code=}"]


run_reproducer(check_promise)
