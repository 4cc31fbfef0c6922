"""Servers check the size and the scope of requests that the client library would not send."""

import contextlib
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.certificates import sign_new_key
from harness.deployment import read_server_config
from harness.literal_batches import write_literal_batch
from harness.raw_reader import PERMISSION_DENIED, RawReader
from harness.rpc import (
    call_method,
    encode_fields,
    fetch_final_response,
    fetch_response,
    open_connection,
    parse_fields,
)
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
            code, message = fetch_final_response(connection, method, request)
            assert (code, b"parsed_size_bytes" in message) == (INVALID_ARGUMENT, True), method
            assert fetch_final_response(connection, "ListRevokedServersRequest")[0] == 0


def test_repeated_elements_do_not_multiply_a_response(cluster, tmp_path):
    cluster.ingest_batch("a", write_literal_batch(tmp_path / "a.vcf", ["A"], ["5 A C . . GT 0/1"]))
    table = "".join(f"chr1\t{start}\t{start + 5}\tU6\n" for start in range(0, 1000, 10))
    cluster.run_command("genes", "import", "-", input=table)
    reader = RawReader(cluster, "repeating")
    (_, chunk_id), _ = reader.plan_tile("A")
    with open_connection(cluster, "coordinator", reader.credentials) as connection:
        request = encode_fields({1: b"U6"})
        code, response = fetch_final_response(connection, "FindGenesRequest", request)
        assert code == 0
        _, repeated = fetch_final_response(connection, "FindGenesRequest", 1000 * request)
        assert len(repeated) == len(response)
        # A ChunkId starts with the attempt_id field.
        for index_count, expected_code in [(1, 0), (1000, INVALID_ARGUMENT)]:
            request = chunk_id[:9] + encode_fields({2: bytes(index_count)})
            assert (
                fetch_final_response(connection, "GetStripesRequest", request)[0] == expected_code
            )


def test_corruption_report_and_relayed_call_need_a_grant(cluster, tmp_path):
    cluster.ingest_batch("b", write_literal_batch(tmp_path / "b.vcf", ["B"], ["5 A C . . GT 0/1"]))
    owner, other = RawReader(cluster, "owner"), RawReader(cluster, "other")
    (machine, chunk_id), grant = owner.plan_tile("B")
    read = encode_fields({1: chunk_id, 2: 0, 3: 1, 10: encode_fields({2: grant})})
    address = read_server_config(cluster, machine, "node-0")["listen_address"].encode()
    relayed_call = {1: address, 2: b"fidelis.proto.ReadChunksRequest", 3: encode_fields({1: read})}
    requests = {
        "ReportCorruptionRequest": {1: chunk_id, 2: grant},
        "RelayCallRequest": relayed_call,
    }
    for reader, expected_code in [(owner, 0), (other, PERMISSION_DENIED)]:
        with open_connection(cluster, "node-0", reader.credentials, machine) as connection:
            codes = [
                call_method(connection, method, encode_fields(fields))
                for method, fields in requests.items()
            ]
        assert codes == [expected_code] * 2
    log = (cluster.directory / "logs" / f"{machine}.node-0.log").read_text()
    assert re.findall(r"user=(\w+) .* requests the verification", log) == ["owner"]


def test_audit_of_concurrent_large_requests_takes_bounded_memory(cluster):
    credentials = add_user(cluster, "escaping", "reader") / "user"
    # JSON escapes each of these bytes with 6 characters.
    request = encode_fields({1: b"\x01" * 1000}) * 24_000

    def send_large_request(_):
        with open_connection(cluster, "coordinator", credentials, "machine-01") as connection:
            return call_method(connection, "FindSamplesRequest", request)

    with ThreadPoolExecutor(8) as pool:
        assert None not in list(pool.map(send_large_request, range(8)))
    (process_id,) = cluster.get_process_ids("machine-01", "coordinator")
    status = Path(f"/proc/{process_id}/status").read_text()
    peak_mebibytes = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10
    assert peak_mebibytes < 1300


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
