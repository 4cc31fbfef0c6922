"""AVL2, OPS8: the repair targets cannot call the only sources that the maintenance leader reaches.

Of 7 machines, one is killed after a part has finished. No other machine can call the nodes of the
leader and of one follower, and those two cannot call the nodes of 2 healthy machines. These 5 hold
a stripe. Every coordinator misses 3 machines, but only those of the 4 healthy ones can repair it.
--control breaks the same links of 2 followers.
"""

from collections import defaultdict

from common import (
    IS_CONTROL,
    get_chunk_machine,
    get_last_line,
    list_chunk_files,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)

from harness import wait_until


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    path = write_batch(directory, "first", sample_count=40)
    options = ["--part=1/1", "--threads=2", "--samples-per-tile=1"]
    cluster.ingest_batch("first", path, *options, wait=True)
    leader = faults.find_maintenance_leader()
    stripe_machines = defaultdict(set)
    for chunk_path in list_chunk_files(cluster):
        stripe_machines[chunk_path.name.rsplit("-", 4)[0]].add(get_chunk_machine(chunk_path))
    machines = next(names for names in stripe_machines.values() if (leader in names) != IS_CONTROL)
    killed_machine, *other_machines = sorted(machines, key=lambda name: (name == leader, name))
    assert len(other_machines) == 4, f"expected 5 machines: machines={machines}"
    source_machines, partitioned_machines = other_machines[:2], other_machines[2:]
    ports = faults.get_ports(source_machines, "node")
    faults.packet_filter.drop_packets("original", faults.get_group_ids(partitioned_machines), ports)
    group_ids = faults.get_group_ids(faults.get_other_machines(partitioned_machines))
    ports = faults.get_ports(partitioned_machines, "node")
    faults.packet_filter.drop_packets("original", group_ids, ports)

    def count_down_machines():
        statuses = cluster.get_status()["machines"]
        return sum(not any(node["is_live"] for node in status["nodes"]) for status in statuses)

    wait_until(lambda: count_down_machines() == 2, description="2 machines that count as down")
    cluster.kill_machines([killed_machine])
    result = try_command(cluster, "ingest", "--batch=first", "--commit")
    return result.returncode != 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


run_reproducer(check_promise)
