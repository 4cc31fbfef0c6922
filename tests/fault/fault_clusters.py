"""Clusters whose servers load fault_shim.cc, for tests without the recorded workload."""

import contextlib
import re

from faulty_cluster import FIRST_GROUP_ID, FaultyCluster, get_machine_name
from network import PacketFilter, enter_private_network
from shim_control import MachineShim

from harness import Cluster, get_program_path
from harness.servers import kill_all_machines

SECONDS_PER_DAY = 86400


@contextlib.contextmanager
def start_shim_cluster(directory, has_packet_filter=False, **cluster_options):
    """Yields a cluster with the attributes `shims` and `packet_filter`."""
    with contextlib.ExitStack() as stack:
        if has_packet_filter:
            is_private = stack.enter_context(enter_private_network())
            assert is_private, "cannot create a network namespace"
        cluster = Cluster(directory / "cluster", **cluster_options)
        cluster.environment["LD_PRELOAD"] = str(get_program_path("libfidelis_fault_shim.so"))
        cluster.environment["FIDELIS_FAULT_DIRECTORY"] = str(directory / "faults")
        group_ids = range(FIRST_GROUP_ID, FIRST_GROUP_ID + cluster.machine_count)
        cluster.packet_filter = PacketFilter(group_ids) if has_packet_filter else None
        cluster.shims = {}
        for index, group_id in enumerate(group_ids):
            name = get_machine_name(index)
            cluster.shims[name] = MachineShim(
                directory / "faults" / name, group_id if has_packet_filter else 0
            )
        yield stack.enter_context(cluster)


@contextlib.contextmanager
def start_faulty_cluster(directory, machine_count, seed=1, **cluster_options):
    """Yields a FaultyCluster in a private network namespace."""
    (directory / "failpoints").mkdir(parents=True)
    environment = {"FIDELIS_FAILPOINT_DIRECTORY": str(directory / "failpoints")}
    with start_shim_cluster(
        directory,
        has_packet_filter=True,
        machine_count=machine_count,
        environment=environment,
        **cluster_options,
    ) as cluster:
        try:
            yield FaultyCluster(cluster, cluster.shims, cluster.packet_filter, seed)
        finally:
            kill_all_machines(cluster)


@contextlib.contextmanager
def start_cluster_with_clocks(directory, machine_count=7, **options):
    """Yields the cluster and each machine's wall clock offset, whose `value` is in seconds."""
    with start_shim_cluster(directory, machine_count=machine_count, **options) as cluster:
        offsets = {name: shim.control.clock_offset_seconds for name, shim in cluster.shims.items()}
        yield cluster, offsets


def list_ports(cluster, machines):
    return {
        int(port)
        for machine in machines
        for path in (cluster.directory / "config" / machine).glob("*.toml")
        for port in re.findall(r"(?m)^\w+_address = .*:(\d+)\W$", path.read_text())
    }


def block_connections(cluster, callers, servers):
    """Drops the packets of the connections that `callers` open to `servers`."""
    group_ids = [cluster.shims[machine].control.group_id for machine in callers]
    for direction in ("original", "reply"):
        cluster.packet_filter.drop_packets(direction, group_ids, list_ports(cluster, servers))
