"""A batch that is split into parts, and ingests of it that stop at a failpoint."""

import os
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Self

from harness.cluster import Cluster

# Several tiles and stripes for each small part.
GEOMETRY_OPTIONS = ("--threads=2", "--samples-per-tile=4", "--extent-size=1")


def split_vcf(path: Path, part_count: int) -> list[Path]:
    """Writes files with the header of `path` and consecutive ranges of its records."""
    lines = path.read_text().splitlines(keepends=True)
    header = [line for line in lines if line.startswith("#")]
    records = lines[len(header) :]
    paths = [path.with_suffix(f".{index}.vcf") for index in range(part_count)]
    for index, part_path in enumerate(paths):
        start, end = (len(records) * bound // part_count for bound in (index, index + 1))
        part_path.write_text("".join(header + records[start:end]))
    return paths


def count_chunk_files(cluster: Cluster) -> int:
    return len(list(cluster.directory.glob("machines/*/chunks/*/*.chunk")))


def resume_process(process: subprocess.Popen[str]) -> tuple[int, str]:
    """Returns the exit code and stderr."""
    process.send_signal(signal.SIGCONT)
    errors = process.communicate(timeout=180)[1]
    return process.returncode, errors


class PartedBatch:
    """As a context manager, it kills the processes that it has started."""

    def __init__(self, cluster: Cluster, name: str = "parted") -> None:
        self.cluster = cluster
        self.name = name
        # By part index.
        self.paths: list[Path] = []
        self.processes: list[subprocess.Popen[str]] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            with process:
                process.kill()

    def get_part_arguments(self, part_number: int) -> list[object]:
        part = f"--part={part_number}/{len(self.paths)}"
        return [part, *GEOMETRY_OPTIONS, self.paths[part_number - 1]]

    def run_ingest(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return self.cluster.run_command("ingest", "--batch", self.name, *arguments, **options)

    def ingest_part(self, part_number: int, *arguments: object) -> str:
        """Returns stderr."""
        return self.run_ingest(*self.get_part_arguments(part_number), *arguments).stderr

    def get_refusal(self, *arguments: object) -> str:
        result = self.run_ingest(*arguments, check=False)
        assert result.returncode == 1, result.stderr
        return result.stderr

    def start_ingest(self, *arguments: object, failpoint: str = "") -> subprocess.Popen[str]:
        """With a `failpoint`, it returns once the process has paused there."""
        directory = Path(tempfile.mkdtemp(dir=self.cluster.directory))
        if failpoint:
            (directory / failpoint).write_text("pause")
        process = self.cluster.start_command(
            *("ingest", "--batch", self.name, *arguments),
            env={**self.cluster.environment, "FIDELIS_FAILPOINT_DIRECTORY": str(directory)},
            stderr=subprocess.PIPE,
            text=True,
        )
        self.processes.append(process)
        if failpoint:
            assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1]), process.communicate()
        return process

    def start_part(
        self, part_number: int, *arguments: object, failpoint: str = ""
    ) -> subprocess.Popen[str]:
        part_arguments = self.get_part_arguments(part_number)
        return self.start_ingest(*part_arguments, *arguments, failpoint=failpoint)
