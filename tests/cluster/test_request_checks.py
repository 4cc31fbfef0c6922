"""Servers check the size and the scope of requests that the client library would not send."""

import contextlib
import shutil

import pytest

from harness import Cluster, wait_until
from harness.certificates import sign_new_key
from harness.rpc import call_method, encode_fields, fetch_response, open_connection, parse_fields
from harness.users import UNAVAILABLE, add_user, call_servers

INVALID_ARGUMENT = 1


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("request_checks") / "cluster") as running:
        yield running


def test_request_is_refused_by_its_parsed_size(cluster):
    credentials = add_user(cluster, "reader", "reader") / "user"
    elements = b"\x0a\x00" * (8 << 20)
    grant = b"\x3a\x00" * (8 << 20) + bytes(16)
    for server, method, request in [
        ("coordinator", "GetManifestPartsRequest", elements),
        ("coordinator", "FindSamplesRequest", 2 * elements),
        ("node-0", "RunTasksRequest", elements),
        (
            "node-0",
            "ReadChunksRequest",
            encode_fields({1: encode_fields({10: encode_fields({2: grant})})}),
        ),
    ]:
        with open_connection(cluster, server, credentials) as connection:
            code, message = fetch_response(connection, method, request)
            assert (code, b"parsed_size_bytes" in message) == (INVALID_ARGUMENT, True), method
            assert call_method(connection, "ListRevokedServersRequest") == 0


def test_revoked_machine_has_no_unlisted_key_and_accepts_a_replacement(cluster, tmp_path):
    machine = "machine-06"
    subject, root = f"/OU=server/CN={machine}", cluster.directory / "ca/cluster/ca"
    unlisted = sign_new_key(tmp_path / "unlisted", subject, root)
    assert call_servers(cluster, unlisted) == [0, 0]
    cluster.kill_machines([machine])
    cluster.run_command("user", "revoke", "--machine", machine)
    assert call_servers(cluster, unlisted) == [None, None]

    config_directory = cluster.directory / "config" / machine
    former_directory = shutil.copytree(config_directory, tmp_path / "former")
    (config_directory / "server.key").unlink()
    cluster.run_command("cluster", "renew", cluster.directory)

    def is_replacement_accepted(server):
        with open_connection(cluster, server, config_directory / "server") as connection:
            return call_method(connection, "ListRevokedServersRequest") == 0

    wait_until(lambda: all(map(is_replacement_accepted, ("node-0", "coordinator"))))
    for credentials in (unlisted, former_directory / "server"):
        assert call_servers(cluster, credentials) == [None, None]


def test_node_that_reaches_no_voter_refuses_chunk_requests_of_servers(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.stop_cluster()
        directory = cluster.directory / "config/machine-00"

        def call_node(method, message=b""):
            with (
                contextlib.suppress(ConnectionError),
                open_connection(cluster, "node-0", directory / "server") as connection,
            ):
                return fetch_response(connection, method, message)
            return None, b""

        with cluster.start_command("node", "--config", directory / "node-0.toml") as node:
            try:
                wait_until(lambda: call_node("ListRecordsRequest")[0] == 0)
                assert call_node("DeleteChunksRequest")[0] == UNAVAILABLE
                response = call_node(
                    "ReadChunksRequest", encode_fields({1: encode_fields({2: 0, 3: 1})})
                )[1]
                assert parse_fields(parse_fields(response)[1][0])[1] == [UNAVAILABLE]
            finally:
                node.kill()
