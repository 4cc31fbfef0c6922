"""Controls disk_shim.c, and starts a cluster whose nodes load it."""

import ctypes
import json
import mmap
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from common import BIN_DIRECTORY, Cluster

FIELD_NAMES = [
    "read_errno",
    "read_error_permille",
    "read_delay_microseconds",
    "read_flip_permille",
    "hangs_reads",
    "write_errno",
    "write_error_permille",
    "write_delay_microseconds",
    "write_flip_permille",
    "hangs_writes",
    "is_read_only",
    "is_full",
    "lost_write_permille",
    "read_bytes_per_second",
    "spill_flip_count",
    "hit_count",
]


class Control(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in FIELD_NAMES]


class ShimCluster(Cluster):
    def __init__(self, directory, max_machine_count=40):
        super().__init__(directory / "cluster")
        shim_directory = directory / "shim"
        shim_directory.mkdir()
        library_path = shim_directory / "disk_shim.so"
        source_path = Path(__file__).with_name("disk_shim.c")
        subprocess.run(
            ["cc", "-O1", "-shared", "-fPIC", "-o", library_path, source_path, "-ldl"], check=True
        )
        self.server_environment = {
            "LD_PRELOAD": str(library_path),
            "DISK_SHIM_DIRECTORY": str(shim_directory),
        }
        self.controls = {}
        for index in range(max_machine_count):
            machine = f"machine-{index:02}"
            with open(shim_directory / machine, "w+b") as file:
                file.truncate(ctypes.sizeof(Control))
                self.controls[machine] = Control.from_buffer(mmap.mmap(file.fileno(), 0))

    def start_machines(self, *options):
        command = [BIN_DIRECTORY / "fidelis", "cluster", "up", self.directory, *map(str, options)]
        environment = self.environment | self.server_environment
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(
                f"cluster up: exit_code={result.returncode} stderr={result.stderr[-600:]}"
            )

    def set_faults(self, machine, **values):
        for name, value in values.items():
            setattr(self.controls[machine], name, value)

    def clear_faults(self):
        for machine in self.controls:
            self.set_faults(machine, **dict.fromkeys(FIELD_NAMES[:-1], 0))

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def list_chunks(self):
        """Returns (machine, attempt, stripe_index, slot_index, is_secondary, version, path) of each
        chunk file.
        """
        chunks = []
        for path in sorted(self.directory.glob("machines/*/chunks/*/*.chunk")):
            attempt, stripe_index, slot_index, kind, version, _ = path.stem.split("-")
            chunks.append(
                (
                    path.parts[-4],
                    attempt,
                    int(stripe_index),
                    int(slot_index),
                    kind == "secondary",
                    int(version),
                    path,
                )
            )
        return chunks


def generate_batch(path, *options):
    subprocess.run(
        [BIN_DIRECTORY / "fidelis-generate", *map(str, options), "-l", "1", "-o", path], check=True
    )
    return path


def wait_until(condition, timeout, interval=0.5):
    """Returns whether `condition()` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def run_shim_reproducer(check_promise, *cluster_options):
    """`check_promise(cluster, directory)` returns (has_fault, description)."""
    try:
        with tempfile.TemporaryDirectory() as directory_name:
            directory = Path(directory_name).resolve()
            cluster = ShimCluster(directory)
            try:
                cluster.start_machines(*cluster_options)
                has_fault, description = check_promise(cluster, directory)
            finally:
                cluster.clear_faults()
                cluster.stop_machines()
    except Exception as error:
        traceback.print_exc()
        print(f"could not run: {error!r:.300}")
        sys.exit(2)
    print(("fault: " if has_fault else "no fault: ") + description)
    sys.exit(int(has_fault))
