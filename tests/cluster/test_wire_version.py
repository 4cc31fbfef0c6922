"""Programs of different wire versions refuse each other by name."""

import contextlib
import socketserver
import ssl
import threading

from harness import wait_until
from harness.deployment import read_server_config
from harness.rpc import FRAME_HEADER, REQUEST_KIND, WIRE_VERSION, open_connection
from harness.server_logs import wait_for_log_text
from harness.small_vcf import write_small_vcf

ERROR_KIND = 3
UNSUPPORTED_CODE = 13


@contextlib.contextmanager
def run_version_1_node(cluster, machine):
    """Replaces the node of `machine` with a server that handshakes without ALPN."""
    directory = cluster.directory / "config" / machine
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "server.crt", directory / "server.key")

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

        def finish_request(self, request, client_address):
            with contextlib.suppress(OSError), context.wrap_socket(request, True) as connection:
                connection.recv(FRAME_HEADER.size)

    cluster.kill_machines([machine])
    host, _, port = read_server_config(cluster, machine, "node-0")["listen_address"].partition(":")
    with Server((host, int(port)), socketserver.BaseRequestHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def test_other_wire_version_is_refused_in_both_directions(cluster, tmp_path):
    with open_connection(cluster, "coordinator", cluster.directory / "admin") as connection:
        method = b"fidelis.proto.ListNodesRequest"
        header = FRAME_HEADER.pack(b"FD", 1, REQUEST_KIND, 0, len(method), 0, 0, 0, 7)
        connection.sendall(header + method)
        with connection.makefile("rb") as stream:
            _, version, kind, error_code, _, _, message_size, _, call_id = FRAME_HEADER.unpack(
                stream.read(FRAME_HEADER.size)
            )
            message = stream.read(message_size).decode()
    assert (version, kind, error_code, call_id) == (1, ERROR_KIND, UNSUPPORTED_CODE, 7)
    assert f"wire_version=1 expected={WIRE_VERSION}" in message
    wait_for_log_text(cluster, f"refusing peer=admin: {message}")

    cluster.ingest_batch("only", write_small_vcf(tmp_path / "only.vcf", ["A"]))
    expected = cluster.view_records()
    machine = next(cluster.directory.glob("machines/*/chunks/*/*-0-primary-*.chunk")).parts[-4]
    with run_version_1_node(cluster, machine):
        assert cluster.view_records("--layout=sample") == expected
        wait_until(lambda: cluster.get_status()["live_machine_count"] == 6)
        wait_for_log_text(cluster, f"without wire_version={WIRE_VERSION}")
