"""AVL2: one machine that loses its large packets stops all writes if it runs etcd's leader.

Packets of over 1,500 bytes that the machine sends to other servers are dropped, as with an MTU that
exceeds its switch port's. Raft's heartbeats have their own connection and still arrive, so the
member stays the leader, but no entry reaches a follower. With --control all of those packets are
dropped, whatever their size. With --follower the fault is on a follower.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from regression.core.common import start_faulty_cluster, try_command, write_batch
from regression.followups.common import IS_CONTROL, get_last_line, run_reproducer

from harness.etcd_gateway import find_etcd_leader


def drop_sent_packets(faults, machine, min_size_bytes):
    others = faults.get_other_machines([machine])
    for direction, callers, port_field, servers in [
        ("original", [machine], "dport", others),
        ("reply", others, "sport", [machine]),
    ]:
        faults.packet_filter.run_script(
            f"add rule inet faults input ct direction {direction} "
            f"ct mark {faults.get_group_ids(callers)} tcp {port_field} {faults.get_ports(servers)} "
            f"meta length >= {min_size_bytes} counter drop"
        )


def check_promise(directory):
    with start_faulty_cluster(directory, 9) as faults, ThreadPoolExecutor() as pool:
        cluster = faults.cluster
        cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
        victim = leader = find_etcd_leader(cluster)
        if "--follower" in sys.argv:
            victim = faults.get_other_machines([leader, faults.find_maintenance_leader()])[0]
        print(f"victim={victim} maintenance_leader={faults.find_maintenance_leader()}")
        drop_sent_packets(faults, victim, 0 if IS_CONTROL else 1501)
        path = write_batch(directory, "second", sample_count=2000)
        commands = [
            ["ingest", "--batch=second", "--threads=2", path],
            ["withdraw", "--yes", "first_1"],
            ["view", "--threads=2", "--no-info", "--samples=first_0"],
        ]
        # The first ingest gives the cluster time to react.
        try_command(cluster, *commands[0])
        results = list(pool.map(lambda command: try_command(cluster, *command), commands))
        print(f"etcd_leader={find_etcd_leader(cluster)}")
    return [
        f"{command[0]} failed: {get_last_line(result.stderr)}"
        for command, result in zip(commands, results, strict=True)
        if result.returncode != 0
    ]


run_reproducer(check_promise)
