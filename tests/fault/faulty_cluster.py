"""A local cluster whose machines can fail in each way that the suite covers."""

import contextlib
import os
import random
import re
import shutil
import signal
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from network import PacketFilter
from shim_control import MachineShim

from harness import Cluster, wait_until
from harness.etcd_gateway import call_etcd, find_etcd_leader, list_voters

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
        # Read once, because a fault may damage the files.
        self.config_texts = {
            machine: {
                path.stem: path.read_text()
                for path in self.get_config_directory(machine).glob("*.toml")
            }
            for machine in self.machines
        }

    def get_config_directory(self, machine: str) -> Path:
        return self.cluster.directory / "config" / machine

    def get_ports(self, machines: Iterable[str], server_prefix: str = "") -> set[int]:
        return {
            int(port)
            for machine in machines
            for server, text in self.config_texts[machine].items()
            if server.startswith(server_prefix)
            for port in re.findall(r"^\w+_address = .*:(\d+)\W$", text, re.MULTILINE)
        }

    def get_group_ids(self, machines: Iterable[str]) -> set[int]:
        return {self.shims[machine].control.group_id for machine in machines}

    def get_other_machines(self, machines: list[str]) -> list[str]:
        return [name for name in self.machines if name not in machines]

    def has_seven_running_voters(self) -> bool:
        leader = find_etcd_leader(self.cluster)
        members = call_etcd(self.cluster, leader, "cluster/member/list").get("members", [])
        voter_ports = {
            int(member["peerURLs"][0].rpartition(":")[2])
            for member in members
            if not member.get("isLearner")
        }
        return len(voter_ports) == 7 and voter_ports <= self.get_ports(list_voters(self.cluster))

    def find_maintenance_leader(self) -> str:
        port = int(self.cluster.get_status()["leader_address"].rpartition(":")[2])
        return next(machine for machine in self.machines if port in self.get_ports([machine]))

    def choose_victims(self) -> list[str]:
        """Returns 3 voters, with the etcd leader and the maintenance leader among them."""
        victims = {find_etcd_leader(self.cluster), self.find_maintenance_leader()}
        others = [machine for machine in list_voters(self.cluster) if machine not in victims]
        return sorted([*victims, *self.generator.sample(others, 3 - len(victims))])

    def choose_worst_victims(self) -> list[str]:
        """Returns the 3 machines that hold the most primaries of any one stripe."""
        stripes: dict[str, Counter[str]] = defaultdict(Counter)
        for machine in self.machines:
            for path in self.get_chunk_files([machine], "*-primary-*"):
                stripes[path.name.rsplit("-", 4)[0]][machine] += 1
        candidates = (dict(counts.most_common(3)) for counts in stripes.values())
        return sorted(max(candidates, key=lambda counts: sum(counts.values())))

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

    def start_machines(self, machines: list[str]) -> None:
        """Does not wait until they serve."""
        self.cluster.start_cluster("--no-wait", "--only", ",".join(machines))

    def pause_processes(self, machines: list[str], pattern: str = "*") -> None:
        """Returns once every thread has stopped. `pattern` selects among the pid files."""

        def stop_running_processes() -> bool:
            # A coordinator may have started an etcd member meanwhile.
            process_ids = [
                pid for name in machines for pid in self.cluster.get_process_ids(name, pattern)
            ]
            assert process_ids, f"no process matches pattern={pattern} on machines={machines}"
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for process_id in process_ids:
                    os.kill(process_id, signal.SIGSTOP)
                paths = (
                    path for pid in process_ids for path in Path(f"/proc/{pid}/task").iterdir()
                )
                return all("(stopped)" in (path / "status").read_text() for path in paths)
            return False

        wait_until(stop_running_processes, description=f"the pause of machines={machines}")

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
