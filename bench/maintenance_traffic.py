"""Ingest writes and Repair: their traffic, with the transfer limits off and on."""

import json
import time
from collections.abc import Iterable, Mapping
from pathlib import Path

from concurrent_ingest import add_ingest_option, open_concurrently_loaded_store
from loaded_store import LoadedStore, make_parser

from harness import Cluster, get_program_path, run_program

LOST_MACHINE_COUNT = 3
MAINTENANCE_CLASS = 2
WAIT_TIMEOUT = 7200
SCAN_OPTIONS = ("--classes=region/all", "--zipf=0")
# The coordinators' options, and those of `ingest`.
SETTINGS: Mapping[str, tuple[dict[str, object], list[str]]] = {
    "off": (
        {"maintenance.max_transfers": 0, "maintenance.max_transfers_per_node": 0},
        ["--write-window=64"],
    ),
    "on": ({"maintenance.max_transfers": 40, "maintenance.max_transfers_per_node": 2}, []),
}


def list_chunk_files(cluster: Cluster) -> dict[Path, tuple[int, int]]:
    """Returns the size and modification time of each chunk file."""
    paths = cluster.directory.glob("machines/*/chunks/*/*.chunk")
    return {path: (status.st_size, status.st_mtime_ns) for path in paths if (status := path.stat())}


def count_peak_written_machines(paths: Iterable[Path]) -> int:
    """A file is being written from its creation until its rename, which follows its fsync."""
    names = "\0".join(map(str, paths))
    output = run_program("xargs", "-0", "stat", "--format=%.6W %.6Z %n", input=names).stdout
    events = []
    for line in output.splitlines():
        start, end, name = line.split(" ", 2)
        machine = Path(name).parents[2]
        events += [(float(start), 1, machine), (float(end), -1, machine)]
    open_counts: dict[Path, int] = {}
    peak_count = 0
    for _, change, machine in sorted(events, key=lambda event: (event[0], -event[1])):
        open_counts[machine] = open_counts.get(machine, 0) + change
        peak_count = max(peak_count, sum(count > 0 for count in open_counts.values()))
    return peak_count


def sum_node_counter(cluster: Cluster, name: str, traffic_classes: slice) -> int:
    command = [get_program_path("fidelis-node-stats"), f"--config={cluster.config_path}"]
    nodes = map(json.loads, run_program(*command).stdout.splitlines())
    return sum(
        int(row[name]) for node in nodes for row in node["stats"]["traffic"][traffic_classes]
    )


def measure_ingest(store: LoadedStore, ingest_options: list[str]) -> None:
    cluster = store.cluster
    path = store.write_batch(store.batch_count)
    old_files = list_chunk_files(cluster)
    written_bytes = -sum_node_counter(cluster, "disk_bytes_written", slice(None))
    start = time.monotonic()
    cluster.run_command("ingest", "--batch=new", *ingest_options, path, timeout=None)
    cluster.wait_for_chunks(WAIT_TIMEOUT)
    seconds = time.monotonic() - start
    written_bytes += sum_node_counter(cluster, "disk_bytes_written", slice(None))
    files = list_chunk_files(cluster)
    new_paths = files.keys() - old_files.keys()
    stored_bytes = sum(files[name][0] for name in new_paths)
    rewritten_bytes = sum(old[0] for name, old in old_files.items() if files.get(name) != old)
    print(
        f"  ingest and transposition: {len(new_paths)} chunks, {stored_bytes / 1e6:.0f} MB in "
        f"{seconds:.1f} s; older bytes rewritten = {rewritten_bytes}; "
        f"written / stored = {written_bytes / stored_bytes:.3f}; "
        f"machines being written at one instant = {count_peak_written_machines(new_paths)}"
    )
    path.unlink()
    cluster.run_command("withdraw", "--yes", "--batch=new")


def lose_machines(cluster: Cluster) -> int:
    """Pauses maintenance and wipes the fullest machines without a voter; returns the bytes lost."""
    cluster.run_command("admin", "pause-maintenance")
    status = cluster.get_status()
    machines = sorted(
        (machine["nodes"][0]["stored_bytes"], machine["name"])
        for machine in status["machines"]
        if machine["name"] not in status["voter_machines"]
    )
    cluster.wipe_machines(name for _, name in machines[-LOST_MACHINE_COUNT:])
    return int(cluster.get_status()["missing_bytes"])


def measure_idle_repair(store: LoadedStore) -> None:
    cluster = store.cluster
    lost_bytes = lose_machines(cluster)
    traffic_classes = slice(MAINTENANCE_CLASS, None)
    read_bytes = -sum_node_counter(cluster, "bytes_sent", traffic_classes)
    start = time.monotonic()
    cluster.run_command("admin", "resume-maintenance")
    repair_process = cluster.start_command("wait")
    # `wait` also covers rebalancing, which is not repair.
    while (status := cluster.get_status())["missing_chunk_count"]:
        time.sleep(0.1)
    seconds = time.monotonic() - start
    read_bytes += sum_node_counter(cluster, "bytes_sent", traffic_classes)
    repair_process.wait()
    repair = status["repair"]
    data = repair["repaired_data"]
    print(
        f"  idle repair: {lost_bytes / 1e6:.0f} MB in {seconds:.1f} s = "
        f"{lost_bytes / seconds / store.disk_bytes_per_second:.1f} x one disk; "
        f"sources per data chunk = {data['source_count'] / data['chunk_count']:.2f}; "
        f"source machines at one instant = {repair['peak_source_machine_count']}; "
        f"read / lost = {read_bytes / lost_bytes:.2f}"
    )


def measure_repair_under_scans(store: LoadedStore) -> None:
    cluster = store.cluster
    options = (*SCAN_OPTIONS, f"--concurrency={len(store.user_config_paths)}")
    lost_bytes = lose_machines(cluster)
    store.read_node_counters(drops_caches=True)
    paused_rate = store.run_load(*options).get_rate("useful_bytes")
    store.read_node_counters(drops_caches=True)
    cluster.run_command("admin", "resume-maintenance")
    repair_process = cluster.start_command("wait")
    repairing_rate = store.run_load(*options).get_rate("useful_bytes")
    remaining_bytes = cluster.get_status()["missing_bytes"]
    repair_process.wait()
    print(
        f"  scans: {paused_rate / 1e6:.0f} MB/s without repair, {repairing_rate / 1e6:.0f} MB/s "
        f"with it; throughput kept = {repairing_rate / paused_rate:.2f}; "
        f"{1 - remaining_bytes / lost_bytes:.0%} of the repair was done by the end of the run"
    )


def restore_cluster(store: LoadedStore) -> None:
    """Refills the wiped machines at full speed, then starts a leader with empty totals."""
    store.restart_nodes({"disk_bytes_per_second": 0})
    store.restart_nodes()


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--limits", nargs="+", choices=SETTINGS, default=list(SETTINGS))
    add_ingest_option(parser)
    arguments = parser.parse_args()
    if arguments.disk_rate <= 0:
        parser.error("--disk-rate must be positive: the figures are relative to it")
    with open_concurrently_loaded_store(arguments, arguments.ingest_option) as store:
        for name in arguments.limits:
            print(f"transfer limits {name}", flush=True)
            store.cluster.coordinator_options, ingest_options = SETTINGS[name]
            restore_cluster(store)
            measure_ingest(store, ingest_options + arguments.ingest_option)
            restore_cluster(store)
            measure_idle_repair(store)
            restore_cluster(store)
            measure_repair_under_scans(store)


if __name__ == "__main__":
    main()
