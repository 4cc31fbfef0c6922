"""Disk share: useful bytes per second of concurrent cold scans, over the disks' bandwidth.

The nodes get the settings that docs/node.md gives for the emulated disk.
"""

from concurrent_ingest import add_ingest_option, open_concurrently_loaded_store
from loaded_store import make_parser
from scan_throughput import Workload, add_throughput_options, measure_throughput

MAX_REQUEST_BYTES = 16 << 20


def get_seek_options(bytes_per_second: int, requests_per_second: int) -> dict[str, int]:
    return {
        "disk_requests_per_second": requests_per_second,
        "disk_queue_depth": 2,
        "disk_request_size_bytes": MAX_REQUEST_BYTES,
        "disk_request_cost_bytes": bytes_per_second // requests_per_second,
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--disk-requests", type=int, default=0, help="emulated seeks/s; 0 for none")
    parser.add_argument("--concurrency", type=int, default=32, help="scans at a time")
    add_throughput_options(parser)
    add_ingest_option(parser)
    parser.set_defaults(users=2)
    arguments = parser.parse_args()
    with open_concurrently_loaded_store(arguments, arguments.ingest_option) as store:
        store.restart_nodes(
            get_seek_options(store.disk_bytes_per_second, arguments.disk_requests)
            if arguments.disk_requests
            else {}
        )
        for query_class in arguments.classes:
            workload = Workload(query_class, arguments.concurrency, arguments.users)
            measure_throughput(store, workload, arguments)


if __name__ == "__main__":
    main()
