"""P1, OPS11: a recovery erases a sample that was ingested with --allow-reused-names.

X is withdrawn from a batch of X and Y, which an incomplete recovery then leaves out. The file is
ingested again with --allow-reused-names, and the next recovery must keep both samples. With
--other-content, Y is ingested alone, and an unrelated batch reuses the name X. --control only
restarts the cluster.
"""

import sys

from common import IS_CONTROL, list_chunk_files, lose_and_recover_catalog, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    with Cluster(directory / "cluster") as cluster:
        path = write_small_vcf(directory / "lost.vcf", ["X", "Y"])
        cluster.ingest_batch("lost", path)
        cluster.run_command("withdraw", "--yes", "X")
        cluster.stop_cluster()
        for chunk_path in list_chunk_files(cluster):
            chunk_path.unlink()
        lose_and_recover_catalog(cluster, "--allow-incomplete")
        options = []
        if "--other-content" in sys.argv:
            options.append("--allow-incomplete")
            cluster.ingest_batch("again", write_small_vcf(directory / "y.vcf", ["Y"]))
            path = write_small_vcf(directory / "x.vcf", ["X", "Z"], seed=2)
        cluster.ingest_batch("later", "--allow-reused-names", path, wait=True)
        expected = cluster.run_command("samples").stdout.split()
        if IS_CONTROL:
            cluster.stop_cluster()
            cluster.start_cluster()
        else:
            print(lose_and_recover_catalog(cluster, *options))
        samples = cluster.run_command("samples").stdout.split()
    return samples != expected, f"{samples=}, {expected=}"


run_reproducer(check_promise)
