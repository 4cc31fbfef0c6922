"""T2: useful bytes per second of concurrent cold scans, over the disks' bandwidth."""

from loaded_store import LoadedStore, make_parser, open_loaded_store


def measure_direction(store: LoadedStore, query_class: str, concurrency: int) -> None:
    before = store.read_node_counters(drops_caches=True)
    result = store.run_load(f"--classes={query_class}", "--sweep", f"--concurrency={concurrency}")
    after = store.read_node_counters()
    disk_bytes = sum(after[node].disk_bytes_read - before[node].disk_bytes_read for node in after)
    bandwidth = store.disk_bytes_per_second * len(after)
    print(f"{query_class}: {result.format_throughput()}")
    print(
        f"  disks: {disk_bytes / result.get_seconds() / 1e6:.1f} of {bandwidth / 1e6:.1f} MB/s; "
        f"useful / bandwidth = {result.get_rate('useful_bytes') / bandwidth:.3f}"
    )


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--disk-requests", type=int, default=0, help="emulated seeks/s; 0 for none")
    parser.set_defaults(users=16)
    arguments = parser.parse_args()
    with open_loaded_store(arguments) as store:
        store.restart_nodes({"disk_requests_per_second": arguments.disk_requests})
        measure_direction(store, "region/all", arguments.users)
        measure_direction(store, "genome/all", arguments.users)


if __name__ == "__main__":
    main()
