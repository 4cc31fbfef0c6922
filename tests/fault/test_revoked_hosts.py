"""Revoked keys stay refused across restores and recoveries."""

import re
import shutil
import time

import pytest
from network import enter_private_network

from harness import Cluster, run_program, wait_until
from harness.command_results import get_last_line
from harness.deployment import run_etcdctl
from harness.host_deployment import Deployment
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf
from harness.stored_deployment import reissue_certificate

pytestmark = pytest.mark.timeout(900)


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


def test_revocation_covers_older_setup_directory(directory, exit_stack):
    """Regression test for S2. After `user revoke --machine`, the servers refuse that host's keys.

    The set-up directory is backed up after the first `cluster configure`, as documented, and host
    s008 is added later. The directory is then restored from that backup, and s009 is added by the
    documented steps. `cluster configure` silently makes other keys for s008, and the copied
    `listed_keys` replaces the coordinators' list. `user revoke --machine s008` exits with 0, but
    revokes only keys that no host has. In the control the set-up directory is not restored.
    """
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
        return

    deployment.run_command("admin", "drain", "s008")
    deployment.stop_hosts(["s008"])
    result = deployment.run_command("user", "revoke", "--machine=s008", check=False)
    if result.returncode != 0:
        return
    config_path = deployment.get_config_directory("s008") / "client.conf"
    client_config = (deployment.site_directory / "client.toml").read_text()
    config_path.write_text(re.sub(r"admin\.(crt|key)", r"server.\1", client_config))
    result = deployment.run_command("view", "-H", config_path=config_path, check=False)
    assert result.returncode != 0, (
        f"after revoke --machine exited with 0, view with the server.key of s008 exits with "
        f"{result.returncode} and row_count={len(result.stdout.splitlines())}"
    )


REVOKED_ADDRESSES = {"s008": "LocalHost", "s009": "0:0::1"}


def test_etcd_refuses_each_kind_of_address(directory, exit_stack):
    """Regression test for S28. etcd accepts unlisted certificates of revoked hosts with a DNS name
    or an IPv6 address.

    Those 2 hosts never run. In the control they keep their listed certificates.
    """
    assert exit_stack.enter_context(enter_private_network()), "cannot create a network namespace"
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 9)
    deployment.configure_hosts(hosts, addresses=REVOKED_ADDRESSES)
    deployment.install_files(hosts)
    deployment.start_hosts(hosts[:7])
    deployment.wait_for_hosts(7)
    site = Cluster(deployment.site_directory)
    root_path = deployment.site_directory / "ca/etcd/ca.crt"
    options = ["-CA", root_path, "-CAkey", root_path.with_suffix(".key")]

    def is_accepted(host):
        credentials = deployment.get_config_directory(host) / "etcd"
        return run_etcdctl(site, hosts[0], "get", "head", credentials=credentials).returncode == 0

    for host in REVOKED_ADDRESSES:
        path = deployment.get_config_directory(host) / "etcd.crt"
        if not IS_CONTROL:
            path.write_text(reissue_certificate(path, *options, serial_number="12345"))
        wait_until(lambda host=host: is_accepted(host))
        deployment.run_command("user", "revoke", "--machine", host)
    wait_until(lambda: is_accepted(hosts[1]))
    accepted_hosts = list(filter(is_accepted, REVOKED_ADDRESSES))
    assert not accepted_hosts, f"after their revocation, etcd has {accepted_hosts=}"


def test_new_keys_rejoin_at_revoked_address(directory, exit_stack):
    """Regression test for S28. A revoked voter with new keys must become a voter again at its
    former address.

    etcd refuses that address from the revocation until the host returns. After `wait`, 3 other
    voters stop, so that the quorum needs it. In the control nothing is revoked.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 7)
    deployment.deploy_hosts(hosts)
    deployment.stop_hosts(hosts[6:])
    if not IS_CONTROL:
        deployment.run_command("user", "revoke", "--machine", hosts[6])
        for path in (deployment.site_directory / "config" / hosts[6]).glob("*.key"):
            path.unlink()
    deployment.run_command("cluster", "renew", deployment.site_directory)
    deployment.install_files(hosts)
    deployment.start_hosts(hosts[6:])
    deployment.wait_for_hosts(len(hosts))
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts[:3])
    path = write_small_vcf(directory / "a.vcf", ["A"])
    result = deployment.run_command("ingest", "--batch=a", path, check=False)
    assert result.returncode == 0, (
        f"an ingest has exit_code={result.returncode}: {get_last_line(result.stderr)}"
    )


def test_revoked_admin_cannot_recover_catalog(directory, exit_stack):
    """Regression test for S33. Coordinators with empty data directories accept the revoked, former
    key of `admin`.

    The key is replaced as docs/reference/security.md says. All coordinators then lose their data,
    while every node keeps the revocation. In the control the coordinators lose only etcd's data.
    """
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
    assert result.returncode != 0, f"with the revoked key: {get_last_line(result.stderr)}"


def test_revoked_host_stays_out_of_recovered_catalog(directory, exit_stack):
    """Regression test for S33. Coordinators that have lost a revocation make the revoked host a
    voter in a recovery.

    Their data directories are restored from copies that precede the revocation, which every node
    keeps. In the control the revoked host stays down.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 8)
    revoked_host, *other_hosts = hosts
    deployment.deploy_hosts(hosts)
    deployment.stop_hosts(hosts, "coordinator")
    state_directory = directory / "state"
    backup_directory = shutil.copytree(state_directory, directory / "backup")
    deployment.start_hosts(hosts)
    deployment.wait_for_hosts(len(hosts))
    deployment.run_command("user", "revoke", "--machine", revoked_host)
    user_name = "added-after-the-revocation"
    deployment.run_command(
        "user", "add", user_name, "--role=reader", "--output-directory", directory
    )

    deployment.stop_hosts(hosts, "coordinator")
    shutil.rmtree(state_directory)
    backup_directory.rename(state_directory)
    deployment.start_hosts(other_hosts if IS_CONTROL else hosts)
    deployment.run_command("admin", "recover-catalog", "--timeout=300")

    def has_user_record(host):
        paths = (state_directory / host).rglob("*.wal")
        return any(user_name.encode() in path.read_bytes() for path in paths)

    deployment.stop_hosts(hosts, "coordinator")
    assert any(map(has_user_record, other_hosts))
    has_catalog = has_user_record(revoked_host)
    assert not has_catalog, f"the revoked host has received the recovered catalog: {has_catalog}"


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


