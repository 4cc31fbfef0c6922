"""SEC8: a server that once fails to read a new `listed_keys` never reads it again.

The key of `admin` is replaced. The copied file is unreadable for 3 s, as between a copy by root and
its `chown`. With --control it is readable at once.
"""

import os
import time

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

# Without its capabilities, root obeys file modes as the user `fidelis` does.
COMMAND_PREFIX = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts, site_directory = deployment.make_host_names(1, 7), deployment.site_directory
    deployment.configure_hosts(hosts)
    deployment.install_files(hosts)
    deployment.start_hosts(hosts, command_prefix=COMMAND_PREFIX)
    deployment.wait_for_hosts(len(hosts))
    config_path = directory / "ada" / "client.toml"
    deployment.run_command(
        "user", "add", "ada", "--role=admin", "--output-directory", config_path.parent
    )
    deployment.run_command(
        "user", "revoke", "--certificate", site_directory / "admin.crt", config_path=config_path
    )
    (site_directory / "admin.key").unlink()
    deployment.run_command("cluster", "renew", site_directory)
    paths = [deployment.get_config_directory(host) / "listed_keys" for host in hosts]
    for host, path in zip(hosts, paths, strict=True):
        deployment.install_files([host])
        path.chmod(0o600 if IS_CONTROL else 0)
    time.sleep(3)
    for path in paths:
        path.chmod(0o600)
    time.sleep(10)
    result = deployment.run_command("samples", check=False)
    return result.returncode != 0, (
        f"`samples` with the new key: exit_code={result.returncode} {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
