"""Recovers a catalog while some files of the nodes are out of reach, and returns them."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from harness.catalog_faults import delete_etcd_data
from harness.chunk_files import list_chunk_files
from harness.cluster import Cluster
from harness.literal_batches import write_literal_batch


def ingest_samples(cluster: Cluster, name: str, samples: list[str], *options: object) -> set[Path]:
    """Returns the new chunk files."""
    former_paths = set(list_chunk_files(cluster))
    record = "100 A G . . GT" + " 0/1" * len(samples)
    path = write_literal_batch(cluster.directory / f"{name}.vcf", samples, [record])
    cluster.ingest_batch(name, *options, path, wait=True)
    return set(list_chunk_files(cluster)) - former_paths


def list_event_records(cluster: Cluster) -> dict[int, list[Path]]:
    """Returns the copies by sequence, in ascending order."""
    records: dict[int, list[Path]] = {}
    for path in cluster.directory.glob("machines/*/chunks/*/records/event.*"):
        # The maintenance leader may be writing an acknowledged record a second time.
        if path.suffix != ".tmp":
            records.setdefault(int(path.name.split(".")[1]), []).append(path)
    return dict(sorted(records.items()))


def list_last_event_records(cluster: Cluster) -> list[Path]:
    return list(list_event_records(cluster).values())[-1]


def recover_without_files(cluster: Cluster, paths: Iterable[Path]) -> dict[Path, bytes]:
    """Deletes etcd's data and `paths`, and forces a recovery. Returns the deleted contents."""
    delete_etcd_data(cluster)
    contents = {path: path.read_bytes() for path in paths}
    for path in contents:
        path.unlink()
    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
    return contents


def recover_without_copies(cluster: Cluster, paths: Iterable[Path]) -> dict[Path, bytes]:
    """As recover_without_files(), and without any later copy of a record among `paths`."""
    delete_etcd_data(cluster)
    all_paths = set(paths)
    for copies in list_event_records(cluster).values():
        if all_paths.intersection(copies):
            all_paths.update(copies)
    return recover_without_files(cluster, all_paths)


def recover_with_files(cluster: Cluster, contents: Mapping[Path, bytes]) -> str:
    """Writes `contents` back, and returns the stderr of an ordinary recovery."""
    cluster.stop_cluster()
    for path, content in contents.items():
        path.write_bytes(content)
    cluster.start_cluster()
    stderr: str = cluster.run_command("admin", "recover-catalog").stderr
    return stderr
