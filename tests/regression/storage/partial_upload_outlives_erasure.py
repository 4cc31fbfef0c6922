"""WDR4: an erasure is reported complete only when no machine holds a cell.

An ingest is killed during its uploads and repeated, and then the batch is withdrawn. The first
attempt's unfinished uploads stay on the disks for over a minute, and no inventory lists them.
The control lets the first ingest finish.
"""

import contextlib
import subprocess

from common import IS_CONTROL, TriggerNotReached, create_work_directory, generate_batch, run_main

from harness import Cluster

OPTIONS = ("--threads", 3, "--samples-per-tile", 256, "--extent-size", "1M")


def list_partial_files(cluster: Cluster) -> dict[str, int]:
    sizes = {}
    for path in cluster.directory.glob("machines/*/chunks/*/*.partial"):
        with contextlib.suppress(FileNotFoundError):
            sizes[path.name] = path.stat().st_size
    return {name: size_bytes for name, size_bytes in sizes.items() if size_bytes >= 1 << 20}


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        Cluster(
            directory / "cluster", 7, node_options={"disk_bytes_per_second": 20 << 20}
        ) as cluster,
    ):
        path = generate_batch(directory / "batch.bcf", 256, 40000)
        process = cluster.start_command(
            "ingest", "--batch", "batch", *OPTIONS, path, stderr=subprocess.DEVNULL
        )
        while process.poll() is None and not list_partial_files(cluster):
            pass
        if not IS_CONTROL:
            process.kill()
        if process.wait() == 0 and not IS_CONTROL:
            raise TriggerNotReached("the ingest ended before the signal")
        cluster.ingest_batch("batch", *OPTIONS, path)
        cluster.run_command("withdraw", "--yes", "--batch", "batch")
        cluster.run_command("wait", "--timeout", 100, check=False)
        is_complete = cluster.get_status()["erasure"]["is_complete"]
        sizes = list_partial_files(cluster)
    return bool(
        is_complete and sizes
    ), f"erasure.is_complete={is_complete}; unfinished uploads of the batch: {sizes}"


run_main(main)
