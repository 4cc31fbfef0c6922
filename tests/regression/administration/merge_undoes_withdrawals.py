"""WDR1, WDR6, WDR8, OPS11: the merge of two histories undoes acknowledged withdrawals.

Both histories ingest the same files, as after a batch has vanished. Cases:
  kept   The kept history withdraws a sample of its copy, and then that copy.
  other  The other history withdraws its copy.
  info   The other history withdraws a sample of a common batch with `--keep-info CSQ`.
With --control, the same commands run in one history, and a recovery from lost etcd data follows.
"""

from common import IS_CONTROL, fork_history, restart_without_etcd_data, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf

INFO_DEFINITION = '##INFO=<ID=CSQ,Number=1,Type=String,Description="Gene">\n'


def check_promise(directory):
    paths = {
        name: write_small_vcf(directory / f"{name}.vcf", [f"{name}0", f"{name}1"])
        for name in ("kept", "other", "info")
    }
    text = paths["info"].read_text().replace("#CHROM", INFO_DEFINITION + "#CHROM")
    paths["info"].write_text(text.replace(".\tGT:DP", "CSQ=gene\tGT:DP"))
    with Cluster(directory / "cluster") as cluster:

        def ingest_batches(*names):
            for name in names:
                cluster.ingest_batch(name, "--threads=2", paths[name])

        def write_other_history():
            ingest_batches("kept", "other")
            cluster.run_command("withdraw", "--yes", "--batch=other")
            cluster.run_command("withdraw", "--yes", "--keep-info=CSQ", "info0")

        def write_kept_history():
            if not IS_CONTROL:
                ingest_batches("kept", "other")
            cluster.run_command("withdraw", "--yes", "kept0")
            cluster.run_command("withdraw", "--yes", "--batch=kept")

        ingest_batches("info")
        if IS_CONTROL:
            write_other_history()
            write_kept_history()
            restart_without_etcd_data(cluster)
        else:
            fork_history(cluster, write_other_history, write_kept_history)
        print(cluster.run_command("admin", "recover-catalog").stderr)
        names = cluster.view_records("-r", "chr1:100")[0].split("\t")[9:]
        violations = [f"`view` returns the withdrawn {name}" for name in names if name != "info1"]
        if "CSQ=gene" not in cluster.view_records("--batch=info")[1]:
            violations.append("the kept INFO/CSQ is hidden")
        return violations


run_reproducer(check_promise)
