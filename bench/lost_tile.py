"""Lookups in a tile that has lost both layouts: their bytes, and the time until its rebuild."""

import argparse
import json
import signal
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

from harness import Cluster, Cohort

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


def run_view(cluster: Cluster, *options: object) -> tuple[list[str], dict[str, Any]]:
    stats_path = cluster.directory / "stats.json"
    records = cluster.view_records(*options, "--stats", stats_path)
    return records, json.loads(stats_path.read_text())


def find_tile_machines(cluster: Cluster) -> set[str]:
    """Returns the machines of both chunks of the largest tile."""
    paths = list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))
    secondaries = (path for path in paths if "-secondary-" in path.name)
    slot = max(secondaries, key=lambda path: path.stat().st_size).name.split("secondary-")[0]
    return {path.parents[2].name for path in paths if path.name.startswith(slot)}


def measure_lookups(cluster: Cluster, arguments: argparse.Namespace) -> None:
    machines = find_tile_machines(cluster)
    row = cluster.view_records("-G", "--no-info", "-r", "chr17")[1]
    lookup = ("-r", ":".join(row.split("\t")[:2]))
    expected, stats = run_view(cluster, *lookup)
    print(f"healthy: {stats['bytes_read']['total'] / 1e3:.0f} kB a lookup")

    cluster.signal_machines(machines, SIGNALS[arguments.fault])
    start = time.monotonic()
    received_sizes = []
    while (seconds := time.monotonic() - start) < arguments.seconds:
        records, stats = run_view(cluster, *lookup)
        if records != expected:
            raise SystemExit(f"wrong answer {seconds:.1f} s after the fault")
        if stats["parity_read_count"] == 0:
            break
        received_sizes.append(stats["bytes_read"]["total"])
    if not received_sizes:
        raise SystemExit(f"no lookup needed parity after the fault of {sorted(machines)}")
    outcome = "rebuilt after" if seconds < arguments.seconds else "not rebuilt within"
    median_size = statistics.median(received_sizes)
    print(
        f"{arguments.fault}: {median_size / 1e3:.0f} kB a lookup from parity, "
        f"in {len(received_sizes)} lookups; {outcome} {seconds:.1f} s"
    )
    cluster.kill_machines(machines)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--machines", type=int, default=24, help="machines of the cluster")
    parser.add_argument("--samples", type=int, default=4096, help="samples of the batch")
    parser.add_argument("--sites", type=int, default=30_000, help="sites, all in one site group")
    parser.add_argument("--fault", choices=SIGNALS, default="pause", help="of the two machines")
    parser.add_argument("--seconds", type=float, default=30, help="limit of the lookups")
    parser.add_argument("--programs", type=Path, help="directory of another version's programs")
    arguments = parser.parse_args()
    cohort = Cohort(arguments.samples, arguments.sites)
    with (
        tempfile.TemporaryDirectory(prefix="fidelis-") as name,
        Cluster(
            Path(name) / "cluster", arguments.machines, program_directory=arguments.programs
        ) as cluster,
    ):
        batch_path = cohort.write_batch(Path(name))
        cluster.ingest_batch("first", batch_path, wait=True)
        measure_lookups(cluster, arguments)


if __name__ == "__main__":
    main()
