"""SEC7: a revoked host claims the highest epoch number on a node that missed the revocation.

No number is then left for a recovery. Its own node and those of 3 such machines endorse the claim.
With --control, those are running during the revocation.
"""

import time

from common import require_condition, run_reproducer, start_cluster
from isolated_node import LOST_MACHINE, MACHINE, endorse_nonce, fetch_claim_nonce, isolate_node

from harness import wait_until
from harness.rpc import encode_fields

ENDORSERS = (MACHINE, LOST_MACHINE, "machine-07", "machine-08")


def collect_endorsements(cluster, machines=ENDORSERS, host=LOST_MACHINE, target=MACHINE):
    """Returns the fields of a ClaimEpochRequest of `host` for the node of `target`."""
    return endorse_nonce(cluster, fetch_claim_nonce(cluster, target), machines, host)


def check_promise(directory, is_control):
    with start_cluster(directory / "cluster", machine_count=10) as cluster:
        cluster.run_command("freeze", "create", "earlier")
        with isolate_node(cluster, is_control, ENDORSERS) as call_node:
            for options in (
                {"machines": 2 * ENDORSERS[:3]},
                {"host": "machine-01"},
                {"target": LOST_MACHINE},
            ):
                claim = encode_fields({1: 1}) + collect_endorsements(cluster, **options)
                if call_node("ClaimEpochRequest", claim) == 0:
                    return [f"the node accepted the endorsements of {options}"]
            endorsements = collect_endorsements(cluster)
            unix_seconds = int(time.time())
            granted_numbers = [
                number
                for number in (1, *range(unix_seconds - 1, unix_seconds + 5), 2**32 - 1)
                if call_node("ClaimEpochRequest", encode_fields({1: number}) + endorsements) == 0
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
