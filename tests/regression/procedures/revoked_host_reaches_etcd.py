"""SEC7, SEC4: etcd accepts a revoked host's key with a certificate that `listed_keys` lacks.

s008 is retired, `cluster renew` runs, and the cluster is upgraded from the 0.1.0 programs in
$FIDELIS_RELEASE_BIN_DIRECTORY as the changelog describes. With --control that renewal is left out.
With --restore no earlier program is needed: the set-up directory is restored from a backup that
precedes a renewal, and one voter's state disk is replaced. --control then leaves out the restore.
"""

import os
import shutil
import sys
import time
from pathlib import Path

from common import IS_CONTROL, Deployment, run_reproducer

from harness import Cluster, get_program_path
from harness.deployment import run_etcdctl


def retire_host(deployment, host):
    deployment.run_command("admin", "drain", host)
    deployment.stop_hosts([host])
    deployment.wait_for_hosts(7)


def upgrade_after_renewal(deployment, hosts):
    deployment.program_path = Path(os.environ["FIDELIS_RELEASE_BIN_DIRECTORY"]) / "fidelis"
    deployment.deploy_hosts(hosts)
    retire_host(deployment, hosts[7])
    if not IS_CONTROL:
        deployment.run_command("cluster", "renew", deployment.site_directory)
        deployment.install_files(hosts[:7])
    deployment.stop_hosts(hosts)
    deployment.program_path = get_program_path()
    deployment.start_hosts(hosts[:7])


def restore_after_renewal(deployment, hosts):
    deployment.deploy_hosts(hosts)
    shutil.copytree(deployment.site_directory, deployment.directory / "backup")
    deployment.run_command("cluster", "renew", deployment.site_directory)
    deployment.install_files(hosts)
    # Servers reload listed_keys every second.
    time.sleep(3)
    retire_host(deployment, hosts[7])
    if not IS_CONTROL:
        shutil.rmtree(deployment.site_directory)
        shutil.move(deployment.directory / "backup", deployment.site_directory)
    deployment.run_command("cluster", "renew", deployment.site_directory)
    deployment.install_files(hosts[:7])
    deployment.stop_hosts(hosts[:1])
    shutil.rmtree(deployment.directory / "state" / hosts[0])
    deployment.start_hosts(hosts[:1])


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 8)
    (restore_after_renewal if "--restore" in sys.argv else upgrade_after_renewal)(deployment, hosts)
    deployment.run_command("wait", "--timeout=90")
    deployment.run_command("cluster", "renew", deployment.site_directory)
    deployment.install_files(hosts[:7])
    for host in hosts[:7]:
        (deployment.get_config_directory(host) / "ca.key").unlink(missing_ok=True)
    time.sleep(3)
    # A client otherwise selects its coordinator at random.
    config_path = deployment.site_directory / "first_voter.toml"
    config_path.write_text(
        f'coordinators = ["{deployment.get_address(hosts[0])}:7400"]\n'
        'tls = {ca_file = "ca.crt", certificate_file = "admin.crt", key_file = "admin.key"}\n'
    )
    deployment.run_command("user", "revoke", "--machine", hosts[7], config_path=config_path)
    time.sleep(3)
    site = Cluster(deployment.site_directory)
    credentials = deployment.get_config_directory(hosts[7]) / "etcd"
    accepting_hosts = [
        host
        for host in hosts[:7]
        if run_etcdctl(site, host, "get", "head", credentials=credentials).returncode == 0
    ]
    return bool(accepting_hosts), f"etcd accepts the revoked key on hosts={accepting_hosts}"


run_reproducer(check_promise)
