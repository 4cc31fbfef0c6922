"""A merge of two histories fails if it withdraws a batch with 1,450,000 withdrawn names (OPS11).

The control recovers the same withdrawals from one history.
"""

from common import fork_history, restart_without_etcd_data, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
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

    if is_control:
        withdraw_batch()
        restart_without_etcd_data(cluster)
    else:
        fork_history(cluster, withdraw_batch, create_freezes)
    # A recovery takes under a minute. The timeout reports the error of whichever coordinator was
    # asked last, so its text does not always name the limit.
    result = cluster.run_command("admin", "recover-catalog", "--timeout=150", check=False)
    return result.returncode != 0, result.stderr.strip()


run_reproducer(check_promise)
