"""T9: useful bytes per second and server at several cluster sizes, with emulated disks.

The store grows with the cluster, so every server holds the same amount in tiles of the same size.
"""

import argparse
import math
import statistics

from concurrent_ingest import open_concurrently_loaded_store
from loaded_store import LoadedStore, make_parser

MACHINES_PER_BATCH = 24
# About 10 tiles per server and layout from the default batch.
INGEST_OPTIONS = ("--samples-per-tile=16", "--extent-size=12K")
# Holds the site columns of all batches, as it does those of the one batch on 24 machines.
SITE_CACHE_BYTES = 4 << 30


def measure_direction(store: LoadedStore, query_class: str, concurrency: int) -> float:
    """Returns the useful bytes per second over the disks' bandwidth."""
    before = store.read_node_counters(drops_caches=True)
    options = [f"--classes={query_class}", f"--concurrency={concurrency}", "--warmup-seconds=5"]
    result = store.run_load(*options, "--sweep", f"--site-cache={SITE_CACHE_BYTES}")
    after = store.read_node_counters()
    sent_bytes = [after[node].bytes_sent - before[node].bytes_sent for node in after]
    ratio = result.get_rate("useful_bytes") / (store.disk_bytes_per_second * len(after))
    print(
        f"  {query_class}: useful / bandwidth = {ratio:.3f}; busiest / mean = "
        f"{max(sent_bytes) / statistics.mean(sent_bytes):.2f}; {result.format_throughput()}",
        flush=True,
    )
    return ratio


def measure_cluster(arguments: argparse.Namespace, machine_count: int) -> dict[str, float]:
    print(f"{machine_count} machines", flush=True)
    size = {"machines": machine_count, "batches": math.ceil(machine_count / MACHINES_PER_BATCH)}
    sized_arguments = argparse.Namespace(**vars(arguments) | size)
    with open_concurrently_loaded_store(sized_arguments, INGEST_OPTIONS) as store:
        # The scans of a sweep have no cells in common, so every cell then comes from a disk.
        store.restart_nodes({"cache_size_bytes": 0})
        concurrencies = {
            "region/all": arguments.genes,
            "genome/all": machine_count,
        }
        return {name: measure_direction(store, name, n) for name, n in concurrencies.items()}


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument(
        "--sizes",
        type=int,
        nargs="+",
        default=[24, 400, 1000],
        help="machine counts, the reference first; they override --machines and --batches",
    )
    parser.set_defaults(samples=256, sites=96_000, genes=6, users=1, seconds=8, disk_rate=0.125)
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
