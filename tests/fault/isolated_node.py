"""Nodes that run without any coordinator after the revocation of a host."""

import contextlib
import functools

from harness import wait_until
from harness.rpc import encode_fields, fetch_response, open_connection, parse_fields

MACHINE, LOST_MACHINE = "machine-00", "machine-06"


def fetch_node_response(cluster, host, method, message=b"", machine=MACHINE):
    credentials = cluster.directory / "config" / host / "server"
    with (
        contextlib.suppress(OSError),
        open_connection(cluster, "node-0", credentials, machine) as connection,
    ):
        return fetch_response(connection, method, message)
    return None, b""


def call_node(cluster, host, method, message=b"", machine=MACHINE):
    return fetch_node_response(cluster, host, method, message, machine)[0]


def fetch_claim_nonce(cluster, machine=MACHINE):
    """Programs without nonces endorse the node's incarnation ID."""

    def fetch_field(method, number):
        response = fetch_node_response(cluster, "machine-01", method, machine=machine)[1]
        return parse_fields(response)[number]

    return (fetch_field("GetFenceRequest", 4) or fetch_field("GetInventoryRequest", 1))[0]


def endorse_nonce(cluster, nonce, machines, host=LOST_MACHINE):
    """Returns the fields of a ClaimEpochRequest of `host`, with the signatures of `machines`."""
    request = encode_fields({1: nonce})
    fields = encode_fields({2: request})
    for machine in machines:
        code, signature = fetch_node_response(
            cluster, host, "EndorseClaimRequest", request, machine
        )
        fields += encode_fields({3: signature}) if code == 0 else b""
    return fields


@contextlib.contextmanager
def isolate_node(cluster, is_control, machines=(MACHINE,)):
    """Yields a function that calls the node as the revoked host, and then restarts the cluster.

    The nodes of `machines` run meanwhile. They miss the revocation unless `is_control`.
    """
    cluster.kill_machines([LOST_MACHINE] if is_control else sorted({LOST_MACHINE, *machines}))
    cluster.run_command("user", "revoke", "--machine", LOST_MACHINE)
    cluster.stop_cluster()
    with contextlib.ExitStack() as exit_stack:
        for machine in machines:
            config_path = cluster.directory / "config" / machine / "node-0.toml"
            node = exit_stack.enter_context(cluster.start_command("node", "--config", config_path))
            exit_stack.callback(node.kill)
        list_records = functools.partial(call_node, cluster, "machine-01", "ListRecordsRequest")
        wait_until(lambda: all(list_records(machine=machine) == 0 for machine in machines))
        yield functools.partial(call_node, cluster, LOST_MACHINE)
    remaining_machines = [name for name in cluster.get_machine_names() if name != LOST_MACHINE]
    cluster.start_cluster("--no-wait", "--only", ",".join(remaining_machines))
