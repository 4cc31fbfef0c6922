"""OPS11: a batch whose loss was accepted stops the next recovery once its name is reused.

An incomplete recovery leaves out the batch "week1". Other samples are ingested as "week1". The next
recovery renames the lost batch, and reports its loss as a new one. --control uses another name.
"""

import shutil

from common import IS_CONTROL, get_last_line, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def lose_and_recover_catalog(cluster, *options):
    cluster.stop_cluster()
    for path in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(path)
    cluster.start_cluster("--no-wait")
    return cluster.run_command("admin", "recover-catalog", "--timeout=120", *options, check=False)


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.ingest_batch("week1", write_small_vcf(directory / "lost.vcf", ["X", "Y"]))
    cluster.stop_cluster()
    for path in cluster.directory.glob("machines/*/chunks/*/*.chunk"):
        path.unlink()
    lose_and_recover_catalog(cluster, "--allow-incomplete").check_returncode()
    path = write_small_vcf(directory / "later.vcf", ["V"])
    cluster.ingest_batch("week2" if IS_CONTROL else "week1", path, wait=True)
    result = lose_and_recover_catalog(cluster)
    if result.returncode == 0:
        result = lose_and_recover_catalog(cluster)
    return result.returncode != 0, f"exit_code={result.returncode} {get_last_line(result.stderr)}"


run_reproducer(check_promise)
