"""A TCP proxy that delays one request to a coordinator, as a pause of that coordinator does."""

import contextlib
import queue
import select
import socket
import threading
import time
from collections.abc import Callable, Iterator
from typing import Self

from harness.cluster import Cluster
from harness.deployment import read_server_config

TLS_HEADER_SIZE = 5
ENCRYPTED_RECORD_TYPE = 23
# Certificate, CertificateVerify and Finished.
HANDSHAKE_RECORD_COUNT = 3
# More than any request without fields has, and less than one with a name of 64 characters.
MIN_HELD_RECORD_SIZE = 128
TIMEOUT_SECONDS = 60
# A server sends a keepalive every 40 ms until it has answered.
INACTIVITY_SECONDS = 1


def forward_bytes(client: socket.socket, server: socket.socket, delay_seconds: float = 0) -> int:
    """Returns the bytes of both directions, once either side has closed."""
    size_bytes = 0
    with client, server, contextlib.suppress(OSError):
        while True:
            for source in select.select([client, server], [], [])[0]:
                if not (data := source.recv(1 << 16)):
                    return size_bytes
                size_bytes += len(data)
                time.sleep(delay_seconds)
                (server if source is client else client).sendall(data)
    return size_bytes


def forward_in_pipeline(client: socket.socket, server: socket.socket, delay_seconds: float) -> None:
    """As forward_bytes(), but the delays overlap, so a round trip takes twice `delay_seconds`."""
    packets: queue.SimpleQueue[tuple[float, socket.socket, bytes]] = queue.SimpleQueue()

    def send_packets() -> None:
        with client, server, contextlib.suppress(OSError):
            for due_time, target, data in iter(packets.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                if not data:
                    return
                target.sendall(data)

    threading.Thread(target=send_packets, daemon=True).start()
    # The other thread closes the sockets.
    with contextlib.suppress(OSError, ValueError):
        while True:
            source = select.select([client, server], [], [])[0][0]
            if not (data := source.recv(1 << 16)):
                break
            target = server if source is client else client
            packets.put((time.monotonic() + delay_seconds, target, data))
    packets.put((0, client, b""))


@contextlib.contextmanager
def run_latency_proxy(
    server_address: str,
    delay_seconds: float,
    forward: Callable[[socket.socket, socket.socket, float], object] = forward_bytes,
) -> Iterator[str]:
    """Yields the address of a proxy that delays all bytes of both directions."""
    host, _, port = server_address.partition(":")

    def accept_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                sockets = listener.accept()[0], socket.create_connection((host, int(port)))
                arguments = (*sockets, delay_seconds)
                threading.Thread(target=forward, args=arguments, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


class DelayingProxy:
    """Accepts connections at `address` only in hold_request() and after allow_retry()."""

    def __init__(self, cluster: Cluster) -> None:
        machine = cluster.get_status()["voter_machines"][0]
        host, _, port = read_server_config(cluster, machine, "coordinator")[
            "listen_address"
        ].partition(":")
        self.server_address = (host, int(port))
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.settimeout(TIMEOUT_SECONDS)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.server = socket.create_connection(self.server_address, TIMEOUT_SECONDS)
        self.held_record = b""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        self.server.close()

    def hold_request(self) -> None:
        """Forwards one connection until its first long request, and disconnects its client."""
        encrypted_record_count = 0
        with self.listener.accept()[0] as client:
            while readable := select.select([client, self.server], [], [], TIMEOUT_SECONDS)[0]:
                if client not in readable:
                    client.sendall(self.server.recv(1 << 16))
                    continue
                header = client.recv(TLS_HEADER_SIZE, socket.MSG_WAITALL)
                record = header + client.recv(int.from_bytes(header[3:]), socket.MSG_WAITALL)
                encrypted_record_count += header[0] == ENCRYPTED_RECORD_TYPE
                if (
                    encrypted_record_count > HANDSHAKE_RECORD_COUNT
                    and len(record) >= MIN_HELD_RECORD_SIZE
                ):
                    self.held_record = record
                    return
                self.server.sendall(record)
        raise TimeoutError(f"no request within timeout_seconds={TIMEOUT_SECONDS}")

    def deliver_request(self) -> None:
        """Sends the held request, and discards its answer."""
        self.server.sendall(self.held_record)
        while True:
            assert self.server.recv(1 << 16), "the coordinator has closed the connection"
            if not select.select([self.server], [], [], INACTIVITY_SECONDS)[0]:
                return

    def allow_retry(self) -> None:
        """Forwards all further connections."""

        def accept_connections() -> None:
            with contextlib.suppress(OSError):
                while True:
                    forward_bytes(
                        self.listener.accept()[0], socket.create_connection(self.server_address)
                    )

        threading.Thread(target=accept_connections, daemon=True).start()
