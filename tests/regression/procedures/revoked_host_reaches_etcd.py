"""SEC7, SEC4: etcd accepts a revoked host's key with a certificate that `listed_keys` lacks.

s008 is retired with an unlisted certificate for its key, as after a `cluster renew` of 0.1.0, which
kept no list. With --control it has the listed one.
With --restore the set-up directory is restored from a backup that
precedes a renewal, and one voter's state disk is replaced. --control then leaves out the restore.
With --reused-address s008 then gets new keys, and runs again. Its etcd root is like that of 0.1.0,
under which alone a certificate can be unlisted. The new key must be accepted, also after a renewal.
"""

import shutil
import sys
import time

from common import IS_CONTROL, Deployment, run_reproducer

from harness import Cluster, run_program, wait_until
from harness.deployment import run_etcdctl
from harness.stored_deployment import reissue_certificate


def retire_host(deployment, host):
    deployment.run_command("admin", "drain", host)
    deployment.stop_hosts([host])
    deployment.wait_for_hosts(7)


def create_release_root(deployment):
    directory = deployment.site_directory / "ca/etcd"
    directory.mkdir(parents=True)
    run_program(
        *("openssl", "req", "-x509", "-config", "/dev/null", "-subj", "/CN=Fidelis CA 1"),
        *("-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"),
        *("-addext", "basicConstraints=critical,CA:TRUE,pathlen:0"),
        *("-addext", "keyUsage=critical,keyCertSign,cRLSign"),
        *("-addext", "subjectKeyIdentifier=hash"),
        *("-keyout", directory / "ca.key", "-out", directory / "ca.crt"),
    )


def retire_with_unlisted_certificate(deployment, hosts):
    deployment.deploy_hosts(hosts)
    retire_host(deployment, hosts[7])
    if IS_CONTROL:
        return
    path = deployment.get_config_directory(hosts[7]) / "etcd.crt"
    root_path = deployment.site_directory / "ca/etcd/ca.crt"
    options = ["-CA", root_path, "-CAkey", root_path.with_suffix(".key")]
    path.write_text(reissue_certificate(path, *options, serial_number="12345"))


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


def replace_keys(deployment, hosts):
    for path in (deployment.site_directory / "config" / hosts[7]).glob("*.key"):
        path.unlink()
    deployment.run_command("cluster", "renew", deployment.site_directory)
    deployment.install_files(hosts)
    deployment.start_hosts(hosts[7:])
    time.sleep(10)
    deployment.run_command("wait", "--timeout=90")


def list_accepting_hosts(site, hosts, credentials):
    return [
        host
        for host in hosts
        if run_etcdctl(site, host, "get", "head", credentials=credentials).returncode == 0
    ]


def wait_for_successor(deployment, site, hosts):
    credentials = deployment.get_config_directory(hosts[7]) / "etcd"
    wait_until(
        lambda: list_accepting_hosts(site, hosts[:7], credentials) == hosts[:7],
        timeout=90,
        description="all members accept the new certificate",
    )
    deployment.run_command("wait", "--timeout=90")


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 8)
    if "--reused-address" in sys.argv:
        create_release_root(deployment)
    if "--restore" in sys.argv:
        restore_after_renewal(deployment, hosts)
    else:
        retire_with_unlisted_certificate(deployment, hosts)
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
    shutil.copytree(deployment.get_config_directory(hosts[7]), directory / "revoked")
    credentials = directory / "revoked/etcd"
    if "--reused-address" in sys.argv:
        replace_keys(deployment, hosts)
        wait_for_successor(deployment, site, hosts)
        deployment.run_command("cluster", "renew", deployment.site_directory)
        deployment.install_files(hosts)
        wait_for_successor(deployment, site, hosts)
    accepting_hosts = list_accepting_hosts(site, hosts[:7], credentials)
    return bool(accepting_hosts), f"etcd accepts the revoked key on hosts={accepting_hosts}"


run_reproducer(check_promise)
