"""Adds users to a cluster, and acts as them."""

import contextlib
import ssl
import subprocess
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.rpc import UNAVAILABLE as UNAVAILABLE
from harness.rpc import fetch_final_response, fetch_response, open_connection

SERVERS = ["node-0", "coordinator"]
# include/fidelis/result.h.
PERMISSION_DENIED, UNSUPPORTED = 6, 13
# Answered with success for any role.
HARMLESS_METHODS = {"node-0": "ReadChunksRequest", "coordinator": "GetMembershipRequest"}


def add_user(cluster: Cluster, name: str, role: str, *arguments: object) -> Path:
    directory = cluster.directory / "users" / name
    cluster.run_command(
        "user", "add", name, "--role", role, "--output-directory", directory, *arguments
    )
    return directory


def run_as(
    cluster: Cluster, user_directory: Path, *arguments: object
) -> subprocess.CompletedProcess[Any]:
    return cluster.run_command(*arguments, "--config", user_directory / "client.toml", check=False)


def list_users(cluster: Cluster) -> dict[str, dict[str, str]]:
    """Returns the columns of `fidelis user list` by name."""
    lines = cluster.run_command("user", "list").stdout.splitlines()
    header, *rows = (line.split("\t") for line in lines)
    return {row[0]: dict(zip(header, row, strict=True)) for row in rows}


def call_server(
    cluster: Cluster, server: str, credentials: Path | None, machine: str = "machine-00"
) -> int | None:
    """Returns the result of call_method() for a harmless request on a new connection.

    A change of the access list closes a refused peer's connection, possibly before its request is
    answered. So None means that three connections in a row were closed.
    """
    # A node's retryable errors show the state of its access lease.
    send_call = fetch_final_response if server == "coordinator" else fetch_response
    for closed_count in range(3):
        with open_connection(cluster, server, credentials, machine) as connection:
            if (code := send_call(connection, HARMLESS_METHODS[server])[0]) is not None:
                assert code != 0 or closed_count == 0, f"{server=} disconnected a permitted peer"
                return code
    return None


def call_servers(
    cluster: Cluster, credentials: Path | None, machine: str = "machine-00"
) -> list[int | None]:
    return [call_server(cluster, server, credentials, machine) for server in SERVERS]


def open_served_connections(
    stack: contextlib.ExitStack, cluster: Cluster, credentials: Path
) -> list[ssl.SSLSocket]:
    """Returns a connection to each of SERVERS, on which a call has succeeded."""
    connections = []
    for server in SERVERS:
        connections.append(stack.enter_context(open_connection(cluster, server, credentials)))
        assert fetch_final_response(connections[-1], HARMLESS_METHODS[server])[0] == 0
    return connections


def wait_for_close(connections: list[ssl.SSLSocket]) -> None:
    """Raises TimeoutError if a server keeps its connection open."""
    for connection in connections:
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            assert connection.recv(1) == b""
