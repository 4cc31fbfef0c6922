"""T8: 80 concurrent scans of one region, with read sharing off and on."""

import time

from concurrent_ingest import add_ingest_option, open_concurrently_loaded_store
from loaded_store import LoadedStore, finish_load, make_parser

# So steep that every query draws the most popular gene.
HOT_OPTIONS = ("--classes=region/all", "--zipf=100")
OTHER_OPTIONS = ("--classes=variant/all,region/gt", "--zipf=0", "--rate=50")


def measure_hot_region(store: LoadedStore, hot_scan_count: int) -> None:
    hot_users, other_users = slice(hot_scan_count), slice(hot_scan_count, None)
    before = store.read_node_counters(drops_caches=True)
    burst = store.run_load(
        *HOT_OPTIONS,
        f"--concurrency={hot_scan_count}",
        f"--queries={hot_scan_count}",
        users=hot_users,
    )
    after = store.read_node_counters()
    disk_bytes = sum(after[node].disk_bytes_read - before[node].disk_bytes_read for node in after)
    sent_bytes = [after[node].bytes_sent - before[node].bytes_sent for node in after]
    print(
        f"  {burst.get_seconds():.2f} s; "
        f"disk bytes / region bytes = {disk_bytes / burst.records[0].useful_bytes:.2f}; "
        f"busiest egress / mean = {max(sent_bytes) * len(sent_bytes) / sum(sent_bytes):.2f}",
        flush=True,
    )

    if not store.user_config_paths[other_users]:
        return
    store.read_node_counters(drops_caches=True)
    normal = store.run_load(*OTHER_OPTIONS, users=other_users)
    store.read_node_counters(drops_caches=True)
    start_option = f"--start-time={time.time() + 1}"
    # The hot scans get few cores, so that the other users' own decoding does not starve.
    hot_load = store.start_load(
        *HOT_OPTIONS,
        f"--concurrency={hot_scan_count}",
        "--threads=8",
        start_option,
        users=hot_users,
    )
    others = store.run_load(*OTHER_OPTIONS, start_option, users=other_users)
    finish_load(hot_load)
    print(f"  other users:\n{others.format_latencies(normal)}")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--sharing", nargs="+", choices=("off", "on"), default=["off", "on"])
    parser.add_argument(
        "--hot-scans", type=int, default=80, help="one user each; other users run lookups"
    )
    add_ingest_option(parser)
    arguments = parser.parse_args()
    with open_concurrently_loaded_store(arguments, arguments.ingest_option) as store:
        for sharing in arguments.sharing:
            print(f"read sharing {sharing}", flush=True)
            store.restart_nodes({"share_reads": sharing == "on"})
            measure_hot_region(store, arguments.hot_scans)


if __name__ == "__main__":
    main()
