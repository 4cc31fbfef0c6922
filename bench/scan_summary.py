"""The headline figures of one build on uncapped disks: storage cost, both scans, and p99."""

import statistics
import subprocess
import time

from load_records import get_percentile
from loaded_store import QUERY_MIX, LoadedStore, make_parser, open_loaded_store


def time_view(store: LoadedStore, *options: str) -> float:
    """Returns the median seconds of five runs of `fidelis view`."""
    seconds = []
    for _ in range(5):
        start_time = time.monotonic()
        store.cluster.run_command("view", "-Ou", *options, stdout=subprocess.DEVNULL)
        seconds.append(time.monotonic() - start_time)
    return statistics.median(seconds)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--rate", type=float, default=30, help="queries a second for the p99")
    parser.set_defaults(disk_rate=0, seconds=10)
    arguments = parser.parse_args()
    with open_loaded_store(arguments) as store:
        storage = store.cluster.get_status()["storage"]
        print(
            f"stored {int(storage['total_bytes']) / 1e9:.2f} GB, "
            f"{storage['ratio_to_one_layout']:.3f} x one layout"
        )
        print(f"view of a gene: {time_view(store, '-r', 'chr17:43000000-43200000'):.3f} s")
        print(f"view of a genome: {time_view(store, '-s', 'S0000005'):.3f} s")
        for query_class in ("region/all", "region/gt", "genome/all", "genome/gt"):
            options = ["--sweep", "--concurrency=16", "--warmup-seconds=2", "--seconds=3"]
            result = store.run_load(f"--classes={query_class}", *options, users=slice(1))
            print(f"{query_class}: {result.format_throughput()}")
        options = [f"--classes={QUERY_MIX}", f"--rate={arguments.rate}", "--warmup-seconds=5"]
        latencies = store.run_load(*options).get_latencies()
        for name in ("region/all", "genome/all", "variant/all", "all"):
            print(f"p99 of {name}: {get_percentile(latencies[name], 99) * 1e3:.0f} ms")


if __name__ == "__main__":
    main()
