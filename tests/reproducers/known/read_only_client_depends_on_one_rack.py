"""P6, OPS4, RCK7 (C16, H106): after labelling and `wait`, a rack that `check-stop` allows fails no
scan.

13 hosts have their 7 coordinators on the first 7, which are then labelled as one rack. A user's
client.toml is from before the labels, in a directory that the user cannot write, as in /etc. The
user runs a command, `check-stop` allows the rack, and the rack stops. The user's `view` fails. It
needs root, to run the client under another user ID. --control: the user owns the directory.
"""

import os
import random
import subprocess
import time

from racks_common import IS_CONTROL, TriggerNotReached, log_step, run_reproducer

USER_ID = random.randrange(62000, 65000)


def check_promise(deployment):
    hosts = deployment.add_hosts({"r0": 7} | {f"r{index}": 1 for index in range(1, 7)})
    racks, deployment.racks = deployment.racks, dict.fromkeys(hosts)
    deployment.deploy_new_hosts(hosts, "--coordinators=7")
    deployment.ingest_batch()
    user_directory = deployment.directory / "user"
    deployment.run_command(
        "user", "add", "ann", "--role", "reader", "--output-directory", user_directory
    )
    deployment.directory.chmod(0o755)
    user_directory.chmod(0o755)
    for path in [*user_directory.iterdir(), *[user_directory] * IS_CONTROL]:
        os.chown(path, USER_ID, USER_ID)

    def run_user_view():
        command = [deployment.program_path, "view", "--config", user_directory / "client.toml"]
        return subprocess.run(
            command, user=USER_ID, group=USER_ID, capture_output=True, text=True, timeout=120
        )

    deployment.racks = racks
    deployment.deploy_new_hosts(hosts, "--coordinators=7")
    time.sleep(3)
    deployment.wait_until_settled()
    log_step(deployment.describe_status())
    for _ in range(3):
        expected = run_user_view()
    log_step(f"view before: exit_code={expected.returncode} {expected.stderr}")
    if expected.returncode != 0:
        raise TriggerNotReached(expected.stderr)
    stop = deployment.run_command("admin", "check-stop", "--rack", "r0", check=False)
    if stop.returncode != 0:
        return False, f"check-stop refuses the rack: {stop.stderr}"
    deployment.kill_hosts(deployment.list_rack_hosts("r0"))
    deployment.view_records()
    actual = run_user_view()
    log_step(actual.stderr[:300])
    return (
        actual.stdout != expected.stdout,
        f"the user's view without rack r0: expected exit_code=0 actual={actual.returncode}",
    )


run_reproducer(check_promise)
