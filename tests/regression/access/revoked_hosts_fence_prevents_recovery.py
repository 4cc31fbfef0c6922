"""SEC7: a revoked host claims the highest epoch number on a node that missed the revocation.

No number is then left for a recovery. With --control, the node is running during the revocation.
"""

import time

from common import require_condition, run_reproducer, start_cluster
from isolated_node import isolate_node

from harness import wait_until
from harness.rpc import encode_fields


def check_promise(directory, is_control):
    with start_cluster(directory / "cluster") as cluster:
        cluster.run_command("freeze", "create", "earlier")
        with isolate_node(cluster, is_control) as call_node:
            unix_seconds = int(time.time())
            granted_numbers = [
                number
                for number in (1, *range(unix_seconds - 1, unix_seconds + 5), 2**32 - 1)
                if call_node("ClaimEpochRequest", encode_fields({1: number})) == 0
            ]
        require_condition(bool(granted_numbers) != is_control, f"{granted_numbers=}")
        if granted_numbers:
            wait_until(
                lambda: "recover-catalog" in cluster.run_command("batches", check=False).stderr
            )
        result = cluster.run_command("admin", "recover-catalog", "--timeout=90", check=False)
        if result.returncode != 0:
            return [f"no recovery after {granted_numbers=}: {result.stderr.strip()}"]
        cluster.run_command("freeze", "create", "later")
        assert "earlier" in cluster.run_command("freeze", "list").stdout
    return []


run_reproducer(check_promise, "a recovery overcomes the revoked host's fence")
