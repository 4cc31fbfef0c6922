"""P1, OPS11: a batch that an earlier release has left without an event is lost in a recovery.

An interrupted recovery of that release left a batch's keys in the next catalog. The script creates
that state: it recovers without the batch's records, and writes the keys back. --control keeps the
records.
"""

import base64
import re

from common import IS_CONTROL, delete_etcd_data, ingest_small_batch, run_reproducer

from harness import wait_until
from harness.etcd_gateway import call_etcd


def read_batch_keys(cluster):
    request = {"key": "AA==", "range_end": "AA=="}
    entries = wait_until(lambda: call_etcd(cluster, "machine-00", "kv/range", request))["kvs"]
    return {
        entry["key"]: entry["value"]
        for entry in entries
        if re.match(b"(batches|manifests|stripes)/", base64.b64decode(entry["key"]))
    }


def recover_catalog(cluster):
    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog", "--timeout=120")


def check_promise(cluster, directory):
    ingest_small_batch(cluster, directory, "first")
    ingest_small_batch(cluster, directory, "second")
    cluster.wait_for_chunks()
    expected = cluster.view_records()
    values = read_batch_keys(cluster)
    delete_etcd_data(cluster)
    pattern = "machines/*/chunks/*/records/"
    for name in [] if IS_CONTROL else ["event.0000000002.*", "watermark.*"]:
        for path in cluster.directory.glob(pattern + name):
            path.unlink()
    recover_catalog(cluster)
    writes = [
        {"request_put": {"key": key, "value": values[key]}}
        for key in sorted(values.keys() - read_batch_keys(cluster).keys())
    ]
    assert bool(writes) != IS_CONTROL
    wait_until(lambda: call_etcd(cluster, "machine-00", "kv/txn", {"success": writes}))

    cluster.stop_cluster()
    cluster.start_cluster()
    cluster.wait_for_chunks()
    assert cluster.view_records() == expected
    delete_etcd_data(cluster)
    recover_catalog(cluster)
    sample_count = len(cluster.run_command("samples").stdout.split())
    return cluster.view_records() != expected, f"after the next recovery, {sample_count=} of 10"


run_reproducer(check_promise)
