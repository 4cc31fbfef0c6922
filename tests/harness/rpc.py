"""A minimal client of the protocol in docs/internals/format/wire.md."""

import contextlib
import io
import os
import secrets
import socket
import ssl
import struct
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path

from harness.cluster import Cluster
from harness.commands import REPOSITORY_DIRECTORY, run_program
from harness.deployment import read_server_config

FRAME_HEADER = struct.Struct("<2sBBBBHIIQ")
REQUEST_HEADER = struct.Struct("<qQq")
REQUEST_KIND, KEEPALIVE_KIND, DELAY_KIND = 1, 5, 6
# The retryable codes of include/fidelis/result.h.
UNAVAILABLE, TIMEOUT, BUSY = 10, 11, 15
TIMEOUT_SECONDS = 60
WIRE_VERSION = 5
RETRY_TIMEOUT_SECONDS = 10
HANDSHAKE_KEEPALIVE = b"\0"


def begin_handshake(context: ssl.SSLContext, transport: socket.socket) -> ssl.SSLSocket:
    """Sends the ClientHello, and consumes the keepalive bytes of a queued handshake."""
    # OpenSSL reads at once after it has written, so its first step must not see `transport`.
    client_end, capture_end = socket.socketpair()
    with capture_end:
        client_end.setblocking(False)
        connection = context.wrap_socket(client_end, do_handshake_on_connect=False)
        with contextlib.suppress(ssl.SSLWantReadError):
            connection.do_handshake()
        transport.sendall(capture_end.recv(1 << 16))
    while transport.recv(1, socket.MSG_PEEK) == HANDSHAKE_KEEPALIVE:
        transport.recv(1)
    os.dup2(transport.fileno(), connection.fileno(), inheritable=False)
    connection.settimeout(transport.gettimeout())
    return connection


@contextlib.contextmanager
def open_connection(
    cluster: Cluster, server: str, credentials: Path | None, machine: str = "machine-00"
) -> Iterator[ssl.SSLSocket]:
    """`credentials` is a path without its .crt or .key suffix."""
    context = ssl.create_default_context(cafile=cluster.directory / "ca.crt")
    context.check_hostname = False
    context.set_alpn_protocols([f"fidelis/{WIRE_VERSION}"])
    if credentials:
        context.load_cert_chain(f"{credentials}.crt", f"{credentials}.key")
    host, _, port = read_server_config(cluster, machine, server)["listen_address"].partition(":")
    with socket.create_connection((host, port), timeout=TIMEOUT_SECONDS) as transport:
        connection = begin_handshake(context, transport)
    with connection:
        connection.do_handshake()
        yield connection


def encode_message(proto_name: str, method: str, text: str) -> bytes:
    """Converts protobuf's text format. `method` is a message of proto/`proto_name`.proto."""
    arguments = (f"--encode=fidelis.proto.{method}", f"proto/{proto_name}.proto")
    result = run_program(
        "protoc", *arguments, cwd=REPOSITORY_DIRECTORY, input=text.encode(), text=False
    )
    return bytes(result.stdout)


def send_request(
    connection: ssl.SSLSocket, method: str, message: bytes, request_id: int = 0
) -> None:
    """`request_id` 0 draws a random one."""
    name = f"fidelis.proto.{method}".encode()
    # A server of wire version 1 selects no protocol.
    version = WIRE_VERSION if connection.selected_alpn_protocol() else 1
    request_header = (
        REQUEST_HEADER.pack(600_000, request_id or secrets.randbits(64), 0) if version > 1 else b""
    )
    sizes = (len(name), len(request_header), len(message), 0)
    header = FRAME_HEADER.pack(b"FD", version, REQUEST_KIND, 0, *sizes, 1)
    connection.sendall(header + name + message + request_header)


def receive_bytes(connection: ssl.SSLSocket, size_bytes: int) -> bytes:
    data = bytearray()
    while len(data) < size_bytes:
        if not (part := connection.recv(size_bytes - len(data))):
            raise ConnectionError(f"closed after {len(data)} of {size_bytes=}")
        data += part
    return bytes(data)


def fetch_response(
    connection: ssl.SSLSocket, method: str, message: bytes = b"", request_id: int = 0
) -> tuple[int | None, bytes]:
    """Returns the result of call_method(), and the response's message."""
    return fetch_response_frame(connection, method, message, request_id)[:2]


def fetch_response_frame(
    connection: ssl.SSLSocket, method: str, message: bytes = b"", request_id: int = 0
) -> tuple[int | None, bytes, bytes]:
    """As fetch_response(), and also returns the attachment."""
    with contextlib.suppress(ssl.SSLError, ConnectionError):
        send_request(connection, method, message, request_id)
        while True:
            _, _, kind, error_code, _, _, message_size, attachment_size, _ = FRAME_HEADER.unpack(
                receive_bytes(connection, FRAME_HEADER.size)
            )
            body = receive_bytes(connection, message_size + attachment_size)
            if kind not in (KEEPALIVE_KIND, DELAY_KIND):
                return int(error_code), body[:message_size], body[message_size:]
    return None, b"", b""


def fetch_final_response(
    connection: ssl.SSLSocket, method: str, message: bytes = b""
) -> tuple[int | None, bytes]:
    """As fetch_response(), but repeats the request after a retryable error.

    A coordinator returns one whenever the other voters have been silent for 250 ms.
    """
    request_id, deadline = secrets.randbits(64), time.monotonic() + RETRY_TIMEOUT_SECONDS
    while True:
        code, response = fetch_response(connection, method, message, request_id)
        if code not in (UNAVAILABLE, TIMEOUT, BUSY) or time.monotonic() > deadline:
            return code, response
        time.sleep(0.05)


def call_method(
    connection: ssl.SSLSocket, method: str, message: bytes = b"", request_id: int = 0
) -> int | None:
    """Returns the error code, 0 for success, or None for a closed peer."""
    return fetch_response(connection, method, message, request_id)[0]


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_fields(fields: Mapping[int, int | bytes]) -> bytes:
    """Returns a protobuf message of varints and length-delimited values, by field number."""
    return b"".join(
        encode_varint(number << 3) + encode_varint(value)
        if isinstance(value, int)
        else encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
        for number, value in fields.items()
    )


def parse_fields(message: bytes) -> defaultdict[int, list[int | bytes]]:
    """Returns the values of each field number: integers for varints, and bytes for the others."""
    stream = io.BytesIO(message)

    def read_varint() -> int:
        byte = stream.read(1)[0]
        return byte if byte < 128 else byte & 127 | read_varint() << 7

    fields: defaultdict[int, list[int | bytes]] = defaultdict(list)
    while stream.tell() < len(message):
        number, wire_type = divmod(read_varint(), 8)
        value = {1: 8, 5: 4}.get(wire_type) or read_varint()
        fields[number].append(value if wire_type == 0 else stream.read(value))
    return fields
