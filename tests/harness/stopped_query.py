"""Queries that are stopped at each response of their coordinator, so that the store can change."""

import contextlib
import select
import signal
import socket
import subprocess
import threading
from collections.abc import Iterator, Sequence

from harness.client_config import write_client_config
from harness.cluster import Cluster
from harness.commands import wait_until
from harness.deployment import read_server_config

# On a loaded machine, a query may stay stopped for longer than the timeout of its pending request.
TIMEOUT_ERROR = "no coordinator completed the request within"


class StoppedQuery:
    """Runs `command` through a proxy, which stops it before response `response_count`."""

    def __init__(self, cluster: Cluster, command: Sequence[object], response_count: int) -> None:
        address = read_server_config(cluster, "machine-00", "coordinator")["listen_address"]
        host, _, port = address.partition(":")
        listener = socket.create_server(("127.0.0.1", 0))
        config_path = write_client_config(cluster, [f"127.0.0.1:{listener.getsockname()[1]}"])
        self.is_stopped = False
        self.process = subprocess.Popen(
            [str(argument) for argument in [*command, "--config", config_path]],
            env=cluster.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self._proxy = threading.Thread(
            target=self._run_proxy, args=(listener, (host, int(port)), response_count)
        )
        self._proxy.start()

    def _run_proxy(
        self, listener: socket.socket, address: tuple[str, int], response_count: int
    ) -> None:
        peers: dict[socket.socket, socket.socket] = {}
        servers = set()
        with listener, contextlib.ExitStack() as sockets:
            while self.process.poll() is None:
                for source in select.select([listener, *peers], [], [], 0.05)[0]:
                    if source is listener:
                        client = sockets.enter_context(listener.accept()[0])
                        server = sockets.enter_context(socket.create_connection(address))
                        peers |= {client: server, server: client}
                        servers.add(server)
                        continue
                    if source not in peers:
                        continue
                    try:
                        if not (data := source.recv(1 << 20)):
                            raise ConnectionError
                        response_count -= source in servers
                        if response_count == 0 and not self.is_stopped:
                            self.process.send_signal(signal.SIGSTOP)
                            self.is_stopped = True
                        peers[source].sendall(data)
                    except OSError:
                        peers.pop(peers[source]).close()
                        peers.pop(source).close()

    def finish_query(self) -> subprocess.CompletedProcess[str]:
        self.process.send_signal(signal.SIGCONT)
        output, errors = self.process.communicate()
        return subprocess.CompletedProcess(self.process.args, self.process.wait(), output, errors)

    def close_query(self) -> None:
        with self.process:
            self.process.kill()
        self._proxy.join()


@contextlib.contextmanager
def start_stopped_queries(
    cluster: Cluster, command: Sequence[object], max_response_count: int
) -> Iterator[list[StoppedQuery]]:
    """Starts `command` once for each response after the first, and waits until all stop or end."""
    with contextlib.ExitStack() as stack:
        queries = []
        for response_count in range(2, max_response_count + 1):
            queries.append(StoppedQuery(cluster, command, response_count))
            stack.callback(queries[-1].close_query)
        wait_until(lambda: all(q.is_stopped or q.process.poll() is not None for q in queries))
        assert any(query.is_stopped for query in queries)
        yield queries


def check_single_snapshot(
    cluster: Cluster,
    commands: Sequence[Sequence[object]],
    changes: Sequence[Sequence[object]],
    max_response_count: int = 7,
) -> None:
    """Applies `changes` while each command is stopped at each response. Each must then give the
    output of one state of the store. Only a withdrawal may fail it, after its plan."""
    config_path = cluster.config_path

    def run_query(command: Sequence[object]) -> str:
        arguments = [str(argument) for argument in [*command, "--config", config_path]]
        return subprocess.check_output(arguments, env=cluster.environment, text=True)

    outputs = [{run_query(command)} for command in commands]
    has_withdrawal = any(change[0] == "withdraw" for change in changes)
    with contextlib.ExitStack() as stack:
        queries = [
            stack.enter_context(start_stopped_queries(cluster, command, max_response_count))
            for command in commands
        ]
        for change in changes:
            cluster.run_command(*change)
            for command, expected in zip(commands, outputs, strict=True):
                expected.add(run_query(command))
        for command_queries, expected in zip(queries, outputs, strict=True):
            for result in [query.finish_query() for query in command_queries]:
                if result.returncode == 0:
                    assert result.stdout in expected, result
                elif TIMEOUT_ERROR not in result.stderr:
                    assert has_withdrawal and "withdrawn during the scan" in result.stderr, result
