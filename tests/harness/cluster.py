"""A local cluster of real processes."""

import contextlib
import functools
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import Any, Self

from harness.cohort import split_records
from harness.commands import get_program_path, run_program, wait_until


def read_start_time(process_id: int) -> int | None:
    """Returns None for a process that has ended, as a zombie has once its other threads have."""
    try:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    state, thread_count, start_time = fields[0], int(fields[17]), int(fields[19])
    return start_time if state not in "ZX" or thread_count > 1 else None


@functools.cache
def has_no_version_option(program_path: Path) -> bool:
    return "--no-version" in run_program(program_path, "view", "--help").stdout


class Cluster:
    """Wraps `fidelis cluster up DIRECTORY`. As a context manager it starts and stops it."""

    def __init__(
        self,
        directory: Path,
        machine_count: int = 7,
        nodes_per_machine: int = 1,
        node_options: Mapping[str, object] | None = None,
        coordinator_options: Mapping[str, object] | None = None,
        environment: Mapping[str, str] | None = None,
        program_directory: Path | None = None,
        rack_count: int | None = None,
    ) -> None:
        """`program_directory` has the programs of another version."""
        self.directory = directory
        self.program_path = (
            program_directory / "fidelis" if program_directory else get_program_path()
        )
        self.machine_count = machine_count
        self.nodes_per_machine = nodes_per_machine
        self.rack_count = rack_count
        self.node_options = dict(node_options or {})
        self.coordinator_options = dict(coordinator_options or {})
        self.config_path = directory / "client.toml"
        # Of the processes that get_process_ids() has returned. A busy machine soon reuses an id.
        self.start_times: dict[int, int] = {}
        # Of every command, and so of the servers that it starts.
        self.environment = {
            **os.environ,
            "FIDELIS_CONFIG": str(self.config_path),
            **(environment or {}),
        }

    def __enter__(self) -> Self:
        try:
            self.start_cluster()
        except BaseException:
            self.run_command("cluster", "down", self.directory, check=False)
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_cluster()

    def start_cluster(self, *arguments: object) -> None:
        """Starts whatever is not running. `arguments` are further options of `cluster up`."""
        options = [f"--machines={self.machine_count}"]
        options.append(f"--nodes-per-machine={self.nodes_per_machine}")
        if self.rack_count:
            options.append(f"--racks={self.rack_count}")
        for kind, values in (
            ("node", self.node_options),
            ("coordinator", self.coordinator_options),
        ):
            options += [
                f"--{kind}-option={key}={json.dumps(value)}" for key, value in values.items()
            ]
        self.run_command("cluster", "up", self.directory, *options, *arguments)

    def stop_cluster(self) -> None:
        self.run_command("cluster", "down", self.directory)

    def make_command(self, arguments: Iterable[object]) -> list[str]:
        """Tests compare the output of different queries, so `view` does not record its command.

        The programs of earlier versions, which write the fixtures, lack the option.
        """
        command = [str(argument) for argument in (self.program_path, *arguments)]
        if command[1:2] == ["view"] and has_no_version_option(self.program_path):
            command.insert(2, "--no-version")
        return command

    def run_command(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[Any]:
        """Runs `fidelis ARGUMENTS` as the administrator; `options` are those of run_program."""
        return run_program(*self.make_command(arguments), **{"env": self.environment, **options})

    def start_command(self, *arguments: object, **options: Any) -> subprocess.Popen[Any]:
        """Starts `fidelis ARGUMENTS`; `options` are those of subprocess.Popen."""
        return subprocess.Popen(
            self.make_command(arguments), **{"env": self.environment, **options}
        )

    def ingest_batch(self, batch_name: str, *arguments: object, wait: bool = False) -> None:
        self.run_command("ingest", "--batch", batch_name, *arguments)
        if wait:
            self.wait_for_chunks()

    def wait_for_chunks(self, timeout: int = 300) -> None:
        self.run_command("wait", "--timeout", timeout, timeout=timeout + 60)

    def view_records(self, *arguments: object) -> list[str]:
        """Returns the #CHROM line and the records of `fidelis view ARGUMENTS`."""
        return split_records(self.run_command("view", *arguments).stdout)

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_command("status", "--json").stdout)
        return status

    def get_machine_names(self) -> list[str]:
        return sorted(path.name for path in (self.directory / "config").glob("machine-*"))

    def get_racks(self) -> dict[str, list[str]]:
        """Returns the names of the labelled machines by rack."""
        racks: dict[str, list[str]] = {}
        for machine in json.loads((self.directory / "deployment.json").read_text())["machines"]:
            if "rack" in machine:
                racks.setdefault(machine["rack"], []).append(machine["name"])
        return racks

    def label_racks(self, rack_sizes: Iterable[int]) -> None:
        """Fills rack-0, rack-1, ... with the machines in order, and runs start_cluster()."""
        path = self.directory / "deployment.json"
        deployment = json.loads(path.read_text())
        racks = [f"rack-{index}" for index, size in enumerate(rack_sizes) for _ in range(size)]
        for machine, rack in zip(deployment["machines"], racks, strict=True):
            machine["rack"] = rack
            # `cluster up` keeps an existing file, and generates a missing one.
            for config_path in (self.directory / "config" / machine["name"]).glob("*.toml"):
                config_path.unlink()
        path.write_text(json.dumps(deployment))
        self.config_path.unlink()
        self.start_cluster()

    def get_rack_machines(self, *racks: str) -> list[str]:
        return [machine for rack in racks for machine in self.get_racks()[rack]]

    def get_machine_directory(self, machine: str) -> Path:
        return self.directory / "machines" / machine

    def get_process_ids(self, machine: str, pattern: str = "*") -> list[int]:
        """Returns the running processes whose pid file matches `pattern`, such as "etcd"."""
        directory = self.directory.resolve()
        prefixes = [f"{directory}/{name}/{machine}/".encode() for name in ("config", "machines")]
        process_ids = []
        for path in sorted(self.get_machine_directory(machine).glob(f"{pattern}.pid")):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, ValueError):
                process_id = int(path.read_text().split()[0])
                start_time = read_start_time(process_id)
                # The id in a stale file may belong to another machine's thread by now.
                command_line = Path(f"/proc/{process_id}/cmdline").read_bytes()
                if start_time is not None and any(prefix in command_line for prefix in prefixes):
                    self.start_times[process_id] = start_time
                    process_ids.append(process_id)
        return process_ids

    def is_process_running(self, process_id: int) -> bool:
        """`process_id` is from get_process_ids()."""
        return read_start_time(process_id) == self.start_times[process_id]

    def wait_for_exit(self, process_ids: Collection[int]) -> None:
        wait_until(
            lambda: not any(map(self.is_process_running, process_ids)),
            description=f"the exit of process_ids={process_ids}",
        )

    def signal_machines(self, machines: Iterable[str], signal_number: int) -> list[int]:
        """Signals every process of `machines`, and returns their ids."""
        process_ids = [pid for machine in machines for pid in self.get_process_ids(machine)]
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)
        return process_ids

    def kill_machines(self, machines: Iterable[str]) -> None:
        self.wait_for_exit(self.signal_machines(machines, signal.SIGKILL))

    def wipe_machines(self, machines: Iterable[str]) -> None:
        """Kills `machines` and deletes their disks."""
        names = list(machines)
        self.kill_machines(names)
        for machine in names:
            shutil.rmtree(self.get_machine_directory(machine))
