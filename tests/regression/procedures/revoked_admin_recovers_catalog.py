"""SEC4: coordinators with empty data directories accept the revoked, former key of `admin`.

The key is replaced as docs/security.md says. All coordinators then lose their data, while every
node keeps the revocation. With --control the coordinators lose only etcd's data.
"""

import shutil

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 7)
    deployment.deploy_hosts(hosts)
    site_directory = deployment.site_directory
    former_directory = shutil.copytree(site_directory, directory / "former")
    deployment.run_command("user", "add", "ada", "--role=admin", "--output-directory", directory)
    command = ["user", "revoke", "--certificate", site_directory / "admin.crt"]
    deployment.run_command(*command, config_path=directory / "client.toml")
    deployment.stop_hosts(hosts, "coordinator")
    (site_directory / "admin.key").unlink()
    deployment.run_command("cluster", "renew", site_directory)
    deployment.install_files(hosts)

    for host in hosts:
        shutil.rmtree(directory / "state" / host / ("etcd" if IS_CONTROL else ""))
    deployment.start_hosts(hosts)
    command = ["admin", "recover-catalog", "--allow-incomplete", "--timeout=120"]
    config_path = former_directory / "client.toml"
    result = deployment.run_command(*command, config_path=config_path, check=False)
    if "revoked" not in result.stderr:
        result.check_returncode()
    return result.returncode == 0, f"with the revoked key: {get_last_line(result.stderr)}"


run_reproducer(check_promise)