@pytest.mark.parametrize("variant", ["default", "restore", "reused-address"], indirect=True)
def test_revoked_host_cannot_reach_etcd(directory, exit_stack, variant):
    """Regression test for S28. etcd accepts a revoked host's key with a certificate that
    `listed_keys` lacks.

    s008 is retired with an unlisted certificate for its key, as after a `cluster renew` of 0.1.0,
    which kept no list. In the control it has the listed one. In the variant "restore" the set-up
    directory is restored from a backup that precedes a renewal, and one voter's state disk is
    replaced. The control then leaves out the restore. In the variant "reused-address" s008 then
    gets new keys, and runs again. Its etcd root is like that of 0.1.0, under which alone a
    certificate can be unlisted. The new key must be accepted, also after a renewal.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 8)
    if "reused-address" in variant:
        create_release_root(deployment)
    if "restore" in variant:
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
    if "reused-address" in variant:
        replace_keys(deployment, hosts)
        wait_for_successor(deployment, site, hosts)
        deployment.run_command("cluster", "renew", deployment.site_directory)
        deployment.install_files(hosts)
        wait_for_successor(deployment, site, hosts)
    accepting_hosts = list_accepting_hosts(site, hosts[:7], credentials)
    assert not accepting_hosts, f"etcd accepts the revoked key on hosts={accepting_hosts}"


RETIRED_MACHINE = "machine-07"


def test_cluster_up_ignores_revoked_machine(directory, exit_stack):
    """Regression test for D47. After a host's retirement, `cluster up` reports a lost catalog,
    although it serves.

    In the control the host is drained, but not revoked.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "store", machine_count=8))
    cluster.run_command("admin", "drain", RETIRED_MACHINE)
    cluster.kill_machines([RETIRED_MACHINE])
    if not IS_CONTROL:
        cluster.run_command("user", "revoke", "--machine", RETIRED_MACHINE)
    result = cluster.run_command("cluster", "up", cluster.directory, check=False)
    cluster.run_command("batches")
    is_violated = result.returncode != 0 or "recover-catalog" in result.stderr
    description = f"exit_code={result.returncode}: {result.stderr.splitlines()[0]}"
    assert not is_violated, description


def test_expired_admin_cannot_recover_catalog(directory):
    """Regression test for S41. Coordinators with old data directories accept an admin whose access
    has ended.

    The end date of an admin is set, and passes. The coordinators' directories are then restored
    from copies that precede it, while every node keeps the date. In the control only etcd's data is
    old.
    """

    def run_as_user(*arguments):
        return cluster.run_command(*arguments, "--config", directory / "client.toml", check=False)

    def move_coordinator_files(move_file):
        for path in list(cluster.directory.glob("machines/*/*")):
            if path.name == "etcd" or (path.name == "access_state" and not IS_CONTROL):
                move_file(path, directory / "backup" / path.parent.name / path.name)

    def save_file(path, copy_path):
        copy_path.parent.mkdir(parents=True, exist_ok=True)
        (shutil.copytree if path.is_dir() else shutil.copy)(path, copy_path)

    def restore_file(path, copy_path):
        shutil.rmtree(path, ignore_errors=True)
        copy_path.replace(path)

    with Cluster(directory / "cluster") as cluster:
        cluster.run_command("user", "add", "ada", "--role=admin", "--output-directory", directory)
        cluster.wait_for_chunks()
        cluster.stop_cluster()
        move_coordinator_files(save_file)
        cluster.start_cluster()
        end_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 5))
        cluster.run_command("user", "update", "ada", "--end-date", end_time)
        wait_until(lambda: "the access ended" in run_as_user("batches").stderr)
        cluster.stop_cluster()
        move_coordinator_files(restore_file)
        cluster.start_cluster("--no-wait")
        result = run_as_user("admin", "recover-catalog", "--allow-incomplete", "--timeout=60")
    print(result.stderr, end="")
    assert result.returncode != 0, f"after the end date: {get_last_line(result.stderr)}"
