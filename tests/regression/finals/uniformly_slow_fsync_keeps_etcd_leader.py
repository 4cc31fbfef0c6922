"""AVL2: disks that are all slow, or all stall, must not restart a member or move etcd's leader.

strace delays each fsync of every member by 300 ms under writes, and then by 12 s. With --control
no fsync is delayed.
"""

import contextlib
import subprocess
import time

from regression.followups.common import IS_CONTROL, require_condition, run_reproducer

from harness import Cluster
from harness.etcd_gateway import call_etcd, find_etcd_leader, list_voters


def write_with_delay(cluster, process_ids, delay, trace_path):
    leader = find_etcd_leader(cluster)
    command = ["strace", "-fqq", f"-o{trace_path}", "-etrace=fsync,fdatasync"]
    command += [f"-einject=fsync,fdatasync:delay_enter={delay}"]
    command += [f"-p{process_id}" for process_id in process_ids]
    with contextlib.ExitStack() as exit_stack:
        if not IS_CONTROL:
            exit_stack.callback(exit_stack.enter_context(subprocess.Popen(command)).kill)
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            call_etcd(cluster, leader, "kv/deleterange", {"key": "YmFycmllcg=="})
            time.sleep(0.1)
    require_condition(IS_CONTROL or "DELAYED" in trace_path.read_text(), "no fsync was delayed")


def check_promise(directory):
    with Cluster(directory / "cluster", 7) as cluster:
        cluster.wait_for_chunks()
        process_ids = [cluster.get_process_ids(name, "etcd")[0] for name in list_voters(cluster)]
        for delay in ["300ms", "12s"]:
            write_with_delay(cluster, process_ids, delay, directory / f"trace-{delay}")
        return [
            line
            for path in cluster.directory.rglob("*.log")
            for line in path.read_text().splitlines()
            if "reach no majority" in line or "disk is slow" in line
        ]


run_reproducer(check_promise)
