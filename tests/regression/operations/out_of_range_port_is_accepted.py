"""OPS14: a value out of range is refused before any configuration changes.

`--node-option metrics_address=127.0.0.1:99999` is accepted and written to every node's file. No
node starts after the next restart. With --control the option is a valid cache size.
"""

from common import IS_CONTROL, get_last_line, run_reproducer

from harness import Cluster


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "store"))
    option = "cache_size_bytes=1000000" if IS_CONTROL else "metrics_address=127.0.0.1:99999"
    command = ["cluster", "up", cluster.directory]
    result = cluster.run_command(*command, f"--node-option={option}", check=False)
    if result.returncode != 0:
        return False, f"the option was refused: {get_last_line(result.stderr)}"
    cluster.stop_cluster()
    result = cluster.run_command(*command, check=False)
    return result.returncode != 0, (
        f"{option} was accepted; the next start exits with {result.returncode} "
        f"{get_last_line(result.stderr, 150)}"
    )


run_reproducer(check_promise)
