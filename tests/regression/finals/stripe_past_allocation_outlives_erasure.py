"""WDR4: a killed part writer's chunks keep the withdrawn cells, and the erasure is complete.

etcd is restored from a copy that precedes two killed writers of a part. They have left no event,
so the catalog is current, but its count of issued stripe indexes is too low. After the commit, the
stripes past that count are neither deleted nor reported as unlisted. With --control etcd is not
restored.
"""

import shutil

from regression.followups.common import IS_CONTROL, run_reproducer

from harness import Cluster
from harness.ingest_parts import PartedBatch
from harness.literal_batches import write_literal_batch


def check_promise(directory):
    def list_chunk_paths():
        return set(cluster.directory.glob("machines/*/chunks/*/*.chunk"))

    with Cluster(directory / "cluster") as cluster, PartedBatch(cluster) as batch:
        for number in (1, 2):
            records = [f"{number}00 A G . . GT 1/1 0/1"]
            batch.paths.append(
                write_literal_batch(directory / f"{number}.vcf", ["A", "B"], records)
            )
        batch.ingest_part(1)
        cluster.wait_for_chunks()
        cluster.stop_cluster()
        etcd_directories = list(cluster.directory.glob("machines/*/etcd"))
        for path in etcd_directories:
            shutil.copytree(path, directory / "backup" / path.parent.name)
        cluster.start_cluster()
        for _ in range(2):
            earlier_paths = list_chunk_paths()
            process = batch.start_part(2, failpoint="ingest.before_commit")
            process.kill()
            process.wait()
        # The second writer's stripes have the highest indexes.
        earlier_indexes = {path.name.split("-")[1] for path in earlier_paths}
        killed_paths = {
            path for path in list_chunk_paths() if path.name.split("-")[1] not in earlier_indexes
        }
        cluster.stop_cluster()
        for path in [] if IS_CONTROL else etcd_directories:
            shutil.rmtree(path)
            shutil.move(directory / "backup" / path.parent.name, path)
        cluster.start_cluster("--no-wait")
        print(cluster.run_command("admin", "recover-catalog").stderr, end="")
        batch.ingest_part(2)
        batch.run_ingest("--commit")
        cluster.run_command("withdraw", "--yes", "A")
        cluster.run_command("wait", "--timeout=60", check=False)
        erasure = cluster.get_status()["erasure"]
        names = sorted(path.name for path in killed_paths & list_chunk_paths())
    if names and erasure["is_complete"]:
        return [f"the erasure is complete, but a killed writer's chunks remain: {names}"]
    return []


run_reproducer(check_promise)
