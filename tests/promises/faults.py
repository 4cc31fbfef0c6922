"""Gives 3 machines or those of a rack one fault each, and lets the cluster heal between rounds."""

import json
import random
import shutil
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Lock

from harness import wait_until
from harness.deployment import list_etcd_machines, read_server_config
from promises.client import RecordingClient
from promises.damage import (
    CREDENTIAL_PATTERNS,
    FILE_KINDS,
    METHODS,
    copy_directory,
    damage_files,
    list_files,
)
from promises.operations import Change

VOTER_COUNT = 7
FAULT_WEIGHTS = {
    "kill": 2,
    "restart-loop": 1,
    "pause": 2,
    "short-pauses": 1,
    "empty-disk": 1,
    "old-disk": 2,
    "foreign-disk": 1,
    "credentials": 1,
    "files": 9,
}


def read_identities(machine_directory: Path) -> dict[Path, tuple[bytes, bytes]]:
    """Returns the content of identity.toml and of owner, by node directory."""

    def read_if_present(path: Path) -> bytes:
        return path.read_bytes() if path.exists() else b""

    return {
        path: (read_if_present(path / "identity.toml"), read_if_present(path / "owner"))
        for path in machine_directory.glob("chunks/*")
    }


class FaultInjector:
    def __init__(self, client: RecordingClient, foreign_directory: Path) -> None:
        """`foreign_directory` is that of a stopped cluster with the same machine names."""
        self.client, self.cluster, self.generator = client, client.cluster, client.generator
        self.foreign_directory = foreign_directory
        self.image_directory = client.record.path / "images"
        self.start_lock = Lock()
        self.counts: Counter[str] = Counter()
        self.drained_machine = ""

    def log_fault(self, machine: str, name: str, detail: str = "") -> None:
        self.counts[name] += 1
        with (self.client.record.path / "faults.log").open("a") as file:
            file.write(f"{time.monotonic():.3f} {time.strftime('%T')} {machine} {name} {detail}\n")

    def start_machine(self, machine: str) -> None:
        with self.start_lock:
            arguments = [self.cluster.directory, "--no-wait", f"--only={machine}"]
            # A server may refuse to start with a foreign disk or damaged credentials.
            self.cluster.run_command("cluster", "up", *arguments, check=False)

    def save_image(self, machine: str) -> None:
        self.cluster.signal_machines([machine], signal.SIGSTOP)
        try:
            time.sleep(0.05)
            directory = self.cluster.get_machine_directory(machine)
            copy_directory(directory, self.image_directory / machine)
        finally:
            self.cluster.signal_machines([machine], signal.SIGCONT)

    def find_leader_machines(self) -> list[str]:
        result = self.cluster.run_command("status", "--json", check=False)
        address = json.loads(result.stdout or "{}").get("leader_address")
        return [
            machine
            for machine in list_etcd_machines(self.cluster)
            if read_server_config(self.cluster, machine, "coordinator")["listen_address"] == address
        ]

    def choose_victims(self, rack_probability: float = 0.5) -> list[str]:
        """Prefers voters, the maintenance leader, and the first node of each 64, which relays."""
        machines = self.cluster.get_machine_names()
        groups = [machines, list_etcd_machines(self.cluster), self.find_leader_machines()]
        groups += [machines, groups[1], machines[::64] if len(machines) >= 64 else machines]
        victims: list[str] = []
        while len(victims) < 3:
            machine = self.generator.choice(self.generator.choice(groups) or machines)
            victims += [machine] * (machine not in victims)
        racks = self.cluster.get_racks()
        if racks and self.generator.random() < rack_probability:
            return next(rack for rack in racks.values() if victims[0] in rack)
        return victims

    def damage_machine(self, machine: str, generator: random.Random, seconds: float) -> None:
        directory = self.cluster.get_machine_directory(machine)
        kinds = [kind for kind, patterns in FILE_KINDS.items() if list_files(directory, patterns)]
        is_running = generator.random() < 0.5
        if not is_running:
            self.cluster.kill_machines([machine])
        chosen_kinds = set(generator.choices([*kinds, "chunks"], k=generator.randint(1, 2)))
        for kind in sorted(chosen_kinds):
            method = generator.choice(METHODS)
            sources = {"foreign": self.foreign_directory / "machines"}
            source = sources.get(method, self.image_directory) / machine
            if count := damage_files(generator, directory, FILE_KINDS[kind], method, source):
                detail = f"method={method} file_count={count} is_running={is_running}"
                self.log_fault(machine, kind, detail)
        self.start_machine(machine)
        time.sleep(seconds)
        # A server reads most of its metadata only when it starts.
        if is_running and chosen_kinds != {"chunks"}:
            self.cluster.kill_machines([machine])
            self.start_machine(machine)
            time.sleep(1)

    def damage_credentials(self, machine: str, generator: random.Random, seconds: float) -> None:
        directory = self.cluster.directory / "config" / machine
        contents = {path: path.read_bytes() for path in list_files(directory, CREDENTIAL_PATTERNS)}
        method = generator.choice([method for method in METHODS if method != "stale"])
        source = self.foreign_directory / "config" / machine
        # Without the lock, another thread's `cluster up` could read a file while it changes.
        with self.start_lock:
            damage_files(generator, directory, CREDENTIAL_PATTERNS, method, source)
        if generator.random() < 0.5:
            self.cluster.kill_machines([machine])
            self.start_machine(machine)
        time.sleep(seconds)
        for path, content in contents.items():
            path.write_bytes(content)

    def replace_disk(self, machine: str, source: Path | None, seconds: float) -> None:
        self.cluster.wipe_machines([machine])
        if source:
            copy_directory(source / machine, self.cluster.get_machine_directory(machine))
        self.start_machine(machine)
        time.sleep(seconds)

    def run_fault(self, machine: str, seed: float) -> None:
        generator = random.Random(seed)
        time.sleep(generator.choice([0, 0, generator.uniform(0, 3)]))
        [name] = generator.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))
        seconds = generator.uniform(3, 9)
        end = time.monotonic() + seconds
        if name == "files":
            return self.damage_machine(machine, generator, seconds)
        self.log_fault(machine, name, f"seconds={seconds:.1f}")
        if name == "credentials":
            return self.damage_credentials(machine, generator, seconds)
        if name.endswith("-disk"):
            sources = {"old": self.image_directory, "foreign": self.foreign_directory / "machines"}
            return self.replace_disk(machine, sources.get(name.removesuffix("-disk")), seconds)
        while time.monotonic() < end:
            is_repeated = name in ("restart-loop", "short-pauses")
            if "pause" in name:
                self.cluster.signal_machines([machine], signal.SIGSTOP)
            else:
                self.cluster.kill_machines([machine])
            time.sleep(generator.uniform(0, 1) if is_repeated else seconds)
            self.cluster.signal_machines([machine], signal.SIGCONT)
            self.start_machine(machine)
            time.sleep(generator.uniform(0, 1))

    def erase_foreign_files(
        self, machine: str, identities: dict[Path, tuple[bytes, bytes]]
    ) -> None:
        """The documents leave another node's directory, and unlisted chunks, to the operator.

        `identities` is from read_identities(), before the fault.
        """
        foreign_directory = self.foreign_directory / "machines" / machine
        foreign_identities = read_identities(foreign_directory)
        directory = self.cluster.get_machine_directory(machine)
        for path, (identity, owner) in read_identities(directory).items():
            others = {**identities, **foreign_identities}
            is_foreign = any(identity == others[other][0] for other in others if other != path)
            is_running = self.cluster.get_process_ids(machine, path.name)
            if is_foreign and owner != identities[path][1] and not is_running:
                shutil.rmtree(path)
                self.log_fault(machine, "operator erases a foreign directory")
        for path in list_files(foreign_directory, FILE_KINDS["chunks"]):
            (directory / path.relative_to(foreign_directory)).unlink(missing_ok=True)

    def require_running_servers(self, machines: set[str]) -> None:
        for machine in machines:
            for path in (self.cluster.directory / "config" / machine).glob("*.toml"):
                if not self.cluster.get_process_ids(machine, path.stem):
                    raise RuntimeError(f"server={path.stem} of the healthy {machine} has ended")

    def wait_for_health(self) -> None:
        self.client.run_write(Change("wait"), "wait", "--timeout=240")
        self.client.run_write(Change("scrub"), "admin", "scrub")
        if self.client.run_write(Change("wait"), "wait", "--timeout=240").exit_code != 0:
            raise RuntimeError("the cluster has not healed, so a further fault would be the fourth")

    def wait_for_replacement(self) -> None:
        """The chunks of the one machine that is down must be rebuilt elsewhere.

        A standby must replace it as a voter. Without one, 3 more losses would stop the catalog, so
        `wait` must not succeed.
        """
        if self.cluster.machine_count > VOTER_COUNT:
            self.client.run_write(Change("wait"), "wait", "--timeout=240")
            return
        refusal = Change("wait", must_fail=True, error_pattern="healthy_voter_count=[0-6];")
        self.client.run_write(refusal, "wait", "--timeout=10")

        def is_repaired() -> bool:
            status = self.cluster.get_status()
            return (status["missing_chunk_count"], status["healthy_voter_count"]) == (0, 6)

        try:
            wait_until(is_repaired, 240, "the repair beside a voter that is down")
        except TimeoutError as error:
            raise RuntimeError(error) from error

    def heal_cluster(self) -> None:
        start = self.client.run_write(Change("start"), "cluster", "up", self.cluster.directory)
        if start.exit_code != 0:
            raise RuntimeError(f"a machine does not start: {start.stderr[-400:]}")
        self.wait_for_health()

    def can_drain(self) -> bool:
        """Below 23 machines a drain changes the stripe width, so that `admin restripe` has work."""
        return max(10, 2 * (self.cluster.rack_count or 0)) <= self.cluster.machine_count < 23

    def toggle_drain(self) -> None:
        if not self.can_drain():
            return
        machines = self.cluster.get_machine_names()
        machine = self.drained_machine or self.generator.choice(machines)
        options = ["--cancel"] * bool(self.drained_machine)
        self.client.run_write(Change("drain"), "admin", "drain", *options, machine)
        self.drained_machine = "" if options else machine

    def is_stop_approved(self, machines: list[str]) -> bool:
        change = Change("check-stop", error_pattern="would")
        return self.client.run_write(change, "admin", "check-stop", *machines).exit_code == 0

    def choose_approved_victims(self) -> list[str]:
        """An ingest from before the drain keeps its width, so the drain is one of its 3 faults."""
        victims = self.choose_victims()
        if self.drained_machine and not self.cluster.rack_count:
            slot_count = self.cluster.machine_count - 3
            refusal = (
                f"ingests would fail: [^;]*required_machine_count={slot_count} "
                f"writable_machine_count={slot_count - 1} machine_count=\\d+$"
            )
            change = Change("check-stop", error_pattern=refusal)
            if self.client.run_write(change, "admin", "check-stop", *victims).exit_code == 0:
                return victims
            victims.pop()
        self.client.run_write(Change("check-stop"), "admin", "check-stop", *victims)
        return victims

    def run_round(self) -> None:
        victims = self.choose_approved_victims()
        for machine in victims:
            if not (self.image_directory / machine).exists():
                self.save_image(machine)
        voter_count = len(set(victims) & set(list_etcd_machines(self.cluster)))
        self.log_fault(",".join(victims), f"rounds with {voter_count} voters")
        seeds = [self.generator.random() for _ in victims]
        if self.generator.random() < 0.3:
            # All victims get the same fault at the same time.
            seeds = seeds[:1] * len(victims)
        identities = {m: read_identities(self.cluster.get_machine_directory(m)) for m in victims}
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.run_fault, victims, seeds))
        self.require_running_servers(set(self.cluster.get_machine_names()) - set(victims))
        for machine in victims:
            self.erase_foreign_files(machine, identities[machine])
        if self.generator.random() < 0.2:
            self.log_fault(victims[0], "down until repaired")
            self.cluster.kill_machines(victims[:1])
            for machine in victims[1:]:
                self.start_machine(machine)
            self.wait_for_replacement()
        self.heal_cluster()
        self.log_fault(",".join(victims), "healed")
        self.toggle_drain()
        # Later old disks are of different ages.
        for machine in self.generator.sample(self.cluster.get_machine_names(), 3):
            self.save_image(machine)
