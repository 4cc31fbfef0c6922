"""OPS2: after a host's retirement, `cluster up` reports a lost catalog, although it serves.

With --control the host is drained, but not revoked.
"""

from common import IS_CONTROL, run_reproducer

from harness import Cluster

RETIRED_MACHINE = "machine-07"


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "store", machine_count=8))
    cluster.run_command("admin", "drain", RETIRED_MACHINE)
    cluster.kill_machines([RETIRED_MACHINE])
    if not IS_CONTROL:
        cluster.run_command("user", "revoke", "--machine", RETIRED_MACHINE)
    result = cluster.run_command("cluster", "up", cluster.directory, check=False)
    cluster.run_command("batches")
    is_violated = result.returncode != 0 or "recover-catalog" in result.stderr
    return is_violated, f"exit_code={result.returncode}: {result.stderr.splitlines()[0]}"


run_reproducer(check_promise)
