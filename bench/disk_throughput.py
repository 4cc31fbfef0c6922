"""T2: useful bytes per second of concurrent cold scans, over the disks' bandwidth."""

from loaded_store import LoadedStore, make_parser, open_loaded_store


def measure_direction(store: LoadedStore, query_class: str, concurrency: int) -> None:
    before = store.read_node_counters(drops_caches=True)
    options = [f"--classes={query_class}", f"--concurrency={concurrency}", "--warmup-seconds=10"]
    result = store.run_load(*options, "--sweep")
    after = store.read_node_counters()
    disk_bytes = sum(after[node].disk_bytes_read - before[node].disk_bytes_read for node in after)
    sent_bytes = sum(after[node].bytes_sent - before[node].bytes_sent for node in after)
    ratio = result.get_rate("useful_bytes") / (store.disk_bytes_per_second * len(after))
    print(f"{query_class}: {result.format_throughput()}")
    print(f"  useful / bandwidth = {ratio:.3f}; disk bytes / sent = {disk_bytes / sent_bytes:.3f}")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--disk-requests", type=int, default=0, help="emulated seeks/s; 0 for none")
    parser.add_argument("--concurrency", type=int, default=32, help="scans at a time")
    parser.set_defaults(users=2)
    arguments = parser.parse_args()
    with open_loaded_store(arguments) as store:
        store.restart_nodes({"disk_requests_per_second": arguments.disk_requests})
        measure_direction(store, "region/all", arguments.concurrency)
        measure_direction(store, "genome/all", arguments.concurrency)


if __name__ == "__main__":
    main()
