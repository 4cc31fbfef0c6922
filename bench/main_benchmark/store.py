"""Builds a realistic store once, and starts each measurement on an unchanged copy of it."""

import contextlib
import dataclasses
import hashlib
import json
import os
import secrets
import shutil
import subprocess
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from concurrent_ingest import WAIT_TIMEOUT

from harness import Cluster, get_program_path, run_program
from main_benchmark.devices import (
    EMULATOR_ENVIRONMENT,
    DeviceSpeed,
    get_disk_path,
    set_device_speed,
)
from main_benchmark.programs import TOOL_DIRECTORY, filter_known_option
from main_benchmark.shape import Batch, StoreShape

CACHE_SHARE = 0.04
THREADS_PER_INGEST = 3
# More network threads would exhaust one machine's threads.
MIN_SINGLE_THREAD_MACHINE_COUNT = 100
# Each addition of a user sends the whole access list to every running server, and concurrent ones
# share that. 1,000 local servers would exhaust the cores (journal/main-benchmark.md).
CONCURRENT_USER_ADDITION_COUNT = 4
USER_ADDITION_MACHINE_COUNT = 50


def ingest_batch(
    cluster: Cluster, batch: Batch, *options: str, thread_count: int = THREADS_PER_INGEST
) -> None:
    threads = f"--threads={thread_count}"
    command = [*batch.get_generate_command(), "-Ou", threads]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        cluster.run_command(
            *("ingest", *batch.get_ingest_options(), *options, threads, "--memory-limit=4G"),
            *(*filter_known_option("ingest", "--commit-at-eof"), "-"),
            stdin=generator.stdout,
            timeout=None,
        )
    if generator.returncode != 0:
        raise RuntimeError(f"exit code {generator.returncode} from {command}")


