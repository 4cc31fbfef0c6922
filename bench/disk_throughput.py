"""T2: useful bytes per second of concurrent cold scans, over the disks' bandwidth.

The nodes get the settings that docs/node.md gives for the emulated disk.
"""

import argparse

from loaded_store import LoadedStore, make_parser, open_loaded_store

MAX_REQUEST_BYTES = 16 << 20


def get_seek_options(bytes_per_second: int, requests_per_second: int) -> dict[str, int]:
    return {
        "disk_requests_per_second": requests_per_second,
        "disk_queue_depth": 2,
        "disk_request_size_bytes": MAX_REQUEST_BYTES,
        "disk_request_cost_bytes": bytes_per_second // requests_per_second,
    }


def measure_direction(store: LoadedStore, query_class: str, arguments: argparse.Namespace) -> None:
    before = store.read_node_counters(drops_caches=True)
    result = store.run_load(
        f"--classes={query_class}",
        f"--concurrency={arguments.concurrency}",
        f"--warmup-seconds={arguments.warmup_seconds}",
        f"--memory-limit={arguments.memory_limit << 20}",
        "--sweep",
    )
    after = store.read_node_counters()
    disk_bytes = [after[node].disk_bytes_read - before[node].disk_bytes_read for node in after]
    sent_bytes = sum(after[node].bytes_sent - before[node].bytes_sent for node in after)
    disk_share = sum(disk_bytes) / sent_bytes
    ratio = result.get_rate("useful_bytes") / (store.disk_bytes_per_second * len(after))
    print(f"{query_class}: {result.format_throughput()}")
    print(
        f"  useful / bandwidth = {ratio:.3f}; disk bytes / sent = {disk_share:.3f};"
        f" busiest disk / mean = {max(disk_bytes) * len(after) / sum(disk_bytes):.2f}",
        flush=True,
    )


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--disk-requests", type=int, default=0, help="emulated seeks/s; 0 for none")
    parser.add_argument("--concurrency", type=int, default=32, help="scans at a time")
    parser.add_argument("--memory-limit", type=int, default=4096, help="MiB per scan")
    parser.add_argument("--warmup-seconds", type=float, default=10, help="load before each run")
    parser.add_argument("--classes", nargs="+", default=["region/all", "genome/all"])
    parser.set_defaults(users=2)
    arguments = parser.parse_args()
    with open_loaded_store(arguments) as store:
        if arguments.disk_requests:
            store.restart_nodes(
                get_seek_options(store.disk_bytes_per_second, arguments.disk_requests)
            )
        for query_class in arguments.classes:
            measure_direction(store, query_class, arguments)


if __name__ == "__main__":
    main()
