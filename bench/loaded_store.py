"""A local cluster that holds a synthetic cohort, for the benchmarks that run fidelis-load."""

import argparse
import contextlib
import json
import math
import secrets
import subprocess
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from load_records import LoadResult

from harness import Cluster, Cohort, get_program_path, run_program

# Relative frequencies of the query classes: lookups are common and exports are rare.
QUERY_MIX = (
    "region/all=10,region/gt=10,genome/all=3,genome/gt=3,variant/all=10,variant/gt=10,exons/all=5,"
    "exons/gt=5,region-subset/all=5,region-subset/gt=5,genome-subset/all=1,genome-subset/gt=1"
)
# A driver has a socket for each of its users on each machine.
MAX_DRIVER_SOCKET_COUNT = 12_000


def make_parser(description: str | None) -> argparse.ArgumentParser:
    """Returns a parser whose default store has 10 billion cells and takes about 40 GB."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--machines", type=int, default=24, help="machines of the cluster")
    parser.add_argument("--batches", type=int, default=5, help="batches of the store")
    parser.add_argument("--samples", type=int, default=1024, help="samples per batch")
    parser.add_argument("--sites", type=int, default=2_200_000, help="distinct sites")
    parser.add_argument("--genes", type=int, default=0, help="0 for one per 4,000 sites")
    parser.add_argument("--realistic", action="store_true", help="as in fidelis-generate")
    parser.add_argument("--profile", choices=["all", "gt"], default="all", help="stored fields")
    parser.add_argument("--seed", type=int, default=1, help="seed of the cohort and the trace")
    parser.add_argument("--users", type=int, default=120, help="users with a certificate each")
    parser.add_argument("--seconds", type=float, default=30, help="duration of each run")
    parser.add_argument("--disk-rate", type=float, default=32, help="emulated MiB/s; 0 for no cap")
    parser.add_argument("--directory", type=Path, help="parent of the temporary directory")
    parser.add_argument("--store", type=Path, help="keep the store here for further benchmarks")
    return parser


@dataclass(frozen=True)
class NodeCounters:
    disk_bytes_read: int
    bytes_sent: int
    disk_request_count: int


class LoadedStore:
    def __init__(self, cluster: Cluster, cohort: Cohort, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.cohort = cohort
        self.batch_count: int = arguments.batches
        self.seconds: float = arguments.seconds
        self.disk_bytes_per_second = int(arguments.disk_rate * 2**20)
        self.user_config_paths: list[Path] = []
        # Hosts that run equal numbers of drivers together draw different queries.
        self.host_index = 0
        self.host_count = 1

    def write_batch(self, batch_index: int, cohort: Cohort | None = None) -> Path:
        """Writes a batch with the fastest compression, since only its cells matter."""
        path = self.cluster.directory.parent / f"batch-{batch_index}.bcf"
        command = (cohort or self.cohort).get_generate_command(batch_index)
        run_program(*command, "-l1", "-o", path, timeout=None)
        return path

    def ingest_batch(self, batch_index: int) -> None:
        path = self.write_batch(batch_index)
        self.cluster.run_command("ingest", "--batch", path.stem, path, timeout=None)
        path.unlink()

    def get_peer_path(self, batch_index: int) -> Path:
        """Returns the indexed BCF of a batch of a store that was opened `for_peers`."""
        return self.cluster.directory.parent / "peers" / f"batch-{batch_index}.bcf"

    def ingest_peer_batch(self, batch_index: int) -> None:
        path = self.cohort.write_batch(self.get_peer_path(batch_index).parent, batch_index)
        self.cluster.run_command("ingest", "--batch", path.stem, path, timeout=None)

    def add_users(self, user_count: int, first_index: int = 0) -> None:
        for index in range(first_index, first_index + user_count):
            directory = self.cluster.directory.parent / "users" / str(index)
            if not directory.exists():
                options = ["--role=reader", f"--output-directory={directory}"]
                # An existing cluster still lists the users of earlier runs.
                name = f"benchmark-{secrets.token_hex(8)}"
                self.cluster.run_command("user", "add", name, *options)
            self.user_config_paths.append(directory / "client.toml")

    def restart_nodes(self, node_options: Mapping[str, object] | None = None) -> None:
        """Restarts with the emulated disk, and with caches of a tenth of a node's data."""
        stored_bytes = int(self.cluster.get_status()["storage"]["total_bytes"])
        self.cluster.stop_cluster()
        self.cluster.node_options |= {
            "cache_size_bytes": stored_bytes // self.cluster.machine_count // 10,
            "disk_bytes_per_second": self.disk_bytes_per_second,
            "disk_requests_per_second": 0,
            # As docs/internals/node.md says for a disk that is limited only in bytes per second.
            "disk_request_cost_bytes": 0 if self.disk_bytes_per_second else 16 << 10,
            "share_reads": True,
            **(node_options or {}),
        }
        self.cluster.start_cluster()
        self.cluster.wait_for_chunks(timeout=3600)

    def get_load_command(self, *options: object, users: slice = slice(None)) -> list[object]:
        command = [get_program_path("fidelis-load"), *self.cohort.get_options()]
        command += [f"--config={path}" for path in self.user_config_paths[users]]
        command += [f"--batches={self.batch_count}", f"--seconds={self.seconds}"]
        return [*command, f"--trace-seed={self.cohort.seed}", *options]

    def start_load(self, *options: object, users: slice = slice(None)) -> subprocess.Popen[str]:
        command = self.get_load_command(*options, users=users)
        return subprocess.Popen([*map(str, command)], stdout=subprocess.PIPE, text=True)

    def start_drivers(
        self, user_indexes: range, driver_count: int, *options: object
    ) -> list[subprocess.Popen[str]]:
        """Divides the users between processes that draw different queries."""
        return [
            self.start_load(
                *options,
                f"--shard-count={self.host_count * driver_count}",
                f"--shard-index={self.host_index * driver_count + index}",
                users=slice(user_indexes.start + index, user_indexes.stop, driver_count),
            )
            for index in range(driver_count)
        ]

    def count_drivers(self, user_count: int) -> int:
        """Returns the fewest processes that can hold the sockets of `user_count` users."""
        return math.ceil(user_count * self.cluster.machine_count / MAX_DRIVER_SOCKET_COUNT)

    def run_load(self, *options: object, users: slice = slice(None)) -> LoadResult:
        return finish_load(self.start_load(*options, users=users))

    def read_node_counters(self, *, drops_caches: bool = False) -> dict[int, NodeCounters]:
        """Returns the scan traffic of each live node since its start."""
        command = [get_program_path("fidelis-node-stats"), f"--config={self.cluster.config_path}"]
        output = run_program(*command, *(["--drop-caches"] if drops_caches else [])).stdout
        return parse_node_counters(output)


