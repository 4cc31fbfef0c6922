"""SEC6, SEC8, OPS15: hosts with the files of 0.1.0 refuse each certificate of a new issuer.

The stored cluster of 0.1.0 is upgraded, and one node still has its former files when a user is
added. With --control it has the new files too.
"""

import shutil
import subprocess

from common import IS_CONTROL, get_last_line, run_reproducer

from harness import REPOSITORY_DIRECTORY, Cluster, run_program, wait_until
from harness.stored_deployment import lock_fixed_ports, restore_deployment


def check_promise(directory, exit_stack):
    cluster = Cluster(directory / "store", machine_count=8)
    cluster.directory.mkdir()
    archive_path = REPOSITORY_DIRECTORY / "tests/fixtures/release-0.1.0/cluster.tar.xz"
    restore_deployment(archive_path, cluster.directory)
    current_directory = cluster.directory / "config/machine-07"
    host_directory = shutil.copytree(current_directory, current_directory.with_name("former"))
    exit_stack.enter_context(lock_fixed_ports())
    exit_stack.enter_context(cluster)
    cluster.kill_machines(["machine-07"])
    if IS_CONTROL:
        shutil.copytree(current_directory, host_directory, dirs_exist_ok=True)

    def count_live_machines():
        return cluster.get_status()["live_machine_count"]

    wait_until(lambda: count_live_machines() == 7)
    config_option = f"--config={host_directory / 'node-0.toml'}"
    node = cluster.start_command("node", config_option, stderr=subprocess.DEVNULL)
    exit_stack.callback(node.wait)
    exit_stack.callback(node.kill)
    wait_until(lambda: count_live_machines() == 8)

    command = ["user", "add", "new", "--role=ingester", "--output-directory", directory / "new"]
    result = cluster.run_command(*command, check=False)
    if "files of version 0.1.0" in result.stderr and not IS_CONTROL:
        shutil.copytree(current_directory, host_directory, dirs_exist_ok=True)
        wait_until(lambda: cluster.run_command(*command, check=False).returncode == 0)
    else:
        result.check_returncode()
    path = directory / "new/user.crt"
    options = ["-CAfile", host_directory / "ca.crt", "-untrusted", path, path]
    result = run_program("openssl", "verify", *options, check=False)
    return result.returncode != 0, f"under the host's roots: {get_last_line(result.stderr)}"


run_reproducer(check_promise)
