"""Withdrawals in the two histories of a forked catalog."""

import pytest

from harness import Cluster
from harness.catalog_faults import fork_history, recover_and_resume, restart_without_etcd_data
from harness.command_results import get_last_line
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf
from harness.vcf_text import write_vcf

pytestmark = pytest.mark.timeout(900)


def test_merge_keeps_batch_with_reused_name(directory):
    """Regression test for L26. The merge of two histories leaves out a batch that conflicts with no
    other.

    One history acknowledges a batch that reuses a withdrawn sample's name, with
    --allow-reused-names. The other has only freezes. In the control, that sample has a new name.
    """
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
        recovery = recover_and_resume(cluster, check=False)
        if recovery.returncode != 0:
            recover_and_resume(cluster, "--allow-incomplete")
        names = cluster.run_command("samples").stdout.split()
    if names == ["old", *new_names]:
        return
    pytest.fail(f"the store has {names}, without {new_names}: {get_last_line(recovery.stderr)}")


INFO_DEFINITION = '##INFO=<ID=CSQ,Number=1,Type=String,Description="Gene">\n'


def test_merge_keeps_withdrawals(directory):
    """Regression test for W46. The merge of two histories undoes acknowledged withdrawals.

    Both histories ingest the same files, as after a batch has vanished. Cases:
    - kept: The kept history withdraws a sample of its copy, and then that copy.
    - other: The other history withdraws its copy.
    - info: The other history withdraws a sample of a common batch with `--keep-info CSQ`.

    In the control, the same commands run in one history, and a recovery from lost etcd data
    follows.
    """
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
        print(recover_and_resume(cluster).stderr)
        names = cluster.view_records("-r", "chr1:100")[0].split("\t")[9:]
        violations = [f"`view` returns the withdrawn {name}" for name in names if name != "info1"]
        if "CSQ=gene" not in cluster.view_records("--batch=info")[1]:
            violations.append("the kept INFO/CSQ is hidden")
        assert not violations


def test_merged_freeze_gains_no_batch(directory):
    """Regression test for W60. A merged freeze gains a batch, and returns a sample that was
    withdrawn before it.

    Both samples of "week" are withdrawn. The other history creates a freeze. The kept one ingests
    the file again with --allow-reused-names. In the control, that file has other genotypes.
    """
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
        print(recover_and_resume(cluster).stderr, end="")
        names = cluster.run_command("samples", "--freeze=paper").stdout.split()
    assert names == ["old"], f"the freeze has {names=}, expected ['old']"


def test_merge_keeps_sample_of_both_histories(directory):
    """Regression test for L30. The merge erases a sample that both histories have acknowledged
    last.

    Both histories replace a batch with one corrected file. The other history had first withdrawn a
    sample with wrong calls, so its ingest reused that name. In the control it withdraws no sample.
    """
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
        print(recover_and_resume(cluster).stderr, end="")
        names = cluster.run_command("samples").stdout.split()
    assert names == ["A", "B"], f"the store has {names=}, expected A and B"


def test_merge_remembers_withdrawn_name(directory):
    """Regression test for W65. After a merge, repeating an ingest restores a withdrawn sample.

    The other history ingests a file and withdraws a sample. The kept history ingests the same file
    and withdraws that batch. After the merge, the file is accepted without --allow-reused-names. In
    the control the batch is withdrawn after the merge.
    """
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
        print(recover_and_resume(cluster).stderr, end="")
        if IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "--batch=week")
        print(cluster.run_command("ingest", "--batch=week", path, check=False).stderr, end="")
        names = cluster.run_command("samples").stdout.split()
    assert "A" not in names, f"the withdrawn sample A is among {names=}"


def test_merged_withdrawal_fits_request_limit(directory, cluster):
    """Regression test for H71. A merge of two histories fails if it withdraws a batch with
    1,450,000 withdrawn names.

    The control recovers the same withdrawals from one history.
    """
    names = [f"S{index}" for index in range(1_450_001)]
    path = write_vcf(directory / "a.vcf", names, ["chr1 100 . A G . . . GT" + " 0/1" * len(names)])
    cluster.ingest_batch("wide", path, "--threads=2", wait=True)
    (directory / "names.txt").write_text("\n".join(names[:-1]) + "\n")

    def withdraw_batch():
        cluster.run_command("withdraw", "--yes", "-S", directory / "names.txt")
        cluster.run_command("withdraw", "--yes", "--batch=wide")

    def create_freezes():
        for index in range(12):
            cluster.run_command("freeze", "create", f"kept{index}")

    if IS_CONTROL:
        withdraw_batch()
        restart_without_etcd_data(cluster)
    else:
        fork_history(cluster, withdraw_batch, create_freezes)
    # A recovery takes under a minute. The timeout reports the error of whichever coordinator was
    # asked last, so its text does not always name the limit.
    result = recover_and_resume(cluster, "--timeout=150", check=False)
    assert result.returncode == 0, result.stderr.strip()
