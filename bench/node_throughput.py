"""The nodes' core-seconds per GB that they serve, and one node's highest rate.

The nodes' caches hold a tenth of their data. With --release, each version has its own cluster, and
their region scans alternate; version 0.1.0 lacks the program that loads a single node.
"""

import argparse
import collections
import contextlib
import os
from collections.abc import Callable
from pathlib import Path
from unittest import mock

from ingest_runs import measure_node_seconds
from loaded_store import LoadedStore, make_parser, open_loaded_store, subtract_counters
from scenarios.report import Figures, Report

from harness import get_program_path, run_program
from harness.deployment import read_server_config


def measure_node_cost(store: LoadedStore, run_load: Callable[[], Figures]) -> Figures:
    """Counts the CPU time of all nodes, of which the idle ones take little."""
    counters = store.read_node_counters(drops_caches=True)
    cpu_seconds = -measure_node_seconds(store.cluster)
    figures = run_load()
    cpu_seconds += measure_node_seconds(store.cluster)
    traffic = subtract_counters(counters, store.read_node_counters())
    sent_bytes = sum(node.bytes_sent for node in traffic)
    return figures | {
        "core_seconds_per_gigabyte": cpu_seconds / sent_bytes * 1e9,
        "disk_fraction": sum(node.disk_bytes_read for node in traffic) / sent_bytes,
    }


def measure_region_scans(store: LoadedStore, scan_count: int) -> Figures:
    def run_scans() -> Figures:
        result = store.run_load("--classes=region/all", f"--concurrency={scan_count}", "--sweep")
        return {"gigabytes_per_second": result.get_rate("read_bytes") / 1e9}

    return measure_node_cost(store, run_scans)


def measure_single_node(store: LoadedStore, connection_count: int) -> Figures:
    machine = store.cluster.get_machine_names()[0]
    config = read_server_config(store.cluster, machine, "node-0")
    directory = store.cluster.directory / "config" / machine
    command = [get_program_path("fidelis-node-load"), f"--seconds={store.seconds}"]
    command += [
        f"--{key.replace('_', '-')}={directory / path}" for key, path in config["tls"].items()
    ]
    command += [f"--address={config['listen_address']}", f"--connections={connection_count}"]
    return measure_node_cost(
        store, lambda: {"gigabytes_per_second": float(run_program(*command).stdout) / 1e9}
    )


def use_release(arguments: argparse.Namespace) -> contextlib.AbstractContextManager[object]:
    return mock.patch.dict(os.environ, FIDELIS_BIN_DIRECTORY=str(arguments.release))


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--concurrency", type=int, default=8, help="scans, then connections")
    parser.add_argument("--release", type=Path, help="the directory of programs to compare with")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs")
    parser.add_argument("--output", type=Path, default=Path(os.devnull), help="JSON file")
    parser.set_defaults(
        machines=7, batches=1, samples=2048, sites=200_000, users=4, seconds=10, disk_rate=0
    )
    arguments = parser.parse_args()
    if arguments.release and arguments.store:
        parser.error("--store keeps only one cluster, so it excludes --release")
    report = Report(arguments, arguments.output)
    runs: dict[str, list[Figures]] = collections.defaultdict(list)
    with contextlib.ExitStack() as stack:
        store = stack.enter_context(open_loaded_store(arguments))
        if arguments.release:
            with use_release(arguments):
                release = stack.enter_context(open_loaded_store(arguments))
        for _ in range(arguments.repeats):
            runs["one-node"].append(measure_single_node(store, arguments.concurrency))
            runs["region-scans"].append(measure_region_scans(store, arguments.concurrency))
            if arguments.release:
                with use_release(arguments):
                    figures = measure_region_scans(release, arguments.concurrency)
                runs["region-scans/release"].append(figures)
    for name, values in runs.items():
        report.add_figures(name, {key: [round(run[key], 3) for run in values] for key in values[0]})


if __name__ == "__main__":
    main()
