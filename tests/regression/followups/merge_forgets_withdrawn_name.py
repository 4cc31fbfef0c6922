"""WDR8, WDR1: after a merge, repeating an ingest restores a withdrawn sample.

The other history ingests a file and withdraws a sample. The kept history ingests the same file and
withdraws that batch. After the merge, the file is accepted without --allow-reused-names. With
--control the batch is withdrawn after the merge.
"""

from common import IS_CONTROL, fork_history, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    path = write_small_vcf(directory / "week.vcf", ["A", "B"])

    def write_other_history():
        cluster.ingest_batch("week", "--threads=2", path)
        cluster.run_command("withdraw", "--yes", "A")

    def write_kept_history():
        cluster.ingest_batch("week", "--threads=2", path)
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "--batch=week")

    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", write_small_vcf(directory / "first.vcf", ["C"]), wait=True)
        fork_history(cluster, write_other_history, write_kept_history)
        print(cluster.run_command("admin", "recover-catalog").stderr, end="")
        if IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "--batch=week")
        print(cluster.run_command("ingest", "--batch=week", path, check=False).stderr, end="")
        names = cluster.run_command("samples").stdout.split()
    return [f"the withdrawn sample A is among {names=}"] if "A" in names else []


run_reproducer(check_promise)
