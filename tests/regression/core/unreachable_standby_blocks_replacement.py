"""OPS10, OPS6: one standby that accepts no connection prevents the replacement of a dead voter.

Its own connections still work, so it is chosen as the learner, and 3 healthy standbys stay idle.
--control partitions it in both directions.
"""

import time

import partitions
from common import IS_CONTROL, get_last_line, run_reproducer, start_faulty_cluster, try_command

from harness.deployment import read_server_config

DEAD_MACHINE = "machine-03"


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 11))
    cluster = faults.cluster

    def get_supervisor_address(machine):
        return read_server_config(cluster, machine, "coordinator")["etcd"]["supervisor_address"]

    standby = min(faults.machines[7:], key=get_supervisor_address)
    apply_partition = (
        partitions.isolate_from_all if IS_CONTROL else partitions.refuse_incoming_connections
    )
    apply_partition(faults, [standby], faults.get_other_machines([standby]))
    time.sleep(4)
    faults.kill_machines([DEAD_MACHINE])
    result = try_command(cluster, "wait", "--timeout=40")
    is_voter = DEAD_MACHINE in cluster.get_status()["voter_machines"]
    return is_voter or result.returncode != 0, f"{is_voter=} {get_last_line(result.stderr)}"


run_reproducer(check_promise)
