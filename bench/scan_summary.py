"""The headline figures of one build on uncapped disks: storage cost, both scans, and p99."""

import statistics
import subprocess
import time

from loaded_store import QUERY_MIX, LoadedStore, make_parser, open_loaded_store


def time_view(store: LoadedStore, *options: str) -> float:
    """Returns the median seconds of five runs of `fidelis view`."""
    seconds = []
    for _ in range(5):
        start_time = time.monotonic()
        store.cluster.run_command("view", "-Ou", *options, stdout=subprocess.DEVNULL)
        seconds.append(time.monotonic() - start_time)
    return statistics.median(seconds)


def report(text: str, start_time: float) -> None:
    print(f"[{time.monotonic() - start_time:4.0f} s] {text}", flush=True)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--rate", type=float, default=30, help="queries a second for the p99")
    parser.set_defaults(disk_rate=0, seconds=10)
    arguments = parser.parse_args()
    start_time = time.monotonic()
    with open_loaded_store(arguments) as store:
        storage = store.cluster.get_status()["storage"]
        size_text = f"{int(storage['total_bytes']) / 1e9:.2f} GB"
        report(f"stored {size_text}, {storage['ratio_to_one_layout']:.3f} x one layout", start_time)
        for name, *options in (
            ("gene", "-r", "chr17:43000000-43200000"),
            ("genome", "-s", "S0000005"),
        ):
            report(f"view of a {name}: {time_view(store, *options):.3f} s", start_time)
        for query_class in ("region/all", "region/gt", "genome/all", "genome/gt"):
            options = ["--sweep", "--concurrency=16", "--warmup-seconds=2", "--seconds=3"]
            result = store.run_load(f"--classes={query_class}", *options, users=slice(1))
            report(f"{query_class}: {result.format_throughput()}", start_time)
        options = [f"--classes={QUERY_MIX}", f"--rate={arguments.rate}", "--warmup-seconds=5"]
        result = store.run_load(*options)
        report(
            f"mixed trace: {result.format_throughput()}\n{result.format_latencies()}", start_time
        )


if __name__ == "__main__":
    main()
