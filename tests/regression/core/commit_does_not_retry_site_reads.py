"""DUR5, AVL2: `ingest --commit` fails at once on a node's retryable error.

Another batch is committed after a part, so the commit reads the part's site chunks. After a catalog
recovery and `wait`, the nodes are still fetching the access list, and the commit exits with 1.
--control runs a scan first, which retries until the nodes serve.
"""

from common import (
    IS_CONTROL,
    delete_etcd_data,
    get_last_line,
    run_reproducer,
    try_command,
    write_batch,
)

from harness import Cluster


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.ingest_batch("parted", "--part=1/1", "--threads=2", write_batch(directory, "parted"))
    cluster.ingest_batch("other", "--threads=2", write_batch(directory, "other"))
    delete_etcd_data(cluster)
    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog")
    cluster.wait_for_chunks()
    if IS_CONTROL:
        assert try_command(cluster, "view").returncode == 0
    result = try_command(cluster, "ingest", "--batch=parted", "--commit", "--threads=2")
    return result.returncode != 0, get_last_line(result.stderr)


run_reproducer(check_promise)
