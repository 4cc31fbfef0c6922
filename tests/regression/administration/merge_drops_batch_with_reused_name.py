"""P1, OPS11: the merge of two histories leaves out a batch that conflicts with no other.

One history acknowledges a batch that reuses a withdrawn sample's name, with --allow-reused-names.
The other has only freezes. With --control, that sample has a new name.
"""

from common import IS_CONTROL, fork_history, get_last_line, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    new_names = ["renamed" if IS_CONTROL else "reused", "new1", "new2"]
    path = write_small_vcf(directory / "week.vcf", new_names)
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("base", write_small_vcf(directory / "base.vcf", ["old", "reused"]))
        cluster.run_command("withdraw", "--yes", "reused")
        fork_history(
            cluster,
            lambda: cluster.ingest_batch("week", "--threads=2", "--allow-reused-names", path),
            lambda: None,
        )
        recovery = cluster.run_command("admin", "recover-catalog", check=False)
        if recovery.returncode != 0:
            cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
        names = cluster.run_command("samples").stdout.split()
    if names == ["old", *new_names]:
        return []
    return [f"the store has {names}, without {new_names}: {get_last_line(recovery.stderr)}"]


run_reproducer(check_promise)
