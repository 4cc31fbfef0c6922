"""SEC7: a node that missed a host's revocation, and reaches no voter, accepts that host's fence.

The catalog then stops until a recovery. With --control, the node is running during the revocation.
"""

from common import run_reproducer, start_cluster
from isolated_node import isolate_node

from harness import wait_until
from harness.rpc import encode_fields


def check_promise(directory, is_control):
    with start_cluster(directory / "cluster") as cluster:
        with isolate_node(cluster, is_control) as call_node:
            error_code = call_node("ClaimEpochRequest", encode_fields({1: 1}))
        if error_code != 0:
            cluster.run_command("freeze", "create", "later")
            return []
        wait_until(lambda: "recover-catalog" in cluster.run_command("batches", check=False).stderr)
    return ["the node accepted the fence, and the catalog has stopped"]


run_reproducer(check_promise, "the isolated node refuses the fence")
