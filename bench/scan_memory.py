"""Memory of scans: the peak of client and nodes at 10 times the region length, over 1 time.

The nodes restart before each scan, with caches that the shorter scan already fills.
"""

import statistics
from pathlib import Path

from ingest_memory import read_peak_memory, report_peaks
from ingest_runs import measure_process
from loaded_store import LoadedStore, make_parser, open_loaded_store
from scenarios.report import Report

from harness import get_program_path

# The cohort has one gene on each contig.
CONTIG_COUNTS = (2, 20)


def measure_peaks(store: LoadedStore, options: list[str]) -> dict[str, float]:
    store.restart_nodes({"cache_size_bytes": 2 << 20})
    cluster = store.cluster
    command = [get_program_path(), "view", "-Ou", *options]
    client_peaks = [
        measure_process(command, cluster.environment).peak_memory_bytes for _ in range(3)
    ]
    node_peaks = [
        read_peak_memory(process_id)
        for machine in cluster.get_machine_names()
        for process_id in cluster.get_process_ids(machine, "node*")
    ]
    return {"client": statistics.median(client_peaks), "node": max(node_peaks)}


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--view-options", default="", help="such as '--threads=8 -s S0000005'")
    parser.set_defaults(machines=8, batches=1, sites=440_000, genes=22, users=0, disk_rate=0)
    parser.add_argument("--output", type=Path, required=True, help="JSON file")
    arguments = parser.parse_args()
    with open_loaded_store(arguments) as store:
        peaks = []
        for contig_count in CONTIG_COUNTS:
            regions = ",".join(f"chr{index + 1}" for index in range(contig_count))
            peaks.append(measure_peaks(store, ["-r", regions, *arguments.view_options.split()]))
    report_peaks(Report(arguments, arguments.output), *peaks)


if __name__ == "__main__":
    main()
