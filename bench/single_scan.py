"""One scan: its rate alone, over the lowest of the disks, the link and concurrent scans.

Every limit is measured in the same run.
"""

import argparse
import os
import statistics
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from load_records import QueryRecord
from loaded_store import LoadedStore, make_parser, open_loaded_store

from harness import run_program

CONCURRENCY = 6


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


def run_scans(
    store: LoadedStore, query_class: str, query_count: int, threads: int, concurrency: int = 1
) -> Sequence[QueryRecord]:
    """Drops the first round of scans, which opens the connections."""
    store.read_node_counters(drops_caches=True)
    options = [f"--classes={query_class}", f"--queries={query_count + concurrency}", "--sweep"]
    options += [f"--threads={threads}", f"--concurrency={concurrency}"]
    return store.run_load(*options, "--seconds=1e6", "--site-cache=0").records[concurrency:]


def get_median_rate(records: Sequence[QueryRecord]) -> float:
    return statistics.median(record.useful_bytes / record.seconds for record in records)


def measure_class(
    store: LoadedStore, query_class: str, arguments: argparse.Namespace, io_limit: float
) -> str:
    threads = arguments.threads
    records = run_scans(store, query_class, arguments.queries, threads)
    concurrent_rate = CONCURRENCY * get_median_rate(
        run_scans(store, query_class, 2 * CONCURRENCY, threads, CONCURRENCY)
    )
    rate = get_median_rate(records)
    rates = [record.useful_bytes / record.seconds / 1e6 for record in records]
    return (
        f"{query_class:18}{statistics.median(record.seconds for record in records) * 1e3:7.1f}"
        f"{rate / 1e6:7.0f}{min(rates):7.0f}{max(rates):7.0f}"
        f"{concurrent_rate / 1e6:9.0f}{rate / min(io_limit, concurrent_rate):7.2f}"
    )


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--queries", type=int, default=7, help="timed scans per class")
    parser.add_argument(
        "--classes", nargs="+", default=["region/all", "region/gt", "genome/all", "genome/gt"]
    )
    parser.set_defaults(users=1, disk_rate=0, genes=20)
    arguments = parser.parse_args()
    with open_loaded_store(arguments) as store:
        disk_rate = measure_disk_rate(store, store.cluster.directory)
        network_rate = measure_network_rate(arguments.threads)
        print(f"limits in MB/s: disk {disk_rate / 1e6:.0f}, network {network_rate / 1e6:.0f}")
        print(f"{'':23}ms   MB/s    min    max  {CONCURRENCY} scans  ratio")
        io_limit = min(disk_rate, network_rate)
        for query_class in arguments.classes:
            print(measure_class(store, query_class, arguments, io_limit), flush=True)


if __name__ == "__main__":
    main()
