"""OPS11: a batch that a recovery has restored as unreadable stops no later one once withdrawn.

Each stripe of the batch keeps one chunk. With --control it keeps none, so the batch is left out and
needs no withdrawal.
"""

from regression.followups.common import (
    IS_CONTROL,
    get_last_line,
    restart_without_etcd_data,
    run_reproducer,
)

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    path = write_small_vcf(directory / "week.vcf", ["A", "B"])
    with Cluster(directory / "cluster", machine_count=10) as cluster:
        cluster.ingest_batch("week", path, "--samples-per-tile=1", wait=True)
        cluster.stop_cluster()
        primary_paths = [] if IS_CONTROL else cluster.directory.rglob("*-primary-*.chunk")
        kept_paths = {primary.name.split("-")[1]: primary for primary in primary_paths}.values()
        for chunk_path in set(cluster.directory.rglob("*.chunk")) - set(kept_paths):
            chunk_path.unlink()
        restart_without_etcd_data(cluster)
        cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "--batch=week")
        restart_without_etcd_data(cluster)
        result = cluster.run_command("admin", "recover-catalog", check=False)
    return [get_last_line(result.stderr)] if result.returncode != 0 else []


run_reproducer(check_promise)
