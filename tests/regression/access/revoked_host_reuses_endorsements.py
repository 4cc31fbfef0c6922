"""SEC7: a node that reaches no voter accepts endorsements from before its caller's revocation.

The node is paused during the revocation, and the claim follows the longest server lease.
With --control, the host asks for the endorsements after its revocation.
"""

import signal
import time

from common import require_condition, run_reproducer, start_cluster
from isolated_node import LOST_MACHINE, MACHINE, call_node, endorse_nonce, fetch_claim_nonce

from harness import wait_until
from harness.rpc import encode_fields, parse_fields

SERVER_LEASE_SECONDS = 60


def check_promise(directory, is_control):
    with start_cluster(directory / "cluster") as cluster:
        endorsers = sorted(set(cluster.get_machine_names()) - {MACHINE})
        cluster.stop_cluster()
        config_path = cluster.directory / "config" / MACHINE / "node-0.toml"
        with cluster.start_command("node", "--config", config_path) as node:
            try:
                wait_until(lambda: call_node(cluster, "machine-01", "ListRecordsRequest") == 0)
                nonce = fetch_claim_nonce(cluster)
                lease_end_time = time.monotonic() + SERVER_LEASE_SECONDS
                node.send_signal(signal.SIGSTOP)
                cluster.start_cluster("--no-wait", "--only", ",".join(endorsers))
                wait_until(
                    lambda: len(parse_fields(endorse_nonce(cluster, nonce, endorsers))[3]) >= 4
                )
                endorsements = endorse_nonce(cluster, nonce, endorsers)
                cluster.run_command("user", "revoke", "--machine", LOST_MACHINE)
                if is_control:
                    endorsements = endorse_nonce(cluster, nonce, endorsers)
                for _ in range(2):
                    cluster.kill_machines(endorsers)
                node.send_signal(signal.SIGCONT)
                time.sleep(max(0, lease_end_time - time.monotonic()))
                error_code = call_node(cluster, LOST_MACHINE, "ListRecordsRequest")
                require_condition(
                    error_code == 0, f"the node has learned of the revocation: {error_code=}"
                )
                claim = encode_fields({1: 1}) + endorsements
                error_code = call_node(cluster, LOST_MACHINE, "ClaimEpochRequest", claim)
            finally:
                node.kill()
    return ["the node accepted the fence"] if error_code == 0 else []


run_reproducer(check_promise, "the node refuses the endorsements")
