"""A local cluster whose machines can fail in each way that the suite covers."""

import contextlib
import json
import random
import re
import shutil
import ssl
import tomllib
import urllib.request
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from network import PacketFilter
from shim_control import MachineShim

from harness import Cluster, wait_until

FIRST_GROUP_ID = 61000


def get_machine_name(machine_index: int) -> str:
    return f"machine-{machine_index:02}"


class FaultyCluster:
    def __init__(
        self,
        cluster: Cluster,
        shims: dict[str, MachineShim],
        packet_filter: PacketFilter | None,
        seed: int,
    ) -> None:
        assert cluster.get_machine_names() == sorted(shims)
        self.cluster = cluster
        self.machines = sorted(shims)
        self.shims = shims
        self.packet_filter = packet_filter
        self.generator = random.Random(seed)
        self.failpoint_directory = Path(cluster.environment["FIDELIS_FAILPOINT_DIRECTORY"])

    def get_config_directory(self, machine: str) -> Path:
        return self.cluster.directory / "config" / machine

    def get_ports(self, machines: Iterable[str]) -> set[int]:
        return {
            int(port)
            for machine in machines
            for path in self.get_config_directory(machine).glob("*.toml")
            for port in re.findall(r"^\w+_address = .*:(\d+)\W$", path.read_text(), re.MULTILINE)
        }

    def get_group_ids(self, machines: Iterable[str]) -> set[int]:
        return {self.shims[machine].control.group_id for machine in machines}

    def get_other_machines(self, machines: list[str]) -> list[str]:
        return [name for name in self.machines if name not in machines]

    def get_voters(self) -> list[str]:
        return [name for name in self.machines if self.cluster.get_process_ids(name, "etcd")]

    def call_etcd(self, machine: str, method: str) -> dict[str, Any]:
        """Returns the answer of the machine's member, or {} when there is none."""
        directory = self.get_config_directory(machine)
        config = tomllib.loads((directory / "coordinator.toml").read_text())["etcd"]
        context = ssl.create_default_context(cafile=directory / config["ca_file"])
        context.load_cert_chain(
            directory / config["certificate_file"], directory / config["key_file"]
        )
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        url = f"https://{config['client_address']}/v3/{method}"
        with contextlib.suppress(OSError), opener.open(url, b"{}", timeout=5) as response:
            return dict(json.load(response))
        return {}

    def is_etcd_leader(self, machine: str) -> bool:
        status = self.call_etcd(machine, "maintenance/status")
        return "leader" in status and status["leader"] == status["header"]["member_id"]

    def has_seven_running_voters(self) -> bool:
        members = self.call_etcd(self.find_etcd_leader(), "cluster/member/list").get("members", [])
        voter_ports = {
            int(member["peerURLs"][0].rpartition(":")[2])
            for member in members
            if not member.get("isLearner")
        }
        return len(voter_ports) == 7 and voter_ports <= self.get_ports(self.get_voters())

    def find_etcd_leader(self) -> str:
        return wait_until(
            lambda: next(filter(self.is_etcd_leader, self.get_voters()), ""),
            description="an etcd leader",
        )

    def find_maintenance_leader(self) -> str:
        port = int(self.cluster.get_status()["leader_address"].rpartition(":")[2])
        return next(machine for machine in self.machines if port in self.get_ports([machine]))

    def choose_victims(self) -> list[str]:
        """Returns 3 voters, with the etcd leader and the maintenance leader among them."""
        victims = {self.find_etcd_leader(), self.find_maintenance_leader()}
        others = [machine for machine in self.get_voters() if machine not in victims]
        return sorted([*victims, *self.generator.sample(others, 3 - len(victims))])

    def get_chunk_files(self, machines: Iterable[str], pattern: str = "*") -> list[Path]:
        directories = map(self.cluster.get_machine_directory, machines)
        return sorted(
            path
            for directory in directories
            for path in directory.glob(f"chunks/*/{pattern}.chunk")
        )

    def kill_machines(self, machines: list[str]) -> None:
        assert all(self.cluster.get_process_ids(machine) for machine in machines)
        self.cluster.kill_machines(machines)

    def cut_power(self, machines: list[str]) -> int:
        """Kills `machines`, drops what they had not synced, and returns the number of changes."""
        self.cluster.kill_machines(machines)
        return sum(self.shims[machine].drop_unsynced_changes() for machine in machines)

    def wipe_machines(self, machines: list[str]) -> None:
        self.cluster.wipe_machines(machines)
        for machine in machines:
            self.shims[machine].clear_journal()

    def get_snapshot_directory(self, machine: str) -> Path:
        return self.shims[machine].journal_path.with_name("snapshot")

    def save_disks(self, machines: list[str]) -> None:
        """Kills `machines` and copies their disks."""
        self.kill_machines(machines)
        for machine in machines:
            directory = self.cluster.get_machine_directory(machine)
            shutil.copytree(directory, self.get_snapshot_directory(machine))

    def restore_disks(self, machines: list[str]) -> None:
        """Kills `machines` and gives them the disks of save_disks()."""
        self.wipe_machines(machines)
        for machine in machines:
            self.get_snapshot_directory(machine).rename(self.cluster.get_machine_directory(machine))

    def arm_failpoint(self, name: str, action: str = "kill") -> Path:
        """Returns the file that appears when a process has hit the failpoint."""
        hit_path = self.failpoint_directory / f"{name}.hit"
        hit_path.unlink(missing_ok=True)
        pending_path = self.failpoint_directory / "pending"
        pending_path.write_text(action)
        pending_path.rename(self.failpoint_directory / name)
        return hit_path

    def find_failpoint_machines(self, name: str) -> list[str]:
        """Returns the machines on which a server has hit the failpoint."""
        return [
            path.name.partition(".")[0]
            for path in (self.cluster.directory / "logs").glob("*.log")
            if f"failpoint hit: name={name} " in path.read_text(errors="replace")
        ]
