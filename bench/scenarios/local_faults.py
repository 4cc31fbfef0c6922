"""Kills, pauses, partitions or slows 3 machines of a local cluster."""

import os
import re
import signal
from collections.abc import Iterable

from fault.network import PacketFilter

from harness import Cluster

FAULTS = ("kill", "pause", "partition", "slow-disk")
SLOW_DISK_FACTOR = 10
# The packet filter knows the victims' connections by this group, and all others by mark 0.
VICTIM_GROUP_ID = 61000


def choose_victims(cluster: Cluster) -> list[str]:
    """Returns the 3 fullest machines with a catalog voter, and so no earlier victim."""
    status = cluster.get_status()
    sizes = {machine["name"]: machine["nodes"][0]["stored_bytes"] for machine in status["machines"]}
    return sorted(status["voter_machines"], key=lambda machine: sizes[machine])[-3:]


def get_ports(cluster: Cluster, machines: Iterable[str]) -> set[int]:
    return {
        int(port)
        for machine in machines
        for path in (cluster.directory / "config" / machine).glob("*.toml")
        for port in re.findall(r"^\w+_address = .*:(\d+)\W$", path.read_text(), re.MULTILINE)
    }


def restart_in_group(cluster: Cluster, machines: Iterable[str], group_id: int) -> None:
    cluster.kill_machines(machines)
    original_group_id = os.getgid()
    os.setgid(group_id)
    try:
        cluster.start_cluster()
    finally:
        os.setgid(original_group_id)


def restart_with_disk_rate(cluster: Cluster, machines: list[str], bytes_per_second: int) -> None:
    for machine in machines:
        for path in (cluster.directory / "config" / machine).glob("node-*.toml"):
            setting = f"disk_bytes_per_second = {bytes_per_second}"
            path.write_text(re.sub(r"(?m)^disk_bytes_per_second = .*$", setting, path.read_text()))
    cluster.kill_machines(machines)
    cluster.start_cluster()


class LocalFault:
    """An emulated disk's rate is fixed when its node starts, so it is slow in the warm-up too."""

    def __init__(self, cluster: Cluster, fault: str, packet_filter: PacketFilter | None) -> None:
        self.cluster = cluster
        self.fault = fault
        self.packet_filter = packet_filter
        self.victims = choose_victims(cluster)
        if fault == "partition":
            restart_in_group(cluster, self.victims, VICTIM_GROUP_ID)
        self.disk_rate = int(str(cluster.node_options["disk_bytes_per_second"]))
        if fault == "slow-disk":
            restart_with_disk_rate(cluster, self.victims, self.disk_rate // SLOW_DISK_FACTOR)

    def inject_fault(self) -> None:
        if self.fault == "slow-disk":
            return
        if self.fault != "partition":
            signal_number = signal.SIGKILL if self.fault == "kill" else signal.SIGSTOP
            self.cluster.signal_machines(self.victims, signal_number)
            return
        assert self.packet_filter
        victim_ports = get_ports(self.cluster, self.victims)
        other_ports = get_ports(self.cluster, self.cluster.get_machine_names()) - victim_ports
        for direction in ("original", "reply"):
            self.packet_filter.drop_packets(direction, [VICTIM_GROUP_ID], other_ports)
            self.packet_filter.drop_packets(direction, [0], victim_ports)

    def restore_machines(self) -> None:
        if self.packet_filter:
            self.packet_filter.remove_rules()
        restart_with_disk_rate(self.cluster, self.victims, self.disk_rate)
