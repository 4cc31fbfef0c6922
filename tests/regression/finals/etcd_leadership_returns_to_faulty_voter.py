"""AVL2: three machines that lose their large packets pass etcd's leadership among them.

Packets of over 1,500 bytes that the first 3 voters send to other servers are dropped, and one of
them leads. Its supervisor stops the member, which then rejoins by moving the leadership to the
first follower: another faulty machine. With --control the faulty followers are the last 2 voters.
"""

from regression.core.common import start_faulty_cluster, try_command, write_batch
from regression.followups.common import IS_CONTROL, get_last_line, run_reproducer

from harness.etcd_gateway import list_voters, move_etcd_leader


def drop_large_packets(faults, machine):
    others = faults.get_other_machines([machine])
    for direction, callers, port_field, servers in [
        ("original", [machine], "dport", others),
        ("reply", others, "sport", [machine]),
    ]:
        faults.packet_filter.run_script(
            f"add rule inet faults input ct direction {direction} "
            f"ct mark {faults.get_group_ids(callers)} tcp {port_field} {faults.get_ports(servers)} "
            "meta length > 1500 counter drop"
        )


def check_promise(directory):
    with start_faulty_cluster(directory, 9) as faults:
        cluster = faults.cluster
        cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
        voters = list_voters(cluster)
        victims = [voters[0], *voters[-2:]] if IS_CONTROL else voters[:3]
        move_etcd_leader(cluster, victims[0])
        print(f"{victims=} maintenance_leader={faults.find_maintenance_leader()}")
        for victim in victims:
            drop_large_packets(faults, victim)
        path = write_batch(directory, "second", sample_count=2000)
        result = try_command(cluster, "ingest", "--batch=second", "--threads=2", path)
        lines = [
            f"{line} ({path.name})"
            for path in cluster.directory.glob("logs/*.log")
            for line in path.read_text().splitlines()
            if "reach no majority" in line
        ]
        print(*sorted(lines), sep="\n")
    if result.returncode == 0:
        return []
    return [f"ingest failed after {len(lines)} stopped leaders: {get_last_line(result.stderr)}"]


run_reproducer(check_promise)
