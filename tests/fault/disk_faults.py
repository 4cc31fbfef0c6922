"""Disks that are full, or that fail or block the requests of single servers."""

import contextlib
import ctypes
import mmap
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster, run_program

BLOCK = -1


class DiskFaults:
    """Controls disk_fault_shim.c. Create it before the cluster, and pass `environment` on."""

    def __init__(self, directory: Path, machine_count: int, nodes_per_machine: int = 1) -> None:
        directory.mkdir()
        library_path = directory / "disk_fault_shim.so"
        source_path = Path(__file__).with_name("disk_fault_shim.c")
        run_program("cc", "-O1", "-shared", "-fPIC", "-o", library_path, source_path, "-ldl")
        self.environment = {"LD_PRELOAD": str(library_path), "DISK_FAULT_DIRECTORY": str(directory)}
        self.controls = {}
        servers = ["coordinator", *(f"node-{index}" for index in range(nodes_per_machine))]
        for machine_index in range(machine_count + 1):
            for server in servers:
                machine = f"machine-{machine_index:02}"
                with open(directory / f"{machine}.{server}", "w+b") as file:
                    file.truncate(32)
                    mapping = mmap.mmap(file.fileno(), 0)
                    self.controls[machine, server] = (ctypes.c_int64 * 4).from_buffer(mapping)

    def set_actions(
        self, machine: str, read: int = 0, write: int = 0, server: str = "node"
    ) -> None:
        """An action is 0, an errno or BLOCK. `server` is a prefix of the servers' names."""
        for (control_machine, control_server), control in self.controls.items():
            if control_machine == machine and control_server.startswith(server):
                control[0], control[1] = read, write

    def clear_actions(self) -> None:
        for control in self.controls.values():
            control[0] = control[1] = 0

    def get_hit_count(self) -> int:
        return sum(control[2] + control[3] for control in self.controls.values())


@contextlib.contextmanager
def start_disk_fault_cluster(
    directory: Path, machine_count: int, nodes_per_machine: int = 1, **options: object
) -> Iterator[tuple[Cluster, DiskFaults]]:
    faults = DiskFaults(directory / "faults", machine_count, nodes_per_machine)
    cluster = Cluster(
        directory / "cluster",
        machine_count,
        nodes_per_machine,
        environment=faults.environment,
        **options,
    )
    with cluster:
        try:
            yield cluster, faults
        finally:
            faults.clear_actions()


@contextlib.contextmanager
def mount_full_disk(directory):
    """Mounts a tmpfs without free space. The test needs the mark `mount_namespace`."""
    directory.mkdir(exist_ok=True)
    run_program("mount", "-t", "tmpfs", "-o", "size=1m,mode=0700", "tmpfs", directory)
    try:
        (directory / "filler").write_bytes(bytes(1 << 20))
        yield
    finally:
        run_program("umount", "--lazy", directory)


@contextlib.contextmanager
def mount_directory(source, mount_point):
    run_program("mount", "--bind", source, mount_point)
    try:
        yield
    finally:
        run_program("umount", "--lazy", mount_point)
