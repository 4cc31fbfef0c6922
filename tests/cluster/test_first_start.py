"""Only a first start forms a cluster from empty disks."""

import shutil
import signal

import pytest

from harness import wait_until
from harness.catalog_faults import restart_without_etcd_data, wait_for_refused_recovery
from harness.host_deployment import Deployment
from harness.small_vcf import write_small_vcf


def erase_hosts(deployment, hosts):
    deployment.stop_hosts(hosts, signal_number=signal.SIGKILL)
    for host in hosts:
        shutil.rmtree(deployment.get_disk_directory(host))
        shutil.rmtree(deployment.directory / "state" / host)


def wait_for_consumed_tokens(deployment, hosts):
    paths = [deployment.get_config_directory(host) / "first_start_token" for host in hosts]
    wait_until(lambda: not any(path.exists() and path.read_bytes() for path in paths))


@pytest.fixture
def deployment(directory, exit_stack):
    return exit_stack.enter_context(Deployment(directory))


def test_erased_hosts_form_a_second_cluster_only_by_force(deployment, directory):
    """Regression test for W117. The files name no other host, as if those were added later.

    They were installed a second time after the first start, as for a renewal of certificates.
    """
    hosts = deployment.make_host_names(1, 7)
    deployment.deploy_hosts(hosts)
    deployment.install_files(hosts)
    wait_for_consumed_tokens(deployment, hosts)
    erase_hosts(deployment, hosts)

    deployment.start_hosts(hosts)
    wait_for_refused_recovery(deployment, "this is no first start")
    assert not list(directory.glob("state/*/etcd/**/member"))
    deployment.run_command("admin", "recover-catalog", "--allow-incomplete")
    deployment.wait_for_hosts(7)


def test_empty_nodes_admit_no_catalog_beside_a_saved_membership(deployment, directory):
    """Regression test for W117. A standby names the voters, while the nodes with data are off.

    One voter has its token again, because its files were installed again.
    """
    voters, other_hosts = deployment.make_host_names(1, 7), deployment.make_host_names(8, 8)
    deployment.deploy_hosts(voters + other_hosts)
    wait_until((directory / "state" / other_hosts[0] / "etcd_membership.pb").exists)
    wait_for_consumed_tokens(deployment, voters)
    deployment.stop_hosts(other_hosts, "node")
    erase_hosts(deployment, voters)
    deployment.install_files(voters[:1])

    deployment.start_hosts(voters)
    log_path = directory / "logs" / f"{voters[0]}.coordinator.log"
    wait_until(lambda: "has no first-start token); start the hosts" in log_path.read_text())
    wait_for_refused_recovery(deployment, "this is no first start")


