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
from promises.client import RecordingClient
from promises.faults import FaultInjector
from promises.ingester import Ingester
from promises.inputs import Genome
from promises.operations import Change, RecordDirectory
from promises.queries import Query, draw_query
from promises.workload import run_workload

# Short delays let erasures and repairs overtake running scans.
COORDINATOR_OPTIONS = {
    "maintenance.erasure_delay_seconds": 0,
    "maintenance.grace_period_seconds": 4,
    "maintenance.secondary_grace_period_seconds": 2,
}


def write_foreign_cluster(directory: Path, machine_count: int, nodes_per_machine: int) -> None:
    """Its batches have names that the recorded cluster uses too, and other content."""
    with Cluster(directory, machine_count, nodes_per_machine) as cluster:
        client = RecordingClient(cluster, RecordDirectory(directory / "record"), "foreign")
        ingester = Ingester(client, Genome(-1), "a")
        for _ in range(3):
            ingester.ingest_batch()
        cluster.wait_for_chunks()


def read_whole_store(client: RecordingClient, layouts: list[str]) -> None:
    names = client.fetch_known_names()
    for batch_name in names.batches:
        for layout in layouts:
            # A batch with --position-fields has only GT in that layout.
            fields = ["GT"] * (layout == "position")
            options = [f"--layout={layout}"]
            client.run_read(
                Query("view", batches=[batch_name], fields=fields, tuning_options=options)
            )
    for _ in range(10):
        client.run_read(draw_query(client.generator, names, is_python=False))


def verify_final_state(injector: FaultInjector) -> None:
    """Reads every cell from both layouts, and again after a power cut that loses the victims."""
    client, cluster = injector.client, injector.cluster
    injector.wait_for_health()
    read_whole_store(client, ["sample", "position"])
    status = cluster.get_status()
    if not status["erasure"]["has_erased_cells"] or status["missing_chunk_count"]:
        raise RuntimeError(f"the settled cluster has erasure={status['erasure']}")
    victims = injector.choose_victims(rack_probability=1)
    injector.log_fault(",".join(victims), f"all machines killed, and {len(victims)} lost")
    cluster.kill_machines(cluster.get_machine_names())
    survivors = ",".join(name for name in cluster.get_machine_names() if name not in victims)
    client.run_write(Change("start"), "cluster", "up", cluster.directory, f"--only={survivors}")
    read_whole_store(client, ["auto"])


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


def list_server_crashes(cluster: Cluster) -> list[str]:
    return [
        f"crash: {path}: {line[:400]}"
        for path in sorted((cluster.directory / "logs").rglob("*.log"))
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
        node_options={"cache_size_bytes": 0} if seed % 2 else {},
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
            verify_final_state(injector)
        except RuntimeError as error:
            print(error, file=sys.stderr)
            errors.append(f"run: {error}")
    errors += list_server_crashes(cluster)
    for path in (foreign_directory, injector.image_directory):
        shutil.rmtree(path, ignore_errors=True)
    summary = {"faults": injector.counts, "node_counters": node_counters, "errors": errors}
    (record.path / "run.json").write_text(json.dumps(summary))
