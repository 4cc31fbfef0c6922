"""P1, OPS11: the merge erases a sample that both histories have acknowledged last.

Both histories replace a batch with one corrected file. The other history had first withdrawn a
sample with wrong calls, so its ingest reused that name. With --control it withdraws no sample.
"""

from common import IS_CONTROL, fork_history, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    corrected_path = write_small_vcf(directory / "corrected.vcf", ["A", "B"], seed=2)

    def replace_batch(*options):
        cluster.run_command("withdraw", "--yes", "--batch=week")
        cluster.ingest_batch("week", "--threads=2", corrected_path, *options)

    def write_other_history():
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "A")
        replace_batch("--allow-reused-names")

    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week", write_small_vcf(directory / "week.vcf", ["A", "B"]), wait=True)
        fork_history(cluster, write_other_history, replace_batch)
        print(cluster.run_command("admin", "recover-catalog").stderr, end="")
        names = cluster.run_command("samples").stdout.split()
    return [] if names == ["A", "B"] else [f"the store has {names=}, expected A and B"]


run_reproducer(check_promise)
