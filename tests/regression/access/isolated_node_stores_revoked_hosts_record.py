"""SEC7: a node that missed a host's revocation, and reaches no voter, stores that host's record.

The catalog lacks that event, so it stops when the cluster is started again. With --control, the
node is running during the revocation.
"""

import contextlib

from common import run_reproducer, start_cluster

from harness import wait_until
from harness.rpc import call_method, encode_fields, open_connection

MACHINE, LOST_MACHINE = "machine-00", "machine-06"


def call_node(cluster, host, method, message=b""):
    credentials = cluster.directory / "config" / host / "server"
    with (
        contextlib.suppress(OSError),
        open_connection(cluster, "node-0", credentials) as connection,
    ):
        return call_method(connection, method, message)
    return None


def check_promise(directory, is_control):
    with start_cluster(directory / "cluster") as cluster:
        cluster.kill_machines([LOST_MACHINE] if is_control else [LOST_MACHINE, MACHINE])
        cluster.run_command("user", "revoke", "--machine", LOST_MACHINE)
        cluster.stop_cluster()
        config_path = cluster.directory / "config" / MACHINE / "node-0.toml"
        with cluster.start_command("node", "--config", config_path) as node:
            try:
                wait_until(lambda: call_node(cluster, "machine-01", "ListRecordsRequest") == 0)
                request = encode_fields({1: b"event.0000000009." + b"0" * 32})
                error_code = call_node(cluster, LOST_MACHINE, "PutRecordRequest", request)
            finally:
                node.kill()
        cluster.start_cluster("--no-wait", "--only", ",".join(cluster.get_machine_names()[:6]))
        result = cluster.run_command("freeze", "create", "later", check=False)
    is_violated = error_code == 0 or "recover-catalog" in result.stderr
    return [f"the record had {error_code=}; {result.stderr.strip()}"] if is_violated else []


run_reproducer(check_promise, "the isolated node refuses the record")
