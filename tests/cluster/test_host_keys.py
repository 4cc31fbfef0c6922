"""Replaced and renewed keys of deployed hosts."""

import os
import shutil
import subprocess
import time

import pytest
from earlier_stores import reserve_fixed_ports

from harness import REPOSITORY_DIRECTORY, Cluster, run_program, wait_until
from harness.alerts import check_alerts
from harness.certificates import set_certificate_validity
from harness.command_results import get_last_line
from harness.deployment import fetch_metrics, list_etcd_machines
from harness.host_deployment import Deployment
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf
from harness.stored_deployment import restore_deployment
from harness.users import add_user, run_as

pytestmark = pytest.mark.timeout(900)


def test_former_hosts_accept_new_issuer(directory, exit_stack):
    """Regression test for H60. Hosts with the files of 0.1.0 refuse each certificate of a new
    issuer.

    The stored cluster of 0.1.0 is upgraded, and one node still has its former files when a user is
    added. In the control it has the new files too.
    """
    cluster = Cluster(directory / "store", machine_count=8)
    cluster.directory.mkdir()
    archive_path = REPOSITORY_DIRECTORY / "tests/fixtures/release-0.1.0/cluster.tar.xz"
    restore_deployment(archive_path, cluster.directory)
    current_directory = cluster.directory / "config/machine-07"
    host_directory = shutil.copytree(current_directory, current_directory.with_name("former"))
    exit_stack.enter_context(reserve_fixed_ports())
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
    assert result.returncode == 0, f"under the host's roots: {get_last_line(result.stderr)}"


METRIC_NAME = "fidelis_certificate_reload_failures_total"


def test_invalid_issuer_file_raises_alert(directory, exit_stack):
    """Regression test for D45. A truncated issuer.crt takes effect at once, and no alert covers it.

    docs/reference/security.md: "While a file is invalid, the previous certificate stays in use, the
    reason is logged, and an alert fires." In the control, server.crt is truncated instead.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "store"))
    user_directory = add_user(cluster, "ada", "reader")
    for path in cluster.directory.glob(f"config/*/{'server' if IS_CONTROL else 'issuer'}.crt"):
        path.write_bytes(path.read_bytes()[:100])
    result = run_as(cluster, user_directory, "user", "renew")
    failure_count = sum(
        fetch_metrics(cluster, machine, "coordinator")[METRIC_NAME]
        for machine in cluster.get_machine_names()
    )
    description = f"failure_count={failure_count}; `user renew`: {get_last_line(result.stderr)}"
    assert result.returncode == 0 and failure_count != 0, description


def test_scans_survive_old_key_list_on_one_voter(directory, exit_stack):
    """Regression test for H55. One voter with an old `listed_keys` makes clients refuse the healthy
    hosts.

    The keys of s002 to s007 are replaced one host at a time, as docs/reference/security.md
    describes, while s001 is down and gets no files. s001 then returns. In the control it gets its
    files first.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 7)
    deployment.deploy_hosts(hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.stop_hosts(hosts[:1])
    for host in hosts[1:]:
        deployment.run_command("user", "revoke", "--machine", host)
        for path in (deployment.site_directory / "config" / host).glob("*.key"):
            path.unlink()
        deployment.run_command("cluster", "renew", deployment.site_directory)
        deployment.install_files(hosts[1:])
        time.sleep(3)
        deployment.wait_for_hosts(6, 6)
    if IS_CONTROL:
        deployment.install_files(hosts[:1])
    deployment.start_hosts(hosts[:1])
    time.sleep(12)
    # A client polls a random coordinator for the revoked servers.
    for scan_index in range(60):
        result = deployment.run_command("view", "--threads=2", check=False)
        if result.returncode != 0:
            pytest.fail(f"scan_index={scan_index} fails: {get_last_line(result.stderr)}")


RETIRED_MACHINE = "machine-07"


def test_renewal_restarts_no_etcd_member(directory, exit_stack):
    """Regression test for D43. Once a host has been revoked, each `cluster renew` restarts every
    etcd member.

    docs/reference/security.md says that nothing restarts. In the control the host is drained, but
    not revoked.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "store", machine_count=8))
    cluster.run_command("admin", "drain", RETIRED_MACHINE)
    cluster.kill_machines([RETIRED_MACHINE])
    if not IS_CONTROL:
        cluster.run_command("user", "revoke", "--machine", RETIRED_MACHINE)
    cluster.wait_for_chunks()

    def count_restarts():
        paths = cluster.directory.glob("logs/*coordinator*")
        return sum(path.read_bytes().count(b"restarting the etcd member") for path in paths)

    def list_process_ids():
        machines = list_etcd_machines(cluster)
        return {pid for machine in machines for pid in cluster.get_process_ids(machine, "etcd")}

    restart_count, process_ids = count_restarts(), list_process_ids()
    cluster.run_command("cluster", "renew", cluster.directory)
    try:
        wait_until(
            lambda: count_restarts() > restart_count and list_process_ids() != process_ids,
            timeout=20,
        )
    except TimeoutError:
        return
    pytest.fail("the renewal restarts the etcd members")


MACHINE = "machine-00"
ALERT_THRESHOLD_SECONDS = 30 * 86400


def test_etcd_certificate_expiry_is_reported_after_rotation(directory, exit_stack):
    """Regression test for H79. After a root rotation, every etcd.crt expires without
    FidelisCertificateExpiring.

    All host certificates have 10 days left. `cluster rotate-root` replaces each server.crt, the
    only one that the alert covers, and no etcd.crt. In the control the root is not rotated.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "store"))
    for machine in cluster.get_machine_names():
        set_certificate_validity(cluster, machine, 10)
    if not IS_CONTROL:
        cluster.run_command("cluster", "rotate-root", cluster.directory)

    path = cluster.directory / "config" / MACHINE / "etcd.crt"
    options = ["-checkend", ALERT_THRESHOLD_SECONDS, "-in", path]
    if run_program("openssl", "x509", *options, check=False).returncode == 0:
        return
    metrics = wait_until(lambda: fetch_metrics(cluster, MACHINE, "coordinator"))
    # The clock of promtool starts at 0.
    samples = {name: value - time.time() for name, value in metrics.items() if "expiry" in name}
    try:
        check_alerts(samples, {"FidelisCertificateExpiring": 0}, directory)
    except RuntimeError as error:
        if "got:" not in str(error):
            raise
        return
    pytest.fail("etcd.crt has 10 days left, and FidelisCertificateExpiring does not fire")


