"""Speed of `backup create`, `verify` and `restore`, over that of the backup's disk."""

import mmap
import os
import shutil
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ingest_runs import BenchmarkStore, compute_input_digest, make_parser, open_store
from scenarios.report import Report

from harness import Cohort

BLOCK_BYTES = 4 << 20
STREAM_COUNT = 8


def measure_disk(directory: Path, size_bytes: int) -> dict[str, float]:
    """Returns the bytes per second of sequential direct I/O in several streams."""
    block_count = max(1, size_bytes // BLOCK_BYTES // STREAM_COUNT)
    paths = [directory / f"stream-{index}" for index in range(STREAM_COUNT)]
    content = os.urandom(BLOCK_BYTES)

    def measure_streams(flags: int, transfer: Callable[[int, list[mmap.mmap]], int]) -> float:
        def run_stream(path: Path) -> None:
            descriptor = os.open(path, flags | os.O_DIRECT)
            with mmap.mmap(-1, BLOCK_BYTES) as block:
                block.write(content)
                for _ in range(block_count):
                    transfer(descriptor, [block])
            os.fsync(descriptor)
            os.close(descriptor)

        start = time.monotonic()
        with ThreadPoolExecutor(STREAM_COUNT) as pool:
            list(pool.map(run_stream, paths))
        return STREAM_COUNT * block_count * BLOCK_BYTES / (time.monotonic() - start)

    rates = {
        "write": measure_streams(os.O_WRONLY | os.O_CREAT, os.writev),
        "read": measure_streams(os.O_RDONLY, os.readv),
    }
    for path in paths:
        path.unlink()
    return rates


def measure_command(
    store: BenchmarkStore, arguments: list[object], size_bytes: int, disk_rate: float
) -> dict[str, float]:
    usage = store.measure_command("backup", *arguments)
    return {
        "size_bytes": size_bytes,
        "bytes_per_second": size_bytes / usage.seconds,
        "disk_bytes_per_second": disk_rate,
        "ratio_to_disk": size_bytes / usage.seconds / disk_rate,
        "client_cpu_seconds": usage.cpu_seconds,
        "peak_memory_bytes": usage.peak_memory_bytes,
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--samples", type=int, default=2000, help="samples of the batch")
    parser.add_argument("--target", type=Path, required=True, help="a directory on the disk")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each command")
    parser.add_argument("--output", type=Path, required=True, help="JSON file")
    arguments = parser.parse_args()
    report = Report(arguments, arguments.output)
    cohort = Cohort(
        arguments.samples, int(arguments.cells / arguments.samples), seed=arguments.seed
    )
    with (
        open_store(arguments) as source,
        tempfile.TemporaryDirectory(dir=arguments.target) as target,
    ):
        path = cohort.write_batch(source.directory, index=False)
        digest = compute_input_digest(path)
        # Transposition would compete for the CPUs, which on a real cluster are other machines'.
        source.cluster.run_command("admin", "pause-maintenance")
        source.cluster.run_command("ingest", "--batch=a", path, timeout=None)
        path.unlink()
        size_bytes = source.cluster.get_status()["storage"]["one_layout_bytes"]
        backup = Path(target) / "backup"

        for index in range(arguments.repeats):
            disk_rates = measure_disk(Path(target), size_bytes)
            # Both of these commands leave no file in the page cache.
            for name, direction in (("create", "write"), ("verify", "read")):
                figures = measure_command(source, [name, backup], size_bytes, disk_rates[direction])
                report.add_figures(f"{name}-{index}", figures)
            with open_store(arguments) as restored:
                restored.cluster.run_command("admin", "pause-maintenance")
                command = ["restore", backup, "--yes"]
                figures = measure_command(restored, command, size_bytes, disk_rates["read"])
                report.add_figures(f"restore-{index}", figures)
                restored.check_view(digest)
            shutil.rmtree(backup)


if __name__ == "__main__":
    main()
