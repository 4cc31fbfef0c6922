"""Synchronizes the client hosts of one benchmark run."""

import argparse
import contextlib
import json
import socket
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, TextIO

from harness import wait_until

CONNECT_TIMEOUT = 300


def add_host_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("existing cluster").add_argument
    add_option("--config", type=Path, help="an administrator's client.toml")
    add_option("--fault-time", type=float, help="Unix time at which you inject the fault")
    add_option("--hosts", type=int, default=1, help="client hosts that run this command")
    add_option("--host-index", type=int, default=0, help="of this host")
    add_option("--leader", metavar="HOST:PORT", help="where host 0 listens for the other hosts")


def check_host_options(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> None:
    if not 0 <= arguments.host_index < arguments.hosts:
        parser.error(f"--host-index={arguments.host_index} must be below --hosts={arguments.hosts}")
    if arguments.hosts > 1 and not (arguments.config and arguments.leader):
        parser.error(f"--hosts={arguments.hosts} needs --config and --leader")
    if arguments.config and arguments.node_options:
        parser.error("--node-options does not apply to the cluster of --config")
    if arguments.fault_time and not arguments.config:
        parser.error("--fault-time needs --config")


def send_value(stream: TextIO, value: object) -> None:
    print(json.dumps(value), file=stream, flush=True)


def receive_value(stream: TextIO) -> Any:
    line = stream.readline()
    if not line:
        raise ConnectionError("another client host exited; see its error message")
    return json.loads(line)


class HostGroup:
    """Host 0, the leader, has a stream to each other host. All hosts must make the same calls."""

    def __init__(self, host_index: int, host_count: int, streams: Sequence[TextIO]) -> None:
        self.host_index = host_index
        self.host_count = host_count
        self.is_leader = host_index == 0
        self.streams = streams

    def gather_values(self, value: object = None) -> list[Any]:
        """A barrier that returns every host's JSON `value`, ordered by host index."""
        if not self.is_leader:
            send_value(self.streams[0], [self.host_index, value])
            return list(receive_value(self.streams[0]))
        values_by_index = dict([(0, value), *map(receive_value, self.streams)])
        if sorted(values_by_index) != list(range(self.host_count)):
            raise ValueError(
                f"host_indexes={sorted(values_by_index)} do not match host_count={self.host_count}"
            )
        values = [values_by_index[index] for index in range(self.host_count)]
        for stream in self.streams:
            send_value(stream, values)
        return values

    def choose_start_time(self, delay_seconds: float) -> float:
        """Returns the same Unix time on all hosts, whose clocks must be synchronized."""
        return float(max(self.gather_values(time.time()))) + delay_seconds


def connect_to_leader(host: str, port: int) -> socket.socket | None:
    with contextlib.suppress(ConnectionRefusedError):
        return socket.create_connection((host, port))
    return None


@contextlib.contextmanager
def open_host_group(host_index: int, host_count: int, leader_address: str) -> Iterator[HostGroup]:
    connections = []
    if host_count > 1:
        host, _, port = leader_address.rpartition(":")
        if host_index == 0:
            with socket.create_server((host, int(port)), backlog=host_count) as listener:
                listener.settimeout(CONNECT_TIMEOUT)
                connections = [listener.accept()[0] for _ in range(host_count - 1)]
        else:
            connection = wait_until(
                lambda: connect_to_leader(host, int(port)),
                CONNECT_TIMEOUT,
                f"a listener at leader_address={leader_address}",
            )
            assert connection
            connections = [connection]
    with contextlib.ExitStack() as stack:
        streams = [
            stack.enter_context(stack.enter_context(connection).makefile("rw"))
            for connection in connections
        ]
        yield HostGroup(host_index, host_count, streams)
