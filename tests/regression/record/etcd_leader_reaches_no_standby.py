"""OPS10, OPS6, DUR3: a dead voter must be replaced while only etcd's leader reaches no standby.

The 5 other running voters reach all 4 standbys. The control partitions that leader from all
other machines.
"""

from common import IS_CONTROL, run_reproducer, start_faulty_cluster, try_command
from partitions import isolate_from_servers

from harness.etcd_gateway import find_etcd_leader


def check_promise(directory, exit_stack):
    # An election on a loaded machine would remove the trigger.
    options = {"etcd.replacement_timeout_seconds": 4, "etcd.election_timeout_seconds": 2}
    faults = exit_stack.enter_context(
        start_faulty_cluster(directory, 11, coordinator_options=options)
    )
    cluster = faults.cluster
    cluster.wait_for_chunks()
    voters, leader = cluster.get_status()["voter_machines"], find_etcd_leader(cluster)
    dead_voter = min(set(voters) - {leader})
    peers = faults.get_other_machines([leader] if IS_CONTROL else voters)
    isolate_from_servers(faults, [leader], peers)
    faults.kill_machines([dead_voter])
    result = try_command(cluster, "wait", "--timeout=90")
    is_replaced = dead_voter not in cluster.get_status()["voter_machines"]
    return result.returncode != 0, f"wait has exit_code={result.returncode}; {is_replaced=}"


run_reproducer(check_promise)
