"""Port 99999 in the node option `coordinators` is written to every node's file (OPS14).

The control gives that port to `metrics_address`.
"""

from common import run_reproducer


def check_promise(cluster, _directory, is_control):
    option = 'metrics_address="{}"' if is_control else 'coordinators=["{}"]'
    argument = "--node-option=" + option.format("127.0.0.1:99999")
    result = cluster.run_command("cluster", "up", cluster.directory, argument, check=False)
    if result.returncode != 0:
        return False, result.stderr.strip()
    cluster.stop_cluster()
    result = cluster.run_command("cluster", "up", cluster.directory, "--timeout=30", check=False)
    return True, f"it was accepted; the restart has exit_code={result.returncode} {result.stderr!r}"


run_reproducer(check_promise)
