"""The sources of old and of foreign files."""

import shutil
import signal
from collections import defaultdict
from pathlib import Path

from compaction import compact_raft_log
from faulty_cluster import FaultyCluster
from history.model import Matrix
from stored_files import copy_path

from harness import Cluster

FOREIGN_FREEZE_COUNT = 20


def fill_foreign_cluster(cluster: Cluster, matrix: Matrix) -> None:
    """Stores other content under the names that the workload uses."""
    foreign_matrix = Matrix(
        matrix.seed, matrix.samples_per_batch - 1, matrix.site_count // 2, sparse_batch_interval=0
    )
    for batch_index in (1, 0):
        arguments = [
            "ingest",
            "--threads=2",
            "--batch",
            matrix.get_batch_name(batch_index),
            "--commit-at-eof",
            "-",
        ]
        cluster.run_command(*arguments, input=foreign_matrix.format_batch(batch_index))
    cluster.run_command("withdraw", "--yes", matrix.get_sample_names(0)[1])
    user_name, user_directory = f"reader{matrix.seed}-0", cluster.directory / "user"
    cluster.run_command(
        "user", "add", user_name, "--role=reader", "--output-directory", user_directory
    )
    cluster.run_command("user", "revoke", user_name)
    for index in range(FOREIGN_FREEZE_COUNT):
        cluster.run_command("freeze", "create", f"freeze{matrix.seed}-{index}")
    cluster.wait_for_chunks()


def age_foreign_cluster(cluster: Cluster) -> None:
    """Gives `cluster` a later epoch and a compacted Raft log, and so the files of both."""
    cluster.stop_cluster()
    for directory in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(directory)
    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog")
    cluster.start_cluster()
    compact_raft_log(cluster)


class DiskImages:
    """Copies of each machine's disk at earlier moments, and a stopped cluster with another ID."""

    def __init__(self, faults: FaultyCluster, directory: Path, foreign_cluster: Cluster) -> None:
        self.faults = faults
        self.directory = directory
        self.foreign_cluster = foreign_cluster
        self.images: dict[str, list[Path]] = defaultdict(list)

    def save_images(self, machines: list[str]) -> None:
        """Pauses one machine at a time, so each image is what a crash would have left."""
        cluster = self.faults.cluster
        for machine in machines:
            image = self.directory / machine / str(len(self.images[machine]))
            self.faults.pause_processes([machine])
            try:
                copy_path(cluster.get_machine_directory(machine), image)
            finally:
                cluster.signal_machines([machine], signal.SIGCONT)
            self.images[machine].append(image)

    def choose_old_image(self, machine: str) -> Path:
        return self.faults.generator.choice(self.images[machine])

    def get_foreign_directory(self, directory: Path) -> Path:
        """Returns the foreign counterpart of a machine's data or configuration directory."""
        names = self.foreign_cluster.get_machine_names()
        name = names[self.faults.machines.index(directory.name) % len(names)]
        return self.foreign_cluster.directory / directory.parent.name / name

    def replace_disk(self, machine: str, image: Path) -> None:
        """Kills `machine` and gives it a copy of `image`."""
        self.faults.wipe_machines([machine])
        copy_path(image, self.faults.cluster.get_machine_directory(machine))