def ingest_batches(cluster: Cluster, batches: Sequence[Batch], *options: str) -> None:
    core_count = len(os.sched_getaffinity(0))
    ingest_count = max(1, min(len(batches), core_count // THREADS_PER_INGEST))
    with ThreadPoolExecutor(ingest_count) as executor:
        futures = [
            executor.submit(
                ingest_batch, cluster, batch, *options, thread_count=core_count // ingest_count
            )
            for batch in batches
        ]
    for future in futures:
        future.result()


def list_missing_batches(cluster: Cluster, shape: StoreShape) -> list[Batch]:
    """Refuses a cluster with other data, to which synthetic samples must not be added."""
    batches = [*shape.list_gene_batches(), shape.make_genome_batch()]
    names = {line.split()[0] for line in cluster.run_command("batches").stdout.splitlines()}
    if other_names := names - {batch.name for batch in batches}:
        raise SystemExit(f"the cluster has batches of another cohort: {sorted(other_names)[:5]}")
    return [batch for batch in batches if batch.name not in names]


def list_disk_paths(cluster: Cluster, machine: str = "*") -> list[Path]:
    """An existing cluster has none."""
    return sorted(map(get_disk_path, cluster.directory.glob(f"config/{machine}/node-*.toml")))


def copy_cluster_file(source: str, destination: str) -> None:
    """Chunks are immutable, so that copies can share them."""
    if source.endswith(".chunk"):
        os.link(source, destination)
    else:
        shutil.copy2(source, destination)


class Store:
    """`directory` has the expected answers, the users' files, and a stopped local cluster."""

    def __init__(self, directory: Path, shape: StoreShape, user_count: int) -> None:
        self.directory = directory.resolve()
        self.shape = shape
        self.user_count = user_count
        self.cluster_directory = self.directory / "cluster"
        self.snapshot_directory = self.directory / "snapshot"
        self.check_description()

    def check_description(self) -> None:
        probe = run_program(TOOL_DIRECTORY / "fidelis-answers", "--realistic", "--samples=8").stdout
        description = {
            **dataclasses.asdict(self.shape),
            "users": self.user_count,
            "version": run_program(get_program_path(), "--version").stdout.strip(),
            "generator_digest": hashlib.sha256(probe.encode()).hexdigest()[:16],
        }
        path = self.directory / "store.json"
        self.directory.mkdir(parents=True, exist_ok=True)
        if not path.exists():
            if any(self.directory.iterdir()):
                raise SystemExit(f"--store={self.directory} is not empty, and has no {path.name}")
            path.write_text(json.dumps(description))
        if differences := json.loads(path.read_text()).items() - description.items():
            raise SystemExit(f"--store={self.directory} was built with {dict(differences)}")

    def load_answers(self, name: str, batch: Batch, option: str) -> Any:
        path = self.directory / f"{name}.json"
        if not path.exists():
            command = [TOOL_DIRECTORY / "fidelis-answers", *batch.cohort.get_options(), option]
            path.write_text(run_program(*command, timeout=None).stdout)
        return json.loads(path.read_text())

    def load_gene_answers(self, batch_count: int) -> Any:
        batch = self.shape.make_gene_batch(0)
        return self.load_answers(f"genes-{batch_count}", batch, f"--batches={batch_count}")

    def load_genome_answers(self) -> Any:
        batch = self.shape.make_genome_batch()
        return self.load_answers("genomes", batch, f"--genome-batch={batch.index}")

    def get_user_config_path(self, user_index: int) -> Path:
        return self.directory / "users" / str(user_index) / "client.toml"

    def add_users(self, cluster: Cluster, user_indexes: Iterable[int]) -> None:
        """Keeps the users that an earlier run has added."""

        def add_user(index: int) -> None:
            if self.get_user_config_path(index).exists():
                return
            # An existing cluster may list the users of another --store.
            cluster.run_command(
                *("user", "add", f"benchmark-{secrets.token_hex(8)}", "--role=reader"),
                f"--output-directory={self.get_user_config_path(index).parent}",
            )

        with ThreadPoolExecutor(CONCURRENT_USER_ADDITION_COUNT) as executor:
            list(executor.map(add_user, user_indexes))

    @contextlib.contextmanager
    def run_cluster(self, node_options: Mapping[str, object]) -> Iterator[Cluster]:
        if self.shape.machines >= MIN_SINGLE_THREAD_MACHINE_COUNT:
            node_options = {"io_thread_count": 1, **node_options}
        cluster = Cluster(
            self.cluster_directory,
            self.shape.machines,
            node_options=node_options,
            environment=EMULATOR_ENVIRONMENT,
        )
        try:
            cluster.start_cluster(*filter_known_option("cluster up", f"--racks={self.shape.racks}"))
            yield cluster
        finally:
            cluster.stop_cluster()

    def delete_cluster(self) -> None:
        if self.cluster_directory.exists():
            Cluster(self.cluster_directory).run_command(
                "cluster", "down", self.cluster_directory, check=False
            )
            shutil.rmtree(self.cluster_directory)

    def build_snapshot(self) -> None:
        self.delete_cluster()
        shutil.rmtree(self.directory / "users", ignore_errors=True)
        with self.run_cluster({}) as cluster:
            # The cluster is still empty, so this starts no repair.
            machines = sorted(cluster.get_machine_names(), key=len)
            cluster.kill_machines(machines[USER_ADDITION_MACHINE_COUNT:])
            self.add_users(cluster, range(self.user_count))
            cluster.start_cluster()
            cluster.wait_for_chunks(WAIT_TIMEOUT)
            ingest_batches(cluster, self.shape.list_gene_batches())
            # Its larger chunks would unbalance the placement of the genes' tiles.
            cluster.wait_for_chunks(WAIT_TIMEOUT)
            ingest_batches(cluster, [self.shape.make_genome_batch()])
            cluster.wait_for_chunks(WAIT_TIMEOUT)
        # A new leader rebalances, which would otherwise be repeated in every copy.
        with self.run_cluster({}) as cluster:
            cluster.wait_for_chunks(WAIT_TIMEOUT)
        for path in list_disk_paths(cluster):
            set_device_speed(path, DeviceSpeed())
        self.cluster_directory.rename(self.snapshot_directory)

    def get_stored_bytes(self) -> int:
        return sum(path.stat().st_size for path in self.snapshot_directory.rglob("*.chunk"))

    @contextlib.contextmanager
    def open_copy(
        self, node_options: Mapping[str, object], disk_speed: DeviceSpeed
    ) -> Iterator[Cluster]:
        """Yields a settled cluster with empty caches, whose nodes have only seen `disk_speed`."""
        if not self.snapshot_directory.exists():
            self.build_snapshot()
        self.delete_cluster()
        shutil.copytree(
            self.snapshot_directory,
            self.cluster_directory,
            # A location file identifies the directory in which its node last ran.
            ignore=shutil.ignore_patterns("*.location", "logs"),
            copy_function=copy_cluster_file,
        )
        for path in list_disk_paths(Cluster(self.cluster_directory)):
            set_device_speed(path, disk_speed)
        cache_bytes = int(CACHE_SHARE * self.get_stored_bytes() / self.shape.machines)
        with self.run_cluster({"cache_size_bytes": cache_bytes, **node_options}) as cluster:
            cluster.wait_for_chunks(WAIT_TIMEOUT)
            yield cluster
            # Paused processes and slow disks would delay an orderly stop.
            cluster.kill_machines(cluster.get_machine_names())
