"""MEM7: the responses that paused clients do not receive take any amount of a server's memory.

Two connections of one reader request 2 MB 700 times each, and receive nothing. The coordinator must
stay small, and still serve that reader and another one. With --control they request it 10 times.
"""

import contextlib
import re
from pathlib import Path

from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

from harness import wait_until
from harness.rpc import (
    BUSY,
    FRAME_HEADER,
    REQUEST_HEADER,
    REQUEST_KIND,
    UNAVAILABLE,
    WIRE_VERSION,
    call_method,
    encode_fields,
    fetch_final_response,
    fetch_response,
    open_connection,
)
from harness.users import add_user

CONTIG = "c" * 200
METHOD = "FindGenesRequest"
REQUEST = encode_fields({1: b"U6"})
MAX_GROWTH_MIB = 1500
QUORUM_ERROR = re.compile(rb"has no quorum|too few coordinators have voted")


def encode_call(call_id):
    name = f"fidelis.proto.{METHOD}".encode()
    sizes = (len(name), REQUEST_HEADER.size, len(REQUEST), 0)
    header = FRAME_HEADER.pack(b"FD", WIRE_VERSION, REQUEST_KIND, 0, *sizes, call_id)
    return header + name + REQUEST + REQUEST_HEADER.pack(600_000, call_id, 0)


def read_peak_mib(cluster):
    (process_id,) = cluster.get_process_ids("machine-00", "coordinator")
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10


def check_promise(directory, is_control):
    with start_cluster(directory / "cluster") as cluster, contextlib.ExitStack() as exit_stack:

        def connect_user(user):
            return exit_stack.enter_context(open_connection(cluster, "coordinator", user / "user"))

        header_lines = [f"##contig=<ID={CONTIG}>", GENOTYPE_DEFINITION]
        record = f"{CONTIG} 5 . A C . . . GT 0/1"
        cluster.ingest_batch("a", write_vcf(directory / "a.vcf", header_lines, ["A"], [record]))
        rows = (f"{CONTIG}\t{start}\t{start + 5}\tU6\n" for start in range(0, 100_000, 10))
        cluster.run_command("genes", "import", "-", input="".join(rows))
        paused_user, other_user = (add_user(cluster, name, "reader") for name in ("ada", "bob"))
        connection = connect_user(paused_user)
        _, response = fetch_final_response(connection, METHOD, REQUEST)
        require_condition(len(response) > 2e6, f"size_bytes={len(response)}")
        start_mib = read_peak_mib(cluster)
        for _ in range(2):
            call_ids = range(1, 11 if is_control else 701)
            connect_user(paused_user).sendall(b"".join(map(encode_call, call_ids)))
        # A user's calls run in order, so the earlier ones have run when these have.
        for _ in range(3):
            call_method(connection, "ListFreezesRequest")

        violations = []
        other_connection = connect_user(other_user)

        def is_other_user_served():
            code, message = fetch_response(other_connection, METHOD, REQUEST)
            # Late votes cause retryable errors too.
            if code != 0 and (code not in (UNAVAILABLE, BUSY) or not QUORUM_ERROR.search(message)):
                violations.append(f"another user got {code=} {message=}")
            return code == 0

        wait_until(lambda: is_other_user_served() or violations)
        wait_until(lambda: call_method(connection, METHOD, REQUEST) == 0)
        growth_mib = read_peak_mib(cluster) - start_mib
        print(f"{growth_mib=}")
        if growth_mib > MAX_GROWTH_MIB:
            violations.append(f"unsent responses took {growth_mib} MiB of a coordinator")
        return violations


run_reproducer(check_promise, "unsent responses are bounded, and every user is served")
