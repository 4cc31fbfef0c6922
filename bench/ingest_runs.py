"""Measures processes and stores, for the ingest and storage benchmarks."""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
import zlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from harness import Cluster, get_program_path, run_program, wait_until

# A gene that every cohort has.
REGION = ("-r", "chr17:43000001-43200000")


@dataclass(frozen=True)
class ProcessUsage:
    seconds: float
    cpu_seconds: float
    system_seconds: float
    peak_memory_bytes: int


def measure_process(
    command: Sequence[object],
    environment: Mapping[str, str] | None = None,
    output: int | IO[bytes] | None = subprocess.DEVNULL,
) -> ProcessUsage:
    """Raises RuntimeError when `command` fails."""
    start = time.monotonic()
    process = subprocess.Popen(
        [str(argument) for argument in command],
        env=environment,
        stdout=output,
        stderr=subprocess.PIPE,
        text=True,
    )
    with process:
        messages = process.stderr.read() if process.stderr else ""
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise RuntimeError(f"{command} failed: {messages}")
    return ProcessUsage(
        time.monotonic() - start,
        usage.ru_utime + usage.ru_stime,
        usage.ru_stime,
        usage.ru_maxrss * 1024,
    )


def measure_node_seconds(cluster: Cluster) -> float:
    """Returns the CPU time of the running nodes, from the clocks of clock_getcpuclockid(3)."""
    return sum(
        time.clock_gettime((~process_id << 3) | 2)
        for machine in cluster.get_machine_names()
        for process_id in cluster.get_process_ids(machine, "node*")
    )


def measure_disk_usage(*paths: Path) -> int:
    """Returns the allocated bytes as `du` counts them."""
    output = run_program("du", "--summarize", "--total", "--block-size=1", *paths).stdout
    return int(output.splitlines()[-1].split()[0])


class BenchmarkStore:
    """A cluster that holds one batch at a time."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.directory = cluster.directory.parent

    def measure_command(self, *arguments: object) -> ProcessUsage:
        return measure_process([get_program_path(), *arguments], self.cluster.environment)

    def measure_node_bytes(self) -> int:
        return measure_disk_usage(*self.cluster.directory.glob("machines/*/chunks"))

    @contextlib.contextmanager
    def hold_batch(self, path: Path, *options: object) -> Iterator[tuple[ProcessUsage, Any]]:
        """Ingests `path`, yields the usage and the --stats, and then deletes the batch."""
        stats_path = self.directory / "stats.json"
        usage = self.measure_command("ingest", "--batch=a", "--stats", stats_path, *options, path)
        yield usage, json.loads(stats_path.read_text())
        self.delete_batch()

    def delete_batch(self) -> None:
        """Also resumes maintenance, which deletes the chunks."""
        self.cluster.run_command("withdraw", "--yes", "--batch=a")
        self.cluster.run_command("admin", "resume-maintenance")
        self.cluster.wait_for_chunks()
        wait_until(
            lambda: not any(self.cluster.directory.glob("machines/*/chunks/**/*.chunk")),
            timeout=600,
        )

    def check_view(self, expected_digest: int, *view_options: object) -> None:
        """Raises RuntimeError unless `view` returns records with `expected_digest`."""
        command = [get_program_path(), "view", "-Ou", *view_options]
        digest = compute_record_digest(command, self.cluster.environment)
        if digest != expected_digest:
            raise RuntimeError(f"view {view_options}: {digest=} differs from {expected_digest=}")

    def check_batch(self, path: Path, *view_options: object) -> None:
        """Raises RuntimeError unless the store returns the records of `path`, as BCF."""
        self.check_view(compute_input_digest(path), *view_options)


def compute_input_digest(path: Path, *selection: object) -> int:
    """`selection` has options of `bcftools view`."""
    command = ["bcftools", "view", "--threads=8", "-Ou", *selection, path]
    if "-s" in selection:
        # Fidelis recomputes AF with AC and AN.
        pipeline = '"$@" | bcftools +fill-tags -Ou -- -t AF'
        command = ["bash", "-o", "pipefail", "-c", pipeline, "bash", *command]
    return compute_record_digest(command, os.environ)


def compute_record_digest(command: Sequence[object], environment: Mapping[str, str]) -> int:
    """Returns a checksum of the records, without the header, that `command` writes as BCF."""
    arguments = [str(argument) for argument in command]
    with subprocess.Popen(arguments, env=environment, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        magic_size = 5
        process.stdout.read(int.from_bytes(process.stdout.read(magic_size + 4)[-4:], "little"))
        checksum = 0
        while block := process.stdout.read(1 << 20):
            checksum = zlib.crc32(block, checksum)
    if process.returncode != 0:
        raise RuntimeError(f"{arguments} failed")
    return checksum


def make_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--machines", type=int, default=24, help="machines of the cluster")
    parser.add_argument("--cells", type=float, default=1e9, help="cells of each batch")
    parser.add_argument("--seed", type=int, default=1, help="seed of the cohort")
    parser.add_argument("--directory", type=Path, help="parent of the temporary directory")
    return parser


@contextlib.contextmanager
def open_store(arguments: argparse.Namespace) -> Iterator[BenchmarkStore]:
    with (
        tempfile.TemporaryDirectory(prefix="fidelis-", dir=arguments.directory) as directory,
        Cluster(Path(directory) / "cluster", arguments.machines) as cluster,
    ):
        yield BenchmarkStore(cluster)
