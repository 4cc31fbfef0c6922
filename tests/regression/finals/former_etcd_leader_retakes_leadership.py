"""AVL2: an etcd leader that has resigned, as for a slow disk, takes the leadership back at once.

The first member of etcd's list takes the leadership after 3 s in which no report shows a leader.
It leads for longer than that, and then the leadership is transferred to another member. With
--control the last member of the list leads instead.
"""

import time

from regression.followups.common import IS_CONTROL, run_reproducer

from harness import Cluster
from harness.commands import wait_until
from harness.etcd_gateway import call_etcd, find_etcd_leader, move_etcd_leader

ROUND_COUNT = 8
TAKEOVER_DELAY_SECONDS = 3


def has_early_takeover(log_path, log_offset, start_time):
    """A takeover after the delay is correct, because the reports may have stalled."""
    while True:
        has_takeover = b"taking the etcd leadership" in log_path.read_bytes()[log_offset:]
        if time.monotonic() - start_time >= TAKEOVER_DELAY_SECONDS:
            return False
        if has_takeover:
            return True
        time.sleep(0.1)


def check_promise(directory):
    with Cluster(directory / "cluster", 9) as cluster:
        members = wait_until(
            lambda: call_etcd(cluster, find_etcd_leader(cluster), "cluster/member/list"),
            description="etcd's member list",
        )["members"]
        machines = [member["name"] for member in members if "name" in member]
        leader = machines.pop(-1 if IS_CONTROL else 0)
        log_path = cluster.directory / "logs" / f"{leader}.coordinator.log"
        takeover_count = 0
        for index in range(ROUND_COUNT):
            move_etcd_leader(cluster, leader)
            time.sleep(TAKEOVER_DELAY_SECONDS + 1 + index / ROUND_COUNT)
            start_time, log_offset = time.monotonic(), log_path.stat().st_size
            move_etcd_leader(cluster, machines[index % len(machines)])
            takeover_count += has_early_takeover(log_path, log_offset, start_time)
            # A stalled supervisor may miss one period in which its member leads.
            if takeover_count > 1:
                return [f"{leader=} took the leadership back twice in {index + 1} rounds"]
    return []


run_reproducer(check_promise)
