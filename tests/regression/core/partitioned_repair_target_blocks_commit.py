"""AVL2, OPS8: the only repair target that the maintenance leader can call reaches no source.

Of 7 machines, one is killed after a part has finished, and one cannot call the nodes of the others.
The maintenance leader cannot call the nodes of 2 healthy machines. It misses only 3 machines, so it
stays the leader, and the commit fails although 4 machines are healthy.
--control also breaks the leader's links to the other nodes, after which a voter replaces it.
"""

from common import (
    IS_CONTROL,
    get_last_line,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "first", sample_count=40)
    options = ["--part=1/1", "--threads=2", "--samples-per-tile=1"]
    cluster.ingest_batch("first", path, *options, wait=True)
    leader = faults.find_maintenance_leader()
    killed_machine, target_machine, *healthy_machines = faults.get_other_machines([leader])
    ports = faults.get_ports(healthy_machines if IS_CONTROL else healthy_machines[:2], "node")
    faults.packet_filter.drop_packets("original", faults.get_group_ids([leader]), ports)
    ports = faults.get_ports(faults.get_other_machines([target_machine]), "node")
    faults.packet_filter.drop_packets("original", faults.get_group_ids([target_machine]), ports)
    cluster.kill_machines([killed_machine])
    result = try_command(cluster, "ingest", "--batch=first", "--commit")
    return result.returncode != 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


run_reproducer(check_promise)
