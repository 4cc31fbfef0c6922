"""OPS11: concurrent `recover-catalog` commands keep each other from finishing.

Each run takes over the key `recovery` and then waits 3.3 s for the former leases. Another command's
retry takes the key back within that time, so the catalog stays down. --commands=3 is the default.
--control runs one command, which takes 4 s.
"""

import subprocess
import time

from common import (
    IS_CONTROL,
    delete_etcd_data,
    get_option,
    ingest_small_batch,
    read_coordinator_log,
    run_reproducer,
)

from harness import wait_until

TIMEOUT_SECONDS = 90


def count_recovery_runs(cluster):
    return sum(
        read_coordinator_log(cluster, machine).count("recovering the catalog from")
        for machine in cluster.get_machine_names()
    )


def check_promise(cluster, directory):
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    delete_etcd_data(cluster)
    cluster.start_cluster()
    processes = [cluster.start_command("admin", "recover-catalog", stderr=subprocess.DEVNULL)]
    try:
        wait_until(lambda: count_recovery_runs(cluster), description="the first recovery's start")
        start_time = time.monotonic()
        for _ in range(0 if IS_CONTROL else get_option("commands", 3) - 1):
            time.sleep(1)
            processes.append(
                cluster.start_command("admin", "recover-catalog", stderr=subprocess.DEVNULL)
            )
        while time.monotonic() < start_time + TIMEOUT_SECONDS:
            if 0 in (exit_codes := [process.poll() for process in processes]):
                break
            time.sleep(0.2)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    return 0 not in exit_codes, (
        f"after {time.monotonic() - start_time:.0f} s, exit_codes={exit_codes} and "
        f"started_run_count={count_recovery_runs(cluster)}"
    )


run_reproducer(check_promise)
