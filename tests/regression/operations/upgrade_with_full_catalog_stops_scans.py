"""OPS12, OPS15: scans continue when etcd's quota is full.

A cluster of 0.1.0 has a full catalog, and serves scans. After the documented upgrade, every scan
fails: the first grant keys are a write to the catalog. With --control the present version fills
the catalog, and is then restarted.
"""

import os
import time

from common import get_last_line, run_reproducer
from release_store import load_release_store

from harness import Cluster
from harness.small_vcf import write_small_vcf


def fill_catalog(cluster, directory):
    path = directory / "genes.bed"
    for _ in range(10):
        lines = (f"chr1\t{start}\t{start + 5}\tG{os.urandom(12).hex()}\n" for start in range(4000))
        path.write_text("".join(lines))
        if "space exceeded" in cluster.run_command("genes", "import", path, check=False).stderr:
            time.sleep(2)
            return
    raise RuntimeError("the catalog is not full after import_count=10")


def fill_store(cluster):
    directory = cluster.directory.parent
    cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A", "B"]), wait=True)
    fill_catalog(cluster, directory)
    cluster.view_records()


def check_promise(directory, exit_stack):
    upgraded = Cluster(directory / "store", coordinator_options={"etcd.quota_bytes": 256 << 10})
    load_release_store(upgraded, exit_stack, fill_store, first_port=9500)
    upgraded.start_cluster("--no-wait")
    time.sleep(10)
    result = upgraded.run_command("view", check=False)
    return (
        result.returncode != 0,
        f"view exits with {result.returncode} {get_last_line(result.stderr)}",
    )


run_reproducer(check_promise)
