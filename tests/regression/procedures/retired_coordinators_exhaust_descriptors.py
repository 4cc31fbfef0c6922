"""AVL9, OPS5: a client with a low `ulimit -n` never gets past 200 retired coordinators.

A host that is switched off answers no SYN, which a listener with a full backlog emulates. With
--control the client may open 1,024 files.
"""

import resource
import socket
import tomllib

from common import IS_CONTROL, get_last_line, run_reproducer

from harness import Cluster, run_program
from harness.client_config import write_client_config
from harness.small_vcf import write_small_vcf

RETIRED_HOST_COUNT = 200
DESCRIPTOR_LIMIT = 1024 if IS_CONTROL else 64


def open_unreachable_port(exit_stack):
    listener = exit_stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0))
    exit_stack.enter_context(socket.create_connection(listener.getsockname()))
    return f"127.0.0.1:{listener.getsockname()[1]}"


def check_promise(directory, exit_stack):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    addresses = [open_unreachable_port(exit_stack) for _ in range(RETIRED_HOST_COUNT)]
    addresses += tomllib.loads(cluster.config_path.read_text())["coordinators"]
    config_option = f"--config={write_client_config(cluster, addresses)}"
    program = ("prlimit", f"--nofile={DESCRIPTOR_LIMIT}", cluster.program_path)
    failures = []
    for command in (("view", "--threads=2"), ("freeze", "create", "first")):
        result = run_program(*program, *command, config_option, check=False)
        if result.returncode != 0:
            failures.append(f"`{command[0]}`: {get_last_line(result.stderr)}")
    return bool(failures), "; ".join(failures) or "a read and a write succeeded"


run_reproducer(check_promise)
