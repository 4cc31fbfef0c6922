"""Lists the files on the disks of a local cluster's nodes."""

from dataclasses import dataclass
from pathlib import Path

from harness.cluster import Cluster

FIRST_SPARSE_SLOT_INDEX = 32


def list_chunk_files(cluster, pattern="*"):
    return sorted(cluster.directory.glob(f"machines/*/chunks/*/{pattern}.chunk"))


def get_chunk_machine(path):
    return path.parents[2].name


@dataclass(frozen=True)
class ChunkFile:
    path: Path
    machine: str
    stripe: str
    slot_index: int
    is_secondary: bool
    version: int
    generation: int

    @property
    def is_sparse(self) -> bool:
        """Whether it is a sparse chunk or a counts chunk."""
        return self.slot_index >= FIRST_SPARSE_SLOT_INDEX


def list_chunks(cluster: Cluster) -> list[ChunkFile]:
    chunks = []
    for path in sorted((cluster.directory / "machines").glob("*/chunks/*/*.chunk")):
        attempt_id, stripe_index, slot_index, role, version, generation = path.stem.split("-")
        chunks.append(
            ChunkFile(
                path,
                path.parts[-4],
                f"{attempt_id}-{stripe_index}",
                int(slot_index),
                role == "secondary",
                int(version),
                int(generation),
            )
        )
    return chunks


def list_holders(cluster, pattern):
    """Returns (machine, node) of each node with a file that matches `pattern`."""
    paths = cluster.directory.glob(f"machines/*/chunks/*/{pattern}")
    return {path.relative_to(cluster.directory).parts[1:4:2] for path in paths}