# Without its capabilities, root obeys file modes as the user `fidelis` does.
COMMAND_PREFIX = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []


def test_unreadable_key_list_is_reloaded(directory, exit_stack):
    """Regression test for D24. A server that once fails to read a new `listed_keys` never reads it
    again.

    The key of `admin` is replaced. The copied file is unreadable for 3 s, as between a copy by root
    and its `chown`. In the control it is readable at once.
    """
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
    assert result.returncode == 0, (
        f"`samples` with the new key: exit_code={result.returncode} {get_last_line(result.stderr)}"
    )


def test_wait_excludes_voter_with_former_root(directory, exit_stack):
    """Regression test for H59. `wait` counts a voter that has missed a root rotation as healthy.

    One voter of 10 hosts gets none of the rotation's files. A rolling reboot restarts it, and after
    `wait` 3 others. In the control that voter is switched off instead, and a standby replaces it.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 10)
    deployment.deploy_hosts(hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    if IS_CONTROL:
        deployment.stop_hosts(hosts[:1])
    for options in ([], ["--finish"]):
        deployment.run_command("cluster", "rotate-root", *options, deployment.site_directory)
        deployment.install_files(hosts[1:])
        time.sleep(5)
    if not IS_CONTROL:
        deployment.stop_hosts(hosts[:1])
        deployment.start_hosts(hosts[:1])
        time.sleep(10)
    deployment.run_command("wait", "--timeout=90")
    status = deployment.get_status()
    deployment.stop_hosts(hosts[1:4])
    result = deployment.run_command("view", "--threads=2", check=False)
    description = (
        f"after `wait` with healthy_voter_count={status['healthy_voter_count']} and 3 stopped "
        f"hosts, `view` has exit_code={result.returncode} {get_last_line(result.stderr)}"
    )
    assert result.returncode == 0, description
