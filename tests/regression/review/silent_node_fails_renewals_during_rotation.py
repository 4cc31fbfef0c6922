"""SEC6, SEC8: `user renew` succeeds during a root rotation while one node is silent.

All hosts have the files of `rotate-root`, one node is paused, and 60 users renew at once, which is
step 2 of the rotation. The control does not rotate the root.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, get_last_line, run_check

from harness.users import add_user, run_as

USER_NAMES = [f"user{number}" for number in range(60)]


def check_renewals(cluster, directory):
    with ThreadPoolExecutor(8) as pool:
        users = list(pool.map(lambda name: add_user(cluster, name, "reader"), USER_NAMES))
    if not IS_CONTROL:
        cluster.run_command("cluster", "rotate-root", cluster.directory)
    (process_id,) = cluster.get_process_ids("machine-06", "node-0")
    os.kill(process_id, signal.SIGSTOP)
    start_time = time.monotonic()
    try:
        with ThreadPoolExecutor(len(users)) as pool:
            results = list(pool.map(lambda user: run_as(cluster, user, "user", "renew"), users))
    finally:
        os.kill(process_id, signal.SIGCONT)
    print(f"elapsed_seconds={time.monotonic() - start_time:.1f}")
    errors = [get_last_line(result) for result in results if result.returncode != 0]
    return f"{len(errors)} of {len(users)} renewals failed: {errors[0]}" if errors else None


run_check(check_renewals)
