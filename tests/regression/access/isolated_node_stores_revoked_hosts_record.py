"""SEC7: a node that missed a host's revocation, and reaches no voter, stores that host's record.

The catalog lacks that event, so it stops when the cluster is started again. With --control, the
node is running during the revocation.
"""

from common import run_reproducer, start_cluster
from isolated_node import isolate_node

from harness.rpc import encode_fields


def check_promise(directory, is_control):
    with start_cluster(directory / "cluster") as cluster:
        with isolate_node(cluster, is_control) as call_node:
            request = encode_fields({1: b"event.0000000009." + b"0" * 32})
            error_code = call_node("PutRecordRequest", request)
        result = cluster.run_command("freeze", "create", "later", check=False)
    is_violated = error_code == 0 or "recover-catalog" in result.stderr
    return [f"the record had {error_code=}; {result.stderr.strip()}"] if is_violated else []


run_reproducer(check_promise, "the isolated node refuses the record")
