"""P5, SEC7: voters whose keys were replaced count as revoked whenever they miss a restart.

3 hosts get new keys after `user revoke --machine`, and vote again. They miss a restart of the
cluster, and are removed without replacement. After a second restart, with only 2 other machines
down, the catalog never serves. --control replaces no key.
"""

import time

from common import IS_CONTROL, kill_all_machines, run_reproducer, try_command, write_batch

from harness import Cluster, wait_until
from harness.etcd_gateway import call_etcd


def count_voters(cluster):
    members = call_etcd(cluster, "machine-03", "cluster/member/list").get("members", [])
    return sum(not member.get("isLearner") for member in members)


def restart_machines(cluster, machines):
    kill_all_machines(cluster)
    cluster.start_cluster("--no-wait", "--only", ",".join(machines))


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    machines = cluster.get_machine_names()
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    expected = cluster.run_command("view").stdout
    for machine in [] if IS_CONTROL else machines[:3]:
        cluster.run_command("user", "revoke", "--machine", machine)
        for path in cluster.directory.glob(f"config/{machine}/*.key"):
            path.unlink()
        cluster.run_command("cluster", "renew", cluster.directory)
        wait_until(lambda: count_voters(cluster) == 7)
        cluster.wait_for_chunks()

    restart_machines(cluster, machines[3:])
    assert cluster.run_command("view").stdout == expected
    time.sleep(10)
    voter_count = count_voters(cluster)
    restart_machines(cluster, machines[:5])
    is_served = any(try_command(cluster, "view").stdout == expected for _ in range(2))
    return not is_served, f"with 2 of 7 machines down: {is_served=} {voter_count=}"


run_reproducer(check_promise)
