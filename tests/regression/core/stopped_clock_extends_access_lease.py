"""SEC5: a node that was suspended for 2 minutes serves users by its former access list.

Its CLOCK_MONOTONIC stands still during the pause, and its wall clock advances. No coordinator
answers when it resumes. --control advances both clocks.
"""

import signal
import struct
import time

from common import IS_CONTROL, compile_library, kill_all_machines, run_reproducer, signal_servers
from stopped_clock import LIBRARY_SOURCE

from harness import Cluster
from harness.users import add_user, call_server

MACHINE = "machine-00"
SUSPEND_NANOSECONDS = 120 * 10**9


def check_promise(directory, exit_stack):
    (directory / MACHINE).write_bytes(bytes(16))
    environment = {
        "LD_PRELOAD": str(compile_library(directory, LIBRARY_SOURCE)),
        "CLOCK_DIRECTORY": str(directory),
        "CLOCK_SERVER": "node",
    }
    cluster = exit_stack.enter_context(Cluster(directory / "cluster", environment=environment))
    exit_stack.callback(kill_all_machines, cluster)
    credentials = add_user(cluster, "departed", "reader") / "user"
    assert call_server(cluster, "node-0", credentials) == 0

    # A revocation would wait in the paused node's socket, which a suspended machine lacks. So the
    # script leaves it out: to the node, the result is the same.
    signal_servers(cluster, [MACHINE], ["node-0"], signal.SIGSTOP)
    pause_time = time.monotonic_ns()
    machines = cluster.get_machine_names()
    cluster.wait_for_exit(signal_servers(cluster, machines, ["coordinator"], signal.SIGKILL))
    offset = -SUSPEND_NANOSECONDS if IS_CONTROL else time.monotonic_ns() - pause_time
    with open(directory / MACHINE, "r+b") as file:
        file.write(struct.pack("<qq", offset, -SUSPEND_NANOSECONDS))
    signal_servers(cluster, [MACHINE], ["node-0"], signal.SIGCONT)
    error_code = call_server(cluster, "node-0", credentials)
    return error_code == 0, f"120 s after its last confirmation, the node answers {error_code=}"


run_reproducer(check_promise)
