"""DUR5: two incomplete recoveries issue the same stripe indexes to an ingest in parts.

Part 2 is lost after the first recovery, and is corrected and ingested again after the second. Its
former chunks then return, on nodes without the new ones. With --control they do not.
"""

from common import IS_CONTROL, get_last_line, restart_without_etcd_data, run_reproducer

from harness import Cluster
from harness.literal_batches import write_literal_batch


def check_promise(directory):
    def recover_catalog():
        restart_without_etcd_data(cluster)
        print(cluster.run_command("admin", "recover-catalog", "--allow-incomplete").stderr, end="")

    def ingest_part(number, genotype):
        """Returns the new chunk files."""
        former_paths = set(cluster.directory.rglob("*.chunk"))
        records = [f"{number}00 A G . . GT {genotype}"]
        path = write_literal_batch(directory / "part.vcf", ["A"], records)
        cluster.ingest_batch("draft", f"--part={number}/2", path, wait=True)
        return set(cluster.directory.rglob("*.chunk")) - former_paths

    with Cluster(directory / "cluster") as cluster:
        ingest_part(1, "0/1")
        recover_catalog()
        lost_chunks = {path: path.read_bytes() for path in ingest_part(2, "0/1")}
        cluster.stop_cluster()
        for path in lost_chunks:
            path.unlink()
        recover_catalog()
        ingest_part(2, "1/1")
        cluster.stop_cluster()
        for path, content in lost_chunks.items():
            if not IS_CONTROL and not path.exists():
                path.write_bytes(content)
        recover_catalog()
        commit = cluster.run_command("ingest", "--batch=draft", "--commit", check=False)
        view = cluster.run_command("view", "-H", check=False)
    genotypes = [row.split()[-1] for row in view.stdout.splitlines()]
    message = get_last_line(commit.stderr if commit.returncode else view.stderr)
    return [] if genotypes == ["0/1", "1/1"] else [f"{genotypes=}: {message}"]


run_reproducer(check_promise)
