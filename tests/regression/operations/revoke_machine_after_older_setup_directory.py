"""SEC7: after `user revoke --machine`, the servers refuse that host's keys.

The set-up directory is backed up after the first `cluster configure`, as documented, and host s008
is added later. The directory is then restored from that backup, and s009 is added by the documented
steps. `cluster configure` silently makes other keys for s008, and the copied `listed_keys` replaces
the coordinators' list. `user revoke --machine s008` exits with 0, but revokes only keys that no
host has. With --control the set-up directory is not restored.
"""

import re
import shutil
import time

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf


def add_host(deployment, hosts):
    """Adds the last of `hosts`. Returns False if `cluster configure` refuses."""
    if deployment.configure_hosts(hosts, check=False).returncode != 0:
        return False
    deployment.install_files(hosts[-1:])
    deployment.start_hosts(hosts[-1:])
    for host in hosts:
        source_path = deployment.site_directory / "config" / host / "listed_keys"
        shutil.copy(source_path, deployment.get_config_directory(host))
    deployment.wait_for_hosts(len(hosts))
    time.sleep(2)
    return True


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 9)
    deployment.deploy_hosts(hosts[:7])
    shutil.copytree(deployment.site_directory, directory / "backup")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    assert add_host(deployment, hosts[:8])
    if not IS_CONTROL:
        shutil.rmtree(deployment.site_directory)
        shutil.copytree(directory / "backup", deployment.site_directory)
    if not add_host(deployment, hosts):
        return False, "cluster configure refused the older set-up directory"

    deployment.run_command("admin", "drain", "s008")
    deployment.stop_hosts(["s008"])
    result = deployment.run_command("user", "revoke", "--machine=s008", check=False)
    if result.returncode != 0:
        return False, f"the revocation was refused: {get_last_line(result.stderr)}"
    config_path = deployment.get_config_directory("s008") / "client.conf"
    client_config = (deployment.site_directory / "client.toml").read_text()
    config_path.write_text(re.sub(r"admin\.(crt|key)", r"server.\1", client_config))
    result = deployment.run_command("view", "-H", config_path=config_path, check=False)
    return result.returncode == 0, (
        f"after revoke --machine exited with 0, view with the server.key of s008 exits with "
        f"{result.returncode} and row_count={len(result.stdout.splitlines())}"
    )


run_reproducer(check_promise)
