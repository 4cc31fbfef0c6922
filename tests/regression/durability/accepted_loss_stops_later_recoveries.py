"""OPS11: a batch whose loss was accepted stops every later recovery once it is replaced.

An incomplete recovery leaves a batch out, and its remaining sample is ingested from another file.
docs/catalog-recovery.md says that the accepted loss stops no later recovery. --control does not
ingest the sample again.
"""

from common import IS_CONTROL, list_chunk_files, lose_and_recover_catalog, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("lost", write_small_vcf(directory / "lost.vcf", ["X", "Y"]))
        cluster.run_command("withdraw", "--yes", "X")
        cluster.stop_cluster()
        for path in list_chunk_files(cluster):
            path.unlink()
        lose_and_recover_catalog(cluster, "--allow-incomplete")
        if not IS_CONTROL:
            cluster.ingest_batch("again", write_small_vcf(directory / "again.vcf", ["Y"]))
        refusal_count = 0
        for _ in range(2):
            try:
                lose_and_recover_catalog(cluster)
            except RuntimeError as error:
                assert "--allow-incomplete" in str(error)
                print(error)
                refusal_count += 1
                cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
    return refusal_count != 0, f"{refusal_count=} of 2 later recoveries"


run_reproducer(check_promise)
