"""Measures the traffic between a command and the coordinators."""

import socket
import socketserver
import threading

from harness.client_config import write_client_config
from harness.cluster import Cluster
from harness.delaying_proxy import forward_bytes
from harness.deployment import read_server_config


def count_coordinator_bytes(cluster: Cluster, *arguments: object) -> int:
    """Runs `fidelis ARGUMENTS` through a proxy of one coordinator, and counts both directions."""
    address = read_server_config(cluster, "machine-00", "coordinator")["listen_address"]
    host, _, port = address.partition(":")
    sizes: list[int] = []

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            sizes.append(forward_bytes(self.request, socket.create_connection((host, int(port)))))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            config_path = write_client_config(cluster, [f"127.0.0.1:{server.server_address[1]}"])
            cluster.run_command(*arguments, "--config", config_path)
        finally:
            server.shutdown()
    return sum(sizes)