@pytest.mark.parametrize("has_all_tokens", [False, True])
def test_four_reinstalled_voters_recover_no_empty_catalog(deployment, directory, has_all_tokens):
    """Regression test for W117. They are a quorum with tokens, and the other 3 have the data.

    With `has_all_tokens`, those are installed again too, and run only their coordinators.
    """
    hosts = deployment.make_host_names(1, 7)
    deployment.deploy_hosts(hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A"]))
    deployment.run_command("wait")
    deployment.stop_hosts(hosts[4:], signal_number=signal.SIGKILL)
    erase_hosts(deployment, hosts[:4])
    deployment.install_files(hosts if has_all_tokens else hosts[:4])

    deployment.start_hosts(hosts[:4])
    if has_all_tokens:
        deployment.start_hosts(hosts[4:], "coordinator")
    wait_for_refused_recovery(deployment, "this is no first start")
    deployment.start_hosts(hosts[4:])
    # It is refused until the first heartbeat of one of those nodes.
    recovery = ("admin", "recover-catalog", "--timeout=60")
    wait_until(lambda: deployment.run_command(*recovery, check=False).returncode == 0, timeout=120)
    assert deployment.run_command("samples").stdout == "A\n"


def test_four_reinstalled_voters_admit_no_empty_catalog(deployment, directory):
    """Regression test for W117. A standby names the voters, and the 3 without a token then stop."""
    hosts = deployment.make_host_names(1, 8)
    voters, standbys = hosts[:7], hosts[7:]
    deployment.deploy_hosts(hosts)
    wait_until((directory / "state" / standbys[0] / "etcd_membership.pb").exists)
    wait_for_consumed_tokens(deployment, voters)
    deployment.stop_hosts(standbys, "node")
    erase_hosts(deployment, voters)
    deployment.install_files(voters[:4])
    log_path = directory / "logs" / f"{voters[0]}.coordinator.log"
    start_offset = log_path.stat().st_size

    deployment.start_hosts(voters)
    wait_until(lambda: b"has no first-start token); start" in log_path.read_bytes()[start_offset:])
    deployment.stop_hosts(voters[4:], "coordinator", signal_number=signal.SIGKILL)
    wait_for_refused_recovery(deployment, "this is no first start")


def test_erased_cluster_is_deployed_again_from_the_same_site(deployment):
    hosts = deployment.make_host_names(1, 7)
    # A further run before the first start must keep the tokens.
    deployment.configure_hosts(hosts, "--node-option=background_share=0.2")
    deployment.deploy_hosts(hosts, "--node-option=background_share=")
    deployment.run_command("freeze", "create", "former")
    wait_for_consumed_tokens(deployment, hosts)
    erase_hosts(deployment, hosts)
    deployment.install_files(hosts)
    deployment.start_hosts(hosts)
    deployment.wait_for_hosts(7)
    assert deployment.run_command("freeze", "list").stdout == ""


def test_first_start_follows_the_replacement_of_a_voter(deployment, directory):
    """Regression test for H166. The coordinators run before the nodes."""
    hosts = deployment.make_host_names(1, 8)
    deployment.configure_hosts(hosts, "--coordinator-option=etcd.replacement_timeout_seconds=5")
    deployment.install_files(hosts)
    deployment.start_hosts(hosts, "coordinator")
    wait_until(lambda: len(list(directory.glob("state/*/etcd/member"))) >= 7)
    deployment.stop_hosts(hosts[:1], signal_number=signal.SIGKILL)
    wait_until((directory / "state" / hosts[7] / "etcd/member").exists, timeout=120)
    deployment.start_hosts(hosts)
    deployment.wait_for_hosts(8)


def test_first_start_follows_the_return_of_a_replaced_voter(deployment, directory):
    """Regression test for H166. The first host is a voter, a standby, and a voter again."""
    hosts = deployment.make_host_names(1, 8)
    deployment.configure_hosts(hosts, "--coordinator-option=etcd.replacement_timeout_seconds=5")
    deployment.install_files(hosts)
    deployment.start_hosts(hosts, "coordinator")

    def has_etcd_data(host):
        return (directory / "state" / host / "etcd" / "member").exists()

    def is_removed(host):
        line = f"removing an etcd member: machine={host}"
        return any(line in path.read_text() for path in directory.glob("logs/*.log"))

    wait_until(lambda: all(map(has_etcd_data, hosts[:7])))
    for host, successor in ((hosts[0], hosts[7]), (hosts[1], hosts[0])):
        deployment.stop_hosts([host], signal_number=signal.SIGKILL)
        wait_until(lambda h=host, s=successor: is_removed(h) and has_etcd_data(s), timeout=120)
        deployment.start_hosts([host], "coordinator")
        wait_until(lambda h=host: not has_etcd_data(h), timeout=120)
    deployment.start_hosts(hosts)
    deployment.wait_for_hosts(8)
    wait_for_consumed_tokens(deployment, hosts)


def test_catalog_is_recovered_before_the_first_machine_list(cluster):
    """Regression test for H162. For about a second, a new cluster's only record lists the nodes."""
    token_paths = list(cluster.directory.glob("config/*/first_start_token"))
    wait_until(lambda: not any(path.read_bytes() for path in token_paths))
    wait_until(lambda: len(list(cluster.directory.glob("machines/**/nodes.record"))) == 7)
    cluster.stop_cluster()
    for path in cluster.directory.glob("machines/*/chunks/*/records/*"):
        if path.name != "nodes.record":
            path.unlink()
    restart_without_etcd_data(cluster)
    cluster.run_command("admin", "recover-catalog", "--timeout=60")
    cluster.run_command("freeze", "create", "first")
