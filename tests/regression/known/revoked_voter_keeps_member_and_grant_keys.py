"""SEC7: a revoked voter writes through its own etcd member, and its grant keys stay valid.

The revoked voter is a follower, or with --leader etcd's leader. Scans and ingests run meanwhile,
and must succeed. --control revokes a reader instead, after which both must still be accepted.
"""

import concurrent.futures
import itertools
import sys
import time

from common import IS_CONTROL, run_reproducer

from harness import wait_until
from harness.etcd_gateway import call_etcd, find_etcd_leader
from harness.raw_reader import SERVED, RawReader
from harness.small_vcf import write_small_vcf
from harness.users import add_user


def ingest_sample(cluster, directory, name):
    cluster.ingest_batch(name, write_small_vcf(directory / f"{name}.vcf", [name]))


def move_leadership(cluster, machine):
    status = call_etcd(cluster, machine, "maintenance/status")
    request = {"targetID": status.get("header", {}).get("member_id")}
    call_etcd(cluster, find_etcd_leader(cluster), "maintenance/transfer-leadership", request)
    return find_etcd_leader(cluster) == machine


def check_promise(cluster, directory):
    ingest_sample(cluster, directory, "first")
    cluster.wait_for_chunks()
    expected = cluster.view_records("-s", "first")
    add_user(cluster, "departed", "reader")
    reader = RawReader(cluster, "reader")
    tile, grant = reader.plan_tile("first")
    assert reader.read_page(tile, grant) == SERVED
    machine = "machine-05" if tile[0] == "machine-06" else "machine-06"
    wait_until(
        lambda: move_leadership(cluster, machine if "--leader" in sys.argv else "machine-00")
    )

    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        target = "departed" if IS_CONTROL else f"--machine={machine}"
        revocation = executor.submit(cluster.run_command, "user", "revoke", target)
        for index in itertools.takewhile(lambda _: not revocation.done(), itertools.count()):
            ingest_sample(cluster, directory, f"later-{index}")
            assert cluster.view_records("-s", "first") == expected
        revocation.result()
    print(f"the revocation took {time.monotonic() - start_time:.1f} s")
    accepts_grant = reader.read_page(tile, grant) == SERVED
    # Another key stands for a host that does not apply its own revocation to its own member.
    accepts_write = bool(
        call_etcd(cluster, machine, "kv/deleterange", {"key": "YWJzZW50"}, "machine-00")
    )
    assert reader.read_page(*reader.plan_tile("first")) == SERVED
    assert not IS_CONTROL or (accepts_grant and accepts_write)
    return (accepts_grant or accepts_write) and not IS_CONTROL, f"{accepts_grant=} {accepts_write=}"


run_reproducer(check_promise)
