"""P5, AVL1: scans succeed while up to 3 machines are down, also if the inventory has host names.

The nodes advertise host names. Machines are killed one by one, and the name server stops answering
for their names, as a forwarding server without an upstream does after a lease ends. The other names
still resolve at once. In the control the lookup of a dead machine fails at once, with NXDOMAIN.

With `--first-server-down`, all machines run and the first of two name servers is silent, so that
each lookup succeeds after the resolver's default 5 s. Needs root, for private namespaces.
"""

import ctypes
import re
import socket
import struct
import subprocess
import sys
import threading
import time

from common import IS_CONTROL, format_header, format_record, get_last_line, run_check, write_vcf
from network import enter_private_network

from harness import run_program, wait_until

CLONE_NEWNS = 0x20000
SAMPLES = [f"S{number}" for number in range(448)]
SITE_COUNT = 200
TIMEOUT = 300 if "--long" in sys.argv else 70
IS_FIRST_SERVER_DOWN = "--first-server-down" in sys.argv


class NameServer:
    """Answers 127.0.0.1 for every name."""

    def __init__(self, address):
        self.ignored_labels = []
        self.unknown_labels = []
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.answer_queries, daemon=True).start()

    def answer_queries(self):
        while True:
            query, peer = self.socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            if any(label in question for label in self.ignored_labels):
                continue
            is_unknown = any(label in question for label in self.unknown_labels)
            answer = b""
            if question.endswith(b"\0\1\0\1") and not is_unknown:
                answer = struct.pack("!HHHIH4B", 0xC00C, 1, 1, 60, 4, 127, 0, 0, 1)
            counts = struct.pack("!5H", 0x8183 if is_unknown else 0x8180, 1, bool(answer), 0, 0)
            self.socket.sendto(query[:2] + counts + question + answer, peer)


def check_scans(cluster, directory):
    assert has_private_network and ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, (
        "cannot create a namespace"
    )
    run_program("mount", "--make-rprivate", "/")
    (directory / "resolv.conf").write_text("nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
    run_program("mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf")
    servers = [NameServer("127.0.0.53"), NameServer("127.0.0.54")]

    cluster.stop_cluster()
    for machine in cluster.get_machine_names():
        path = cluster.directory / "config" / machine / "node-0.toml"
        pattern = r'(advertise_address = ")127\.0\.0\.1'
        path.write_text(re.sub(pattern, rf"\1{machine}.test", path.read_text()))
    cluster.run_command("cluster", "up", cluster.directory, "--no-wait")

    def has_host_names():
        return cluster.run_command("status", "--json", check=False).stdout.count(".test:") == 7

    wait_until(has_host_names, description="the nodes' host names")
    cells = ["0/1", "0/0"] * (len(SAMPLES) // 2)
    records = (format_record("chr1", position + 1, cells) for position in range(SITE_COUNT))
    path = write_vcf(directory / "in.vcf", format_header(["chr1"], SAMPLES), records)
    cluster.ingest_batch("week-1", "--samples-per-tile=32", path, wait=True)
    expected = cluster.run_command("view", "-H").stdout

    if IS_FIRST_SERVER_DOWN:
        servers[0].ignored_labels = [] if IS_CONTROL else [b"test"]
        return check_view(cluster, expected)
    for down_count, machine in enumerate(cluster.get_machine_names()[:3], 1):
        cluster.kill_machines([machine])
        for server in servers:
            labels = server.unknown_labels if IS_CONTROL else server.ignored_labels
            labels.append(machine.encode())
        if failure := check_view(cluster, expected):
            return f"with {down_count} of 7 machines down, {failure}"
    return None


def check_view(cluster, expected):
    start_time = time.monotonic()
    try:
        result = cluster.run_command("view", "-H", "--threads=2", check=False, timeout=TIMEOUT)
    except subprocess.TimeoutExpired as error:
        row_count = len((error.stdout or b"").splitlines())
        return f"view was unfinished after {TIMEOUT} s, with {row_count} of {SITE_COUNT} rows"
    print(f"exit_code={result.returncode} seconds={time.monotonic() - start_time:.1f}")
    if result.returncode == 0 and result.stdout == expected:
        return None
    return f"view exited with {result.returncode}: {get_last_line(result)}"


with enter_private_network() as has_private_network:
    run_check(check_scans)
