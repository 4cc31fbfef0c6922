"""A node that runs alone after the revocation of another host."""

import contextlib
import functools

from harness import wait_until
from harness.rpc import call_method, open_connection

MACHINE, LOST_MACHINE = "machine-00", "machine-06"


def call_node(cluster, host, method, message=b""):
    credentials = cluster.directory / "config" / host / "server"
    with (
        contextlib.suppress(OSError),
        open_connection(cluster, "node-0", credentials) as connection,
    ):
        return call_method(connection, method, message)
    return None


@contextlib.contextmanager
def isolate_node(cluster, is_control):
    """Yields a function that calls the node as the revoked host, and then restarts the cluster.

    The node misses the revocation unless `is_control`.
    """
    cluster.kill_machines([LOST_MACHINE] if is_control else [LOST_MACHINE, MACHINE])
    cluster.run_command("user", "revoke", "--machine", LOST_MACHINE)
    cluster.stop_cluster()
    config_path = cluster.directory / "config" / MACHINE / "node-0.toml"
    with cluster.start_command("node", "--config", config_path) as node:
        try:
            wait_until(lambda: call_node(cluster, "machine-01", "ListRecordsRequest") == 0)
            yield functools.partial(call_node, cluster, LOST_MACHINE)
        finally:
            node.kill()
    cluster.start_cluster("--no-wait", "--only", ",".join(cluster.get_machine_names()[:6]))
