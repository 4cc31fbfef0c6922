"""Records one run."""

import json
import re
import shutil
import sys
import time
from collections import Counter
from pathlib import Path

from harness import Cluster
from harness.deployment import fetch_metrics
from promises.backups import check_restores
from promises.client import RecordingClient
from promises.faults import FaultInjector
from promises.final_faults import run_final_faults
from promises.ingester import Ingester
from promises.inputs import Genome
from promises.operations import RecordDirectory
from promises.workload import run_workload

# Short delays let erasures and repairs overtake running scans.
COORDINATOR_OPTIONS = {
    "maintenance.erasure_delay_seconds": 0,
    "maintenance.grace_period_seconds": 4,
    "maintenance.secondary_grace_period_seconds": 2,
}


def choose_node_options(node_count: int) -> dict[str, int]:
    """With the default threads, a large cluster would exceed the host's thread IDs."""
    return {"io_thread_count": 1} if node_count >= 200 else {}


def write_foreign_cluster(directory: Path, machine_count: int, nodes_per_machine: int) -> None:
    """Its batches have names that the recorded cluster uses too, and other content."""
    node_options = choose_node_options(machine_count * nodes_per_machine)
    with Cluster(directory, machine_count, nodes_per_machine, node_options) as cluster:
        client = RecordingClient(cluster, RecordDirectory(directory / "record"), "foreign")
        ingester = Ingester(client, Genome(-1), "a")
        for _ in range(3):
            ingester.ingest_batch()
        cluster.wait_for_chunks()


def sum_node_counters(cluster: Cluster) -> Counter[str]:
    """Shows which paths the reads took. A node's counters begin at its latest start."""
    counters: Counter[str] = Counter()
    for machine in cluster.get_machine_names():
        for index in range(cluster.nodes_per_machine):
            for name, value in fetch_metrics(cluster, machine, f"node-{index}").items():
                if match := re.match(
                    "fidelis_node_(relayed_calls|reconstructed_pages|tasks)_total", name
                ):
                    counters[match[1]] += int(value)
    return counters


def list_server_crashes(cluster_directory: Path) -> list[str]:
    return [
        f"crash: {path}: {line[:400]}"
        for path in sorted((cluster_directory / "logs").rglob("*.log"))
        for line in path.read_text(errors="replace").splitlines()
        if any(text in line for text in ("invariant violated", "terminate called", "Sanitizer: "))
    ]


def record_run(
    record: RecordDirectory,
    seed: int,
    seconds: float,
    machine_count: int,
    nodes_per_machine: int,
    rack_count: int | None,
) -> None:
    """Writes the fault counts, and what the harness itself has noticed, to run.json."""
    foreign_directory = record.path / "foreign"
    write_foreign_cluster(foreign_directory, machine_count, nodes_per_machine)
    cluster = Cluster(
        record.path / "cluster",
        machine_count,
        nodes_per_machine,
        # Without a cache, scans read the damaged files.
        node_options=choose_node_options(machine_count * nodes_per_machine)
        | ({"cache_size_bytes": 0} if seed % 2 else {}),
        coordinator_options=COORDINATOR_OPTIONS,
        rack_count=rack_count,
    )
    errors: list[str] = []
    node_counters: Counter[str] = Counter()
    with cluster:
        injector = FaultInjector(
            RecordingClient(cluster, record, f"faults {seed}"), foreign_directory
        )
        try:
            with run_workload(cluster, record, seed):
                end = time.monotonic() + seconds
                while time.monotonic() < end:
                    injector.run_round()
            node_counters = sum_node_counters(cluster)
            if machine_count * nodes_per_machine >= 64 and not node_counters["relayed_calls"]:
                errors.append("run: no call was relayed")
            run_final_faults(injector, Ingester(injector.client, Genome(seed), "d"))
        except RuntimeError as error:
            print(error, file=sys.stderr)
            errors.append(f"run: {error}")
    errors += list_server_crashes(cluster.directory)
    try:
        for directory in check_restores(record, seed):
            errors += list_server_crashes(directory)
    except RuntimeError as error:
        errors.append(f"restore: {error}")
    for path in (foreign_directory, injector.image_directory):
        shutil.rmtree(path, ignore_errors=True)
    summary = {"faults": injector.counts, "node_counters": node_counters, "errors": errors}
    (record.path / "run.json").write_text(json.dumps(summary))
