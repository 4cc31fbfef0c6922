"""Brings etcd into the state of a cluster that has run for days."""

import base64
import contextlib
import glob
import json
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, wait_until
from harness.etcd_gateway import call_etcd, find_etcd_leader, open_etcd_connection

WRITER_COUNT = 16
ENTRIES_PER_WRITER = 100
ABSENT_KEY = {"key": base64.b64encode(b"test/absent").decode()}


def compact_revisions(cluster: Cluster, machines: list[str]) -> None:
    """Discards all revisions but the current one, through a member on one of `machines`."""

    def compact_through(machine: str) -> bool:
        header = call_etcd(cluster, machine, "kv/range", ABSENT_KEY).get("header")
        request = header and {"revision": header["revision"], "physical": True}
        return bool(request and call_etcd(cluster, machine, "kv/compaction", request))

    wait_until(lambda: any(map(compact_through, machines)), description="a compaction")


def compact_raft_log(cluster: Cluster) -> None:
    """Appends entries that change no key until the leader has written a snapshot file."""

    def append_entries(machine: str) -> None:
        with contextlib.closing(open_etcd_connection(cluster, machine)) as connection:
            for _ in range(ENTRIES_PER_WRITER):
                connection.request("POST", "/v3/kv/deleterange", json.dumps(ABSENT_KEY).encode())
                connection.getresponse().read()

    def find_snapshot_or_append() -> bool:
        leader = find_etcd_leader(cluster)
        # Path.glob() raises if the supervisor deletes a directory during the listing.
        if glob.glob(
            "etcd/**/*.snap", root_dir=cluster.get_machine_directory(leader), recursive=True
        ):
            return True
        with ThreadPoolExecutor(WRITER_COUNT) as executor, contextlib.suppress(OSError):
            list(executor.map(append_entries, [leader] * WRITER_COUNT))
        return False

    wait_until(find_snapshot_or_append, 180, "a snapshot of the Raft log")
