"""P5, API1: a process refuses one cluster's servers for the names that another cluster has revoked.

Cluster `old` retires 7 of its 14 machines. The same Python process then reads an unrelated, healthy
cluster with the default machine names. With --control the retired machines are not revoked.
"""

import time

from common import IS_CONTROL, run_reproducer

import fidelis
from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    input_path = write_small_vcf(directory / "a.vcf", ["A", "B"])
    with Cluster(directory / "old", 14) as cluster:
        cluster.ingest_batch("a", input_path)
        for machine in cluster.get_machine_names()[:7]:
            cluster.run_command("admin", "drain", machine)
            cluster.kill_machines([machine])
            if not IS_CONTROL:
                cluster.run_command("user", "revoke", "--machine", machine)
        client = fidelis.Client(cluster.config_path)
        client.read()
        # The client polls the revocations in the background.
        time.sleep(2)
    cluster = exit_stack.enter_context(Cluster(directory / "new"))
    cluster.ingest_batch("a", input_path)
    cluster.view_records("--threads=2")
    try:
        fidelis.Client(cluster.config_path).read()
    except fidelis.FidelisError as error:
        return True, f"the CLI reads the second cluster, but Python raises: {error}"
    return False, "Python reads both clusters"


run_reproducer(check_promise)
