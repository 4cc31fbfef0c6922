"""Ways to cut `victims` off from the `others` of a FaultyCluster."""

# Clients belong to no machine, so their connections have no mark.
CLIENT_MARK = 0


def cut_connections(faults, callers, servers, directions=("original", "reply")):
    for direction in directions:
        faults.packet_filter.drop_packets(
            direction, faults.get_group_ids(callers), faults.get_ports(servers)
        )


def isolate_from_servers(faults, victims, others):
    """Clients still reach the victims, whose coordinators then hold a stale catalog."""
    cut_connections(faults, victims, others)
    cut_connections(faults, others, victims)


def isolate_from_all(faults, victims, others):
    isolate_from_servers(faults, victims, others)
    faults.packet_filter.drop_packets("original", [CLIENT_MARK], faults.get_ports(victims))


def refuse_incoming_connections(faults, victims, others):
    """The victims' heartbeats still arrive, so they look alive, but nobody can call them."""
    cut_connections(faults, others, victims)
    faults.packet_filter.drop_packets("original", [CLIENT_MARK], faults.get_ports(victims))


def drop_outgoing_packets(faults, victims, others):
    """Requests on open connections still reach the victims, and their answers are lost."""
    cut_connections(faults, victims, others, ["original"])
    cut_connections(faults, others, victims, ["reply"])
    faults.packet_filter.drop_packets("reply", [CLIENT_MARK], faults.get_ports(victims))


PARTITIONS = [
    isolate_from_servers,
    isolate_from_all,
    refuse_incoming_connections,
    drop_outgoing_packets,
]
