"""SEC8: once a host has been revoked, each `cluster renew` restarts every etcd member.

docs/security.md says that nothing restarts. With --control the host is drained, but not revoked.
"""

from common import IS_CONTROL, run_reproducer

from harness import Cluster, wait_until
from harness.deployment import list_etcd_machines

RETIRED_MACHINE = "machine-07"


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "store", machine_count=8))
    cluster.run_command("admin", "drain", RETIRED_MACHINE)
    cluster.kill_machines([RETIRED_MACHINE])
    if not IS_CONTROL:
        cluster.run_command("user", "revoke", "--machine", RETIRED_MACHINE)
    cluster.wait_for_chunks()

    def count_restarts():
        paths = cluster.directory.glob("logs/*coordinator*")
        return sum(path.read_bytes().count(b"restarting the etcd member") for path in paths)

    def list_process_ids():
        machines = list_etcd_machines(cluster)
        return {pid for machine in machines for pid in cluster.get_process_ids(machine, "etcd")}

    restart_count, process_ids = count_restarts(), list_process_ids()
    cluster.run_command("cluster", "renew", cluster.directory)
    try:
        wait_until(
            lambda: count_restarts() > restart_count and list_process_ids() != process_ids,
            timeout=20,
        )
    except TimeoutError:
        return False, "the renewal has restarted no etcd member"
    return True, "the renewal restarts the etcd members"


run_reproducer(check_promise)
