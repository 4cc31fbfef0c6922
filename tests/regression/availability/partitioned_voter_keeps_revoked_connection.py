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

from harness import wait_until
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
    assert former_keys

    def find_other_keys(excluded_keys):
        keys = call_etcd(cluster, "machine-00", "kv/range", {"key": KEYS_REQUEST["key"]}).get("kvs")
        return keys if keys not in excluded_keys else None

    new_keys = wait_until(lambda: find_other_keys([]))
    assert new_keys != former_keys
    faults.packet_filter.remove_rules()

    # A read races with the member's restart, so the keys count as exposed even if none succeeds.
    exposed_keys = [] if IS_CONTROL else [new_keys]
    deadline = time.monotonic() + 60
    with contextlib.suppress(OSError, http.client.HTTPException):
        while time.monotonic() < deadline:
            exposed_keys.append(read_grant_keys(connection))
            time.sleep(0.01)
    try:
        wait_until(lambda: find_other_keys(exposed_keys))
    except TimeoutError:
        return True, "the exposed grant keys stay in use"
    return False, "the revoked host has not read the grant keys in use"


run_reproducer(check_promise)
