"""OPS11: `recover-catalog` reaches no node if the remaining coordinators are initial voters.

A rolling reboot turns the 7 initial voters into standbys, and their 7 successors are then lost. All
nodes keep running. With --control one successor remains.
"""

import signal
import time

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 14)
    initial_voters, successors = hosts[:7], hosts[7:]
    deployment.configure_hosts(hosts)
    deployment.install_files(hosts)
    deployment.start_hosts(initial_voters)
    deployment.start_hosts(successors, "coordinator")
    deployment.wait_for_hosts(7)
    deployment.run_command("user", "add", "ada", "--role=reader", "--output-directory", directory)
    for index in range(0, 7, 3):
        deployment.stop_hosts(initial_voters[index : index + 3], "coordinator")
        deployment.run_command("wait", "--timeout=300")
    deployment.start_hosts(initial_voters)
    # Several heartbeats and probes, from which the nodes and standbys learn the voters.
    time.sleep(5)

    lost_hosts = successors[1:] if IS_CONTROL else successors
    deployment.stop_hosts(lost_hosts, signal_number=signal.SIGKILL)
    result = deployment.run_command("admin", "recover-catalog", "--timeout=30", check=False)
    lacks_nodes = "machine_count=0" in result.stderr or "first heartbeats" in result.stderr
    if result.returncode != 0 and not lacks_nodes:
        result = deployment.run_command("admin", "recover-catalog")
    return result.returncode != 0, f"`recover-catalog`: {get_last_line(result.stderr)}"


run_reproducer(check_promise)
