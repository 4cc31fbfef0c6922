"""P1, OPS11, WDR4: a catalog recovery restores every batch while all machines and disks are
healthy.

The set-up directory is backed up with 7 hosts, and s008 to s011 are added. After the backup is
restored, `cluster configure` gives their node IDs to the new hosts s012 to s015, which run but are
refused. The voters then lose their etcd data, and the operator runs `admin recover-catalog`. The
new catalog gives each node ID to the machine with the latest heartbeat. With --control the set-up
directory is current, so every node ID is unique.
"""

import shutil
import signal
import sys
import time

from common import (
    IS_CONTROL,
    Deployment,
    generate_batch,
    get_last_line,
    run_reproducer,
    summarize_status,
)

from harness import split_records


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    voters, former_hosts, new_hosts = (
        deployment.make_host_names(*numbers) for numbers in ((1, 7), (8, 11), (12, 15))
    )
    options = ("--coordinators=7", "--coordinator-option=maintenance.erasure_delay_seconds=1")

    def add_hosts(inventory_hosts, added_hosts, *node_options):
        deployment.configure_hosts(inventory_hosts, *options, *node_options)
        deployment.install_files(added_hosts)
        deployment.start_hosts(added_hosts)

    def count_chunk_files():
        return {
            host: len(list(deployment.get_disk_directory(host).glob("*.chunk")))
            for host in former_hosts + new_hosts
        }

    deployment.deploy_hosts(voters, *options)
    shutil.copytree(deployment.site_directory, directory / "backup")
    add_hosts(voters + former_hosts, former_hosts)
    deployment.wait_for_hosts(11)
    path = generate_batch(directory / "batch.bcf", 200, 2000)
    deployment.run_command(
        "ingest", "--batch=batch", "--samples-per-tile=8", "--position-fields=GT", path
    )
    deployment.run_command("wait", "--timeout=60")
    expected_records = deployment.view_records()

    if not IS_CONTROL:
        shutil.rmtree(deployment.site_directory)
        shutil.copytree(directory / "backup", deployment.site_directory)
    # A short interval makes the new hosts win the race. --default-heartbeats leaves it to chance.
    node_options = ["--node-option=heartbeat_interval_seconds=0.02"] * (
        "--default-heartbeats" not in sys.argv
    )
    add_hosts(voters + new_hosts + former_hosts, new_hosts, *node_options)
    time.sleep(5)
    print("before the recovery:", summarize_status(deployment), count_chunk_files())
    print("s012:", get_last_line((directory / "logs" / "s012.node-0.log").read_text()))

    # A power cut, after which each new host's heartbeat follows that of the former host.
    deployment.stop_hosts(voters + former_hosts + new_hosts, signal_number=signal.SIGKILL)
    for host in voters:
        shutil.rmtree(directory / "state" / host / "etcd")
    deployment.start_hosts(voters)
    time.sleep(3)
    deployment.start_hosts(former_hosts)
    time.sleep(2.1)
    deployment.start_hosts(new_hosts)
    time.sleep(5)
    recovery = deployment.run_command("admin", "recover-catalog", "--timeout=45", check=False)
    print(f"recovery: exit_code={recovery.returncode}", recovery.stdout, recovery.stderr[-700:])
    result = deployment.run_command("view", check=False, timeout=60)
    is_correct = result.returncode == 0 and split_records(result.stdout) == expected_records
    summary = (
        f"with all 15 hosts running, recover-catalog exits with {recovery.returncode} and view "
        f"with {result.returncode} {get_last_line(result.stderr, 200)}"
    )
    if recovery.returncode != 0:
        deployment.stop_hosts(new_hosts)
        time.sleep(5)
        repeat = deployment.run_command("admin", "recover-catalog", "--timeout=35", check=False)
        return True, (
            f"{summary}; without the new hosts a repeat exits with {repeat.returncode} "
            f"{get_last_line(repeat.stderr)}"
        )
    print("after the recovery:", summarize_status(deployment), count_chunk_files())
    deployment.run_command("withdraw", "--batch=batch", "--yes", check=False)
    deployment.run_command("wait", "--timeout=20", check=False)
    is_complete = summarize_status(deployment)["erasure_is_complete"]
    remaining_count = sum(count_chunk_files().values())
    return not is_correct or bool(is_complete and remaining_count), (
        f"{summary}; after a withdrawal erasure_is_complete={is_complete} with "
        f"{remaining_count} chunk files"
    )


run_reproducer(check_promise)
