"""MEM7, SEC2: one request of a reader, within the 64 MiB frame limit, exhausts a server's memory.

docs/operations.md: a node needs "2 GB and the cache", and a coordinator "4 GB of RAM".
docs/format/wire.md bounds a connection at "128 MiB of open requests".

The request repeats an empty element, which takes 2 bytes on the wire and over 100 once parsed. Each
server gets RLIMIT_DATA for its documented memory on top of what it already has, which stands in for
the machine's size and protects the test host. With --control, the requests have 10,000 elements.
"""

import re
import resource
import time
from pathlib import Path

from common import run_reproducer, start_cluster

from harness.rpc import fetch_response, open_connection
from harness.users import add_user

CACHE_SIZE_BYTES = 256 << 20
CASES = [
    ("machine-00", "node-0", "ReadChunksRequest", 2 * 10**9 + CACHE_SIZE_BYTES),
    ("machine-01", "coordinator", "PlanScanRequest", 4 * 10**9),
]


def read_memory_bytes(process_id, key):
    return (
        int(re.search(rf"{key}:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) << 10
    )


def check_promise(directory, is_control):
    request = b"\x0a\x00" * (10_000 if is_control else (32 << 20) - 100)
    violations = []
    options = {"cache_size_bytes": CACHE_SIZE_BYTES}
    with start_cluster(directory / "cluster", node_options=options) as cluster:
        credentials = add_user(cluster, "reader", "reader") / "user"
        for machine, server, method, memory_bytes in CASES:
            (process_id,) = cluster.get_process_ids(machine, server)
            limit_bytes = read_memory_bytes(process_id, "VmData") + memory_bytes
            resource.prlimit(process_id, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
            resource.prlimit(process_id, resource.RLIMIT_CORE, (0, 0))
            with open_connection(cluster, server, credentials, machine) as connection:
                code, response = fetch_response(connection, method, request)
            time.sleep(3)
            outcome = f"a reader's {method} of size_bytes={len(request)}"
            if not cluster.is_process_running(process_id):
                log = (cluster.directory / "logs" / f"{machine}.{server}.log").read_text()
                violations.append(f"{outcome} ended the {server}: {log.splitlines()[-1][-100:]}")
                continue
            peak_bytes = read_memory_bytes(process_id, "VmHWM")
            print(f"{server}: {code=} {response[:70]} {peak_bytes=}")
            if peak_bytes > 0.8 * memory_bytes:
                violations.append(f"{outcome} took {peak_bytes=} of the {server}'s {memory_bytes=}")
            cluster.kill_machines([machine])
    return violations


run_reproducer(check_promise, "both servers answer with an error, within their memory")
