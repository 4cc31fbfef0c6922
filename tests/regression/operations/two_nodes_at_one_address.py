"""P1, OPS7: an acknowledged batch survives any 3 machine losses, and `margin` tells the truth.

The advertised address of host s007 reaches the node of s006, as after a wrong DNS record or an
alias in the inventory. No request or response names its node, so the chunks of both nodes go to one
disk. The ingest is acknowledged, and `status` reports 7 live machines and a margin of 3. The loss
of 3 machines then makes the batch unreadable. With --control each address is correct.
"""

import collections
import re
import signal

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness import Cohort, split_records


def select_lost_hosts(deployment, hosts):
    """Returns 3 hosts of the stripe that is on the fewest hosts."""
    hosts_by_stripe = collections.defaultdict(set)
    for host in hosts:
        for path in deployment.get_disk_directory(host).rglob("*.chunk"):
            hosts_by_stripe[path.name.split("-")[1]].add(host)
    return sorted(min(hosts_by_stripe.values(), key=len))[:3]


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 7)
    deployment.configure_hosts(hosts)
    deployment.install_files(hosts)
    if not IS_CONTROL:
        path = deployment.get_config_directory("s007") / "node-0.toml"
        line = f'advertise_address = "{deployment.get_address("s006")}:7410"'
        path.write_text(re.sub(r"advertise_address = .*", line, path.read_text()))
    deployment.start_hosts(hosts)
    try:
        deployment.wait_for_hosts(7)
    except TimeoutError:
        if IS_CONTROL or deployment.get_status()["live_machine_count"] != 6:
            raise
        return False, "status does not report s007 as live"

    path = Cohort(samples_per_batch=200, site_count=4000).write_batch(directory)
    # The second layout may lag, and P1 holds from the acknowledgment.
    deployment.run_command("admin", "pause-maintenance")
    deployment.run_command("ingest", "--batch=a", "--samples-per-tile=8", path)
    expected_records = deployment.view_records()
    status = deployment.get_status()
    chunk_counts = [
        len(list(deployment.get_disk_directory(host).rglob("*.chunk"))) for host in hosts
    ]
    print(f"chunk_counts={chunk_counts}")

    lost_hosts = select_lost_hosts(deployment, hosts)
    deployment.stop_hosts(lost_hosts, signal_number=signal.SIGKILL)
    result = deployment.run_command("view", check=False)
    return result.returncode != 0 or split_records(result.stdout) != expected_records, (
        f"status had live_machine_count={status['live_machine_count']} margin={status['margin']}; "
        f"after 3 losses view exits with {result.returncode} {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
