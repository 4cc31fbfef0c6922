"""P1, OPS11: a batch that a recovery renames while its chunks are absent can never return.

An incomplete recovery leaves "week" out, and other samples are ingested under that name. After a
second recovery the chunks return, so the third must restore them. --control omits the second.
"""

from common import IS_CONTROL, list_chunk_files, lose_and_recover_catalog, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week", write_small_vcf(directory / "a.vcf", ["A"]), wait=True)
        cluster.stop_cluster()
        contents = {path: path.read_bytes() for path in list_chunk_files(cluster)}
        for path in contents:
            path.unlink()
        lose_and_recover_catalog(cluster, "--allow-incomplete")
        cluster.ingest_batch("week", write_small_vcf(directory / "b.vcf", ["B"]))
        if not IS_CONTROL:
            lose_and_recover_catalog(cluster, "--allow-incomplete")
        cluster.stop_cluster()
        for path, content in contents.items():
            path.write_bytes(content)
        print(lose_and_recover_catalog(cluster))
        samples = sorted(cluster.run_command("samples").stdout.split())
    return samples != ["A", "B"], f"with every chunk and record back, {samples=}"


run_reproducer(check_promise)
