"""SEC6: nodes refuse a user before the end date, although every clock has been corrected.

The cluster starts with its clocks 2 days ahead, and they are then corrected. The user's access ends
in one day. With --control the clocks are correct from the start.
"""

import datetime
import time

from common import (
    IS_CONTROL,
    SECONDS_PER_DAY,
    get_last_line,
    require_condition,
    run_reproducer,
    start_cluster_with_clocks,
)

from harness import wait_until
from harness.small_vcf import write_small_vcf
from harness.users import add_user, run_as

# Over twice the interval at which a server asks the voters for their time.
CORRECTION_TIMEOUT_SECONDS = 25


def check_promise(directory):
    with start_cluster_with_clocks(directory) as (cluster, clock_offsets):
        path = write_small_vcf(directory / "week.vcf", ["A", "B"])
        cluster.ingest_batch("week", "--threads=2", path)
        end_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
        user_directory = add_user(cluster, "ada", "reader")
        cluster.run_command("user", "update", "ada", f"--end-date={end_time:%FT%TZ}")
        cluster.stop_cluster()
        for offset in clock_offsets.values():
            offset.value = 0 if IS_CONTROL else 2 * SECONDS_PER_DAY
        cluster.start_cluster()
        for offset in clock_offsets.values():
            offset.value = 0
        wait_until(lambda: run_as(cluster, user_directory, "samples").returncode == 0)

        deadline = time.monotonic() + CORRECTION_TIMEOUT_SECONDS
        is_overdue = False
        while not is_overdue:
            is_overdue = time.monotonic() > deadline
            view = run_as(cluster, user_directory, "view")
            if view.returncode == 0:
                return []
            time.sleep(1)
        require_condition("the access ended" in view.stderr, view.stderr)
        return [f"with correct clocks, `view` fails: {get_last_line(view.stderr)}"]


run_reproducer(check_promise)
