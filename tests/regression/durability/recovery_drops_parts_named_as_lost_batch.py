"""DUR5: a recovery silently drops finished parts whose batch has the name of a lost one.

An incomplete recovery leaves the batch "week" out, and it is ingested again in parts. Those must
survive a recovery before their commit. --control gives the parts another batch name.
"""

from common import (
    IS_CONTROL,
    list_chunk_files,
    lose_and_recover_catalog,
    run_reproducer,
    try_command,
)

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    paths = [
        write_small_vcf(directory / f"{contig}.vcf", ["A", "B"], contig=contig)
        for contig in ("chr1", "chr2")
    ]
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week", *paths)
        cluster.stop_cluster()
        for path in list_chunk_files(cluster):
            path.unlink()
        lose_and_recover_catalog(cluster, "--allow-incomplete")
        batch_name = "other" if IS_CONTROL else "week"
        for number, path in enumerate(paths, 1):
            cluster.ingest_batch(batch_name, f"--part={number}/2", path)
        print(lose_and_recover_catalog(cluster))
        exit_code = try_command(cluster, "ingest", "--batch", batch_name, "--commit").returncode
    return exit_code != 0, f"the commit of 2 finished parts has {exit_code=}"


run_reproducer(check_promise)
