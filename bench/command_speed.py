"""Times an ingest, a gene, a genome and a lookup through the CLI, to compare two versions.

$FIDELIS_BIN_DIRECTORY selects the programs. Equal digests show that both gave the same records.
"""

import hashlib
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from harness import Cluster, Cohort

BATCH_COUNT = 4
REPEAT_COUNT = 15
QUERIES = {
    "gene": ("-r", "chr17:43000000-43200000"),
    "genome": ("-s", "S0000005"),
    "lookup": ("-r", "chr17:43100000-43100200"),
}


def time_command(cluster: Cluster, *arguments: object) -> float:
    start_time = time.perf_counter()
    with cluster.start_command(
        *arguments, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
    ) as process:
        stderr = process.communicate()[1]
    if process.returncode != 0:
        raise RuntimeError(f"{arguments=} failed: {stderr!r}")
    return time.perf_counter() - start_time


def measure_store(cluster: Cluster, paths: list[Path]) -> dict[str, object]:
    seconds = sum(time_command(cluster, "ingest", "--batch", path.stem, path) for path in paths)
    results: dict[str, object] = {"ingest_seconds": round(seconds, 2)}
    results["wait_seconds"] = round(time_command(cluster, "wait"), 2)
    for name, selection in QUERIES.items():
        times = [time_command(cluster, "view", "-Ou", *selection) for _ in range(REPEAT_COUNT)]
        results[f"{name}_milliseconds"] = round(1000 * statistics.median(times), 1)
        records = cluster.run_command("view", "-H", *selection, text=False).stdout
        results[f"{name}_digest"] = hashlib.sha256(records).hexdigest()[:12]
    return results


def main() -> None:
    cohort = Cohort(samples_per_batch=512, site_count=400_000, seed=7)
    with tempfile.TemporaryDirectory() as name:
        paths = [cohort.write_batch(Path(name), index, index=False) for index in range(BATCH_COUNT)]
        with Cluster(Path(name) / "cluster", machine_count=24) as cluster:
            print(json.dumps(measure_store(cluster, paths)))


if __name__ == "__main__":
    main()
