"""T2b: the rate of one scan alone, over the lowest of its disk, network and decode limits.

Every limit is measured in the same run. The decode limit is the rate of the same scans on one
thread, times the threads. On one machine the nodes and TLS take cores from the same pool.
"""

import dataclasses
import os
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from load_records import LoadResult
from loaded_store import LoadedStore, make_parser, open_loaded_store

from harness import run_program


def measure_disk_rate(store: LoadedStore, directory: Path) -> float:
    """Returns the bytes per second of concurrent direct reads of the nodes' files."""
    paths = sorted(directory.glob("machines/*/chunks/**/*.chunk"), key=lambda p: -p.stat().st_size)
    paths = paths[: 16 * store.cluster.machine_count]

    def read_file(path: Path) -> None:
        run_program("dd", f"if={path}", "iflag=direct", "bs=4M", stdout=subprocess.DEVNULL)

    start_time = time.monotonic()
    with ThreadPoolExecutor(store.cluster.machine_count) as executor:
        list(executor.map(read_file, paths))
    return sum(path.stat().st_size for path in paths) / (time.monotonic() - start_time)


def measure_network_rate(thread_count: int) -> float:
    """Returns the bytes per second that `thread_count` threads can decrypt, a bound on loopback."""
    options = ("-mr", "-seconds", 1, "-bytes", 16384, "-decrypt", "-evp", "aes-128-gcm")
    lines = run_program("openssl", "speed", *options).stdout.splitlines()
    rate = next(float(line.split(":")[-1]) for line in lines if line.startswith("+F:"))
    return rate * thread_count


def run_scans(store: LoadedStore, query_class: str, query_count: int, threads: int) -> LoadResult:
    """Drops the first scan, which opens the connections."""
    store.read_node_counters(drops_caches=True)
    options = (f"--classes={query_class}", f"--queries={query_count + 1}", f"--threads={threads}")
    result = store.run_load(
        *options, "--sweep", "--seconds=1e6", "--site-cache=0", f"--memory-limit={4 << 30}"
    )
    return dataclasses.replace(result, start_time=result.records[1].arrival_time)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--queries", type=int, default=5, help="scans per run")
    parser.add_argument("--repeats", type=int, default=3, help="runs per class")
    parser.set_defaults(users=1, disk_rate=0, genes=20)
    arguments = parser.parse_args()
    with open_loaded_store(arguments) as store:
        disk_rate = measure_disk_rate(store, store.cluster.directory)
        network_rate = measure_network_rate(arguments.threads)
        print("useful MB/s: scan (range), then the limits of disk, network and decoding")
        for query_class in ("region/all", "region/gt", "genome/all", "genome/gt"):
            rates, decode_rates = [], []
            for _ in range(arguments.repeats):
                serial = run_scans(store, query_class, arguments.queries, 1)
                decode_rates.append(serial.get_rate("useful_bytes") * arguments.threads)
                result = run_scans(store, query_class, arguments.queries, arguments.threads)
                rates.append(result.get_rate("useful_bytes"))
            rate = statistics.median(rates)
            limits = (disk_rate, network_rate, statistics.median(decode_rates))
            print(
                f"{query_class:11}{rate / 1e6:8.0f} ({min(rates) / 1e6:.0f} to "
                f"{max(rates) / 1e6:.0f}) "
                + "".join(f"{limit / 1e6:8.0f}" for limit in limits)
                + f"  T2b {rate / min(limits):.2f}  {result.format_throughput()}",
                flush=True,
            )


if __name__ == "__main__":
    main()
