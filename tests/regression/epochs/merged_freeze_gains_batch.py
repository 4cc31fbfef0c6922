"""WDR9, WDR10: a merged freeze gains a batch, and returns a sample that was withdrawn before it.

Both samples of "week" are withdrawn. The other history creates a freeze. The kept one ingests the
file again with --allow-reused-names. With --control, that file has other genotypes.
"""

from common import IS_CONTROL, fork_history, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    path = write_small_vcf(directory / "again.vcf", ["A", "B"], seed=1 + IS_CONTROL)
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("base", write_small_vcf(directory / "base.vcf", ["old"]))
        cluster.ingest_batch("week", write_small_vcf(directory / "week.vcf", ["A", "B"]))
        cluster.run_command("withdraw", "--yes", "A", "B")
        fork_history(
            cluster,
            lambda: cluster.run_command("freeze", "create", "paper"),
            lambda: cluster.ingest_batch("again", "--threads=2", "--allow-reused-names", path),
        )
        print(cluster.run_command("admin", "recover-catalog").stderr, end="")
        names = cluster.run_command("samples", "--freeze=paper").stdout.split()
    return [] if names == ["old"] else [f"the freeze has {names=}, expected ['old']"]


run_reproducer(check_promise)
