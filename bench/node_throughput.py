"""The nodes' core-seconds per GB that they serve from their disks, and one node's highest rate."""

from collections.abc import Iterator
from contextlib import contextmanager

from catalog_overload import read_cpu_seconds
from loaded_store import LoadedStore, make_parser, open_loaded_store, subtract_counters

from harness import get_program_path, run_program
from harness.deployment import read_server_config


@contextmanager
def report_node_cost(store: LoadedStore, label: str, machines: list[str]) -> Iterator[None]:
    counters = store.read_node_counters(drops_caches=True)
    cpu_seconds = -sum(read_cpu_seconds(store.cluster, machines, "node-0"))
    yield
    cpu_seconds += sum(read_cpu_seconds(store.cluster, machines, "node-0"))
    traffic = subtract_counters(counters, store.read_node_counters())
    sent_bytes = sum(node.bytes_sent for node in traffic)
    disk_fraction = sum(node.disk_bytes_read for node in traffic) / sent_bytes
    print(
        f"{label}: {cpu_seconds / sent_bytes * 1e9:.2f} node core-seconds per GB; "
        f"{disk_fraction:.0%} of {sent_bytes / 1e9:.1f} GB from the disk",
        flush=True,
    )


def measure_single_node(store: LoadedStore, connection_count: int) -> None:
    machine = store.cluster.get_machine_names()[0]
    config = read_server_config(store.cluster, machine, "node-0")
    directory = store.cluster.directory / "config" / machine
    options = [
        f"--{key.replace('_', '-')}={directory / path}" for key, path in config["tls"].items()
    ]
    options += [f"--address={config['listen_address']}", f"--connections={connection_count}"]
    with report_node_cost(store, "one node", [machine]):
        result = run_program(
            get_program_path("fidelis-node-load"), *options, f"--seconds={store.seconds}"
        )
    print(f"one node: {float(result.stdout) / 1e9:.2f} GB/s to {connection_count} connections")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--concurrency", type=int, default=8, help="scans, then connections")
    parser.set_defaults(
        machines=7, batches=1, samples=2048, sites=200_000, users=4, seconds=10, disk_rate=0
    )
    arguments = parser.parse_args()
    with open_loaded_store(arguments) as store:
        with report_node_cost(store, "region scans", store.cluster.get_machine_names()):
            store.run_load(
                "--classes=region/all", f"--concurrency={arguments.concurrency}", "--sweep"
            )
        # Release 0.1.0 lacks this program.
        if get_program_path("fidelis-node-load").exists():
            measure_single_node(store, arguments.concurrency)


if __name__ == "__main__":
    main()
