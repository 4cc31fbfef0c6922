"""VIS6: a write that is retried across a recovery runs twice, and undoes a later one.

The response to one `genes import` is lost. A second import is acknowledged, etcd is lost, and the
catalog is recovered within the first client's 30 s. Its retry replaces the second annotation.
--control keeps etcd's data across the restart.
"""

import subprocess

from common import (
    IS_CONTROL,
    delete_etcd_data,
    get_last_line,
    kill_all_machines,
    run_reproducer,
    try_command,
    write_batch,
)

from harness import Cluster
from harness.client_config import write_client_config
from harness.delaying_proxy import DelayingProxy

# Long enough for DelayingProxy to recognize the request that has it.
GENE_NAME = "G" * 64


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2")

    def count_gene_rows():
        return len(cluster.view_records("--gene", GENE_NAME)) - 1

    path = directory / "genes.bed"
    path.write_text(f"chr1\t0\t300\t{GENE_NAME}\n")
    proxy = exit_stack.enter_context(DelayingProxy(cluster))
    config_path = write_client_config(cluster, [proxy.address])
    process = cluster.start_command(
        "genes", "import", path, "--config", config_path, stderr=subprocess.PIPE, text=True
    )
    exit_stack.callback(process.kill)
    proxy.hold_request()
    proxy.deliver_request()
    assert count_gene_rows() == 3
    cluster.run_command("genes", "import", "-", input=f"chr1\t0\t700\t{GENE_NAME}\n")
    (kill_all_machines if IS_CONTROL else delete_etcd_data)(cluster)
    cluster.start_cluster("--no-wait")
    assert try_command(cluster, "admin", "recover-catalog").returncode == 0
    # The new catalog's revision must reach the request's base_revision.
    for batch_name in ("second", "third"):
        cluster.ingest_batch(batch_name, write_batch(directory, batch_name), "--threads=2")
    assert count_gene_rows() == 7 and process.poll() is None
    proxy.allow_retry()
    stderr = process.communicate(timeout=60)[1]
    row_count = count_gene_rows()
    return row_count != 7, (
        f"{row_count=}, expected 7; exit_code={process.returncode} {get_last_line(stderr)}"
    )


run_reproducer(check_promise)
