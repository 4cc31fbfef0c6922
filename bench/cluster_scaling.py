"""Scale: useful bytes per second and server at several cluster sizes, with emulated disks.

The store grows with the cluster, so every server holds the same amount in tiles of the same size.
"""

import argparse
import math

from concurrent_ingest import open_concurrently_loaded_store
from loaded_store import LoadedStore, make_parser
from scan_throughput import Workload, add_throughput_options, measure_throughput

MACHINES_PER_BATCH = 24
# About 10 tiles per server and layout from the default batch. Such short extents cost a genome
# scan about 1.4 times its bytes at every cluster size.
INGEST_OPTIONS = ("--samples-per-tile=16", "--extent-size=12K")


def measure_class(store: LoadedStore, query_class: str, arguments: argparse.Namespace) -> float:
    is_region = query_class.startswith("region")
    disk_rate = arguments.disk_rate if is_region else arguments.genome_disk_rate
    store.disk_bytes_per_second = int(disk_rate * 2**20)
    # The few regions are scanned repeatedly, so sharing would leave the disks idle.
    store.restart_nodes({"share_reads": not is_region})
    # A region spans the cluster, but one process keeps only about 700 of its tiles in flight. A
    # genome has the same few tiles at every size, and one process reads their indexes only once.
    workload = (
        Workload(query_class, arguments.users, arguments.users)
        if is_region
        else Workload(query_class, store.cluster.machine_count, 1)
    )
    return measure_throughput(store, workload, arguments)


def measure_cluster(arguments: argparse.Namespace, machine_count: int) -> dict[str, float]:
    print(f"{machine_count} machines", flush=True)
    sized_arguments = argparse.Namespace(**vars(arguments))
    sized_arguments.machines = machine_count
    sized_arguments.batches = math.ceil(machine_count / MACHINES_PER_BATCH)
    sized_arguments.store = arguments.store and arguments.store / str(machine_count)
    with open_concurrently_loaded_store(sized_arguments, INGEST_OPTIONS) as store:
        return {name: measure_class(store, name, arguments) for name in arguments.classes}


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument(
        "--sizes",
        type=int,
        nargs="+",
        default=[24, 400, 1000],
        help="machine counts, the reference first; they override --machines and --batches",
    )
    parser.add_argument(
        "--genome-disk-rate",
        type=float,
        default=0.0625,
        help="--disk-rate for genome scans, whose bytes cost the clients more CPU time",
    )
    add_throughput_options(parser)
    parser.set_defaults(samples=256, sites=96_000, genes=3, users=6, seconds=20, disk_rate=0.25)
    arguments = parser.parse_args()
    results = {size: measure_cluster(arguments, size) for size in arguments.sizes}
    reference_size, *other_sizes = arguments.sizes
    for size in other_sizes:
        for name, ratio in results[size].items():
            print(
                f"{name}: per server at {size} / at {reference_size} = "
                f"{ratio / results[reference_size][name]:.2f}"
            )


if __name__ == "__main__":
    main()