def parse_node_counters(output: str) -> dict[int, NodeCounters]:
    counters = {}
    for node in map(json.loads, output.splitlines()):
        scans = node["stats"]["traffic"][0]
        counters[node["node_id"]] = NodeCounters(
            int(scans["disk_bytes_read"]),
            int(scans["bytes_sent"]),
            int(scans["disk_request_count"]),
        )
    return counters


def subtract_counters(
    before: Mapping[int, NodeCounters], after: Mapping[int, NodeCounters]
) -> list[NodeCounters]:
    """Returns the traffic of each node between the two samples."""
    return [
        NodeCounters(
            after[node].disk_bytes_read - before[node].disk_bytes_read,
            after[node].bytes_sent - before[node].bytes_sent,
            after[node].disk_request_count - before[node].disk_request_count,
        )
        for node in before
    ]


def finish_load(process: subprocess.Popen[str], *, check: bool = True) -> LoadResult:
    """With `check`, raises RuntimeError when a query failed or returned a wrong answer."""
    output = process.communicate()[0]
    result = LoadResult.parse_output(output) if output else None
    errors = result.list_errors() if result else []
    if result is None or (process.returncode != 0 and (check or not errors)):
        raise RuntimeError(f"fidelis-load: exit code {process.returncode}: {errors[:5]}")
    return result


def finish_drivers(drivers: Sequence[subprocess.Popen[str]], *, check: bool = True) -> LoadResult:
    """As finish_load, for drivers that run together."""
    with ThreadPoolExecutor(len(drivers)) as executor:
        results = executor.map(lambda driver: finish_load(driver, check=check), drivers)
        return LoadResult.merge_results(list(results))


def make_cohort(arguments: argparse.Namespace) -> Cohort:
    return Cohort(
        arguments.samples,
        arguments.sites,
        arguments.profile,
        arguments.genes,
        arguments.seed,
        arguments.realistic,
    )


@contextlib.contextmanager
def open_loaded_store(
    arguments: argparse.Namespace, *, for_peers: bool = False
) -> Iterator[LoadedStore]:
    """`for_peers` keeps the input files, and lets the nodes cache all that is read.

    The kernel's cache does the same for a peer's files.
    """
    cohort = make_cohort(arguments)
    with contextlib.ExitStack() as stack:
        directory = arguments.store or stack.enter_context(
            tempfile.TemporaryDirectory(prefix="fidelis-", dir=arguments.directory)
        )
        node_options = {"cache_size_bytes": 4 << 30} if for_peers else {}
        cluster = stack.enter_context(
            Cluster(Path(directory) / "cluster", arguments.machines, node_options=node_options)
        )
        store = LoadedStore(cluster, cohort, arguments)
        ingest_batch = store.ingest_peer_batch if for_peers else store.ingest_batch
        for batch_index in range(int(cluster.get_status()["batch_count"]), arguments.batches):
            ingest_batch(batch_index)
        cluster.wait_for_chunks(timeout=3600)
        store.add_users(arguments.users)
        if arguments.batches and not for_peers:
            store.restart_nodes()
        yield store
