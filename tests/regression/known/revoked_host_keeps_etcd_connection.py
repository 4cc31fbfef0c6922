"""SEC7: a revoked host writes to etcd through a connection that it opened earlier.

With --control it connects after the revocation.
"""

import base64
import contextlib
import http
import json
import time

from common import IS_CONTROL, run_reproducer

from harness import wait_until
from harness.etcd_gateway import open_etcd_connection

REQUEST = json.dumps({"key": base64.b64encode(b"absent").decode()})


def delete_key(connection):
    with contextlib.suppress(OSError):
        connection.request("POST", "/v3/kv/deleterange", REQUEST)
        with connection.getresponse() as response:
            response.read()
            return response.status == http.HTTPStatus.OK
    return False


def check_promise(cluster, _):
    def open_connection():
        return open_etcd_connection(cluster, "machine-00", client_machine="machine-06")

    wait_until(lambda: delete_key(open_connection()))
    connection = open_connection()
    assert delete_key(connection)
    cluster.run_command("user", "revoke", "--machine=machine-06")
    wait_until(lambda: not delete_key(open_connection()))
    time.sleep(5)
    is_accepted = delete_key(open_connection() if IS_CONTROL else connection)
    return is_accepted, f"a write of the revoked host has {is_accepted=}"


run_reproducer(check_promise)
