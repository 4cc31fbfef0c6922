"""SEC7: a revoked host reads the new grant keys through a voter that missed the revocation.

One voter is partitioned while `user revoke --machine` runs. When it returns, its etcd member
catches up before it restarts, and serves a connection from before. --control has no partition.
"""

import base64
import contextlib
import http.client
import json
import time

import partitions
from common import IS_CONTROL, run_reproducer, start_faulty_cluster

from harness.etcd_gateway import call_etcd, open_etcd_connection

KEYS_REQUEST = {"key": base64.b64encode(b"grant_keys").decode(), "serializable": True}


def read_grant_keys(connection):
    connection.request("POST", "/v3/kv/range", json.dumps(KEYS_REQUEST))
    return json.load(connection.getresponse()).get("kvs")


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 8))
    cluster, voter, revoked_machine = faults.cluster, "machine-06", "machine-07"
    connection = open_etcd_connection(cluster, voter, revoked_machine)
    former_keys = read_grant_keys(connection)
    if not IS_CONTROL:
        partitions.isolate_from_servers(faults, [voter], faults.get_other_machines([voter]))
    cluster.run_command("user", "revoke", "--machine", revoked_machine)
    new_keys = call_etcd(cluster, "machine-00", "kv/range", KEYS_REQUEST)["kvs"]
    assert former_keys and new_keys != former_keys
    faults.packet_filter.remove_rules()

    read_count, deadline = 0, time.monotonic() + 60
    with contextlib.suppress(OSError, http.client.HTTPException):
        while time.monotonic() < deadline:
            read_count += read_grant_keys(connection) == new_keys
            time.sleep(0.01)
    time.sleep(10)
    are_keys_kept = call_etcd(cluster, "machine-00", "kv/range", KEYS_REQUEST)["kvs"] == new_keys
    return read_count > 0 and are_keys_kept, f"new grant keys: {read_count=} {are_keys_kept=}"


run_reproducer(check_promise)
