"""Clusters whose initial hosts have been replaced."""

import re
import resource
import shutil
import signal
import socket
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, run_program
from harness.client_config import write_client_config
from harness.command_results import get_last_line
from harness.host_deployment import Deployment
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


def test_standby_redirects_clients(directory, exit_stack):
    """Regression test for H13. Scans succeed with 3 machines down, also after hosts were added and
    rebooted.

    A user is added to a cluster of 7 hosts. It then grows to 14 by the documented steps, and its
    original hosts reboot with `fidelis wait`, which moves their votes to standbys. A former voter
    does not tell a client where the voters are, and `user renew` does not update client.toml. So
    the user's scans fail although all or all but 3 of the coordinators in client.toml run. In the
    control the user has the current `standby_coordinators` list.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    original_hosts = deployment.make_host_names(2, 8)
    added_hosts = deployment.make_host_names(9, 16)
    host_count = len(original_hosts + added_hosts)
    deployment.deploy_hosts(original_hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.run_command(
        "user", "add", "ada", "--role=reader", f"--output-directory={directory / 'ada'}"
    )
    config_path = directory / "ada/client.toml"

    deployment.configure_hosts(original_hosts + added_hosts)
    deployment.install_files(original_hosts + added_hosts)
    deployment.start_hosts(added_hosts)
    deployment.wait_for_hosts(host_count)
    deployment.run_command("user", "renew", config_path=config_path)
    if IS_CONTROL:
        pattern = r"standby_coordinators = \[[^]]*\]"
        current_list = re.search(pattern, (deployment.site_directory / "client.toml").read_text())
        config_path.write_text(
            current_list[0] + "\n" + re.sub(pattern, "", config_path.read_text())
        )

    for index in range(0, 7, 3):
        hosts = original_hosts[index : index + 3]
        deployment.stop_hosts(hosts)
        deployment.run_command("wait", "--timeout=90")
        deployment.start_hosts(hosts)
        deployment.wait_for_hosts(host_count)
        deployment.run_command("wait", "--timeout=90")
        print(f"rebooted {hosts}: voters={sorted(deployment.get_status()['voter_machines'])}")

    voters = deployment.get_status()["voter_machines"]
    stopped_hosts = [host for host in original_hosts if host in voters][:3]
    deployment.stop_hosts(stopped_hosts)
    deployment.view_records()
    result = deployment.run_command("view", config_path=config_path, check=False)
    assert result.returncode == 0, (
        f"with stopped_hosts={stopped_hosts} the administrator's view succeeds, and the user's "
        f"exits with {result.returncode} {get_last_line(result.stderr)}"
    )


def test_erased_hosts_acknowledge_no_batch(directory, exit_stack):
    """Regression test for L32. Erased initial voters must not acknowledge a batch while 3 present
    voters are down.

    The 7 initial voters are retired, and boot with a configuration that names no present voter. An
    ingest that knows only them is already waiting. In the control no voter is down.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    old_hosts, new_hosts = deployment.make_host_names(1, 7), deployment.make_host_names(8, 14)
    deployment.deploy_hosts(old_hosts)
    config_path = deployment.site_directory / "former_client.toml"
    shutil.copy(deployment.site_directory / "client.toml", config_path)
    deployment.configure_hosts(old_hosts + new_hosts)
    deployment.install_files(new_hosts)
    deployment.start_hosts(new_hosts)
    deployment.wait_for_hosts(len(old_hosts + new_hosts))
    for host in old_hosts:
        deployment.run_command("admin", "drain", host)
    deployment.stop_hosts(old_hosts)
    for host in old_hosts:
        shutil.rmtree(deployment.get_disk_directory(host))
        shutil.rmtree(directory / "state" / host)
    down_hosts = [] if IS_CONTROL else new_hosts[:3]
    deployment.stop_hosts(down_hosts)
    arguments = ("ingest", "--batch=b", write_small_vcf(directory / "b.vcf", ["B"]))
    with ThreadPoolExecutor(1) as pool:
        ingest = pool.submit(
            deployment.run_command, *arguments, config_path=config_path, check=False
        )
        deployment.start_hosts(old_hosts)
    deployment.stop_hosts(old_hosts)
    deployment.start_hosts(down_hosts)
    samples = deployment.run_command("samples").stdout.split()
    result = ingest.result()
    assert result.returncode != 0 or "B" in samples, (
        f"{samples=} after exit_code={result.returncode}: {get_last_line(result.stderr)}"
    )


@pytest.mark.parametrize("variant", ["default", "added-later"], indirect=True)
def test_erased_retired_hosts_start_no_second_catalog(directory, exit_stack, variant):
    """Regression test for L32. Retired initial voters with erased disks form a second, empty
    cluster.

    The 7 initial voters are drained, switched off and revoked. Their data directories are erased,
    and they boot once more with /etc/fidelis in place. In the control their directories are kept.
    In the variant "added-later" their configuration predates the other hosts.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    old_hosts, new_hosts = deployment.make_host_names(1, 7), deployment.make_host_names(8, 14)
    if "added-later" in variant:
        deployment.deploy_hosts(old_hosts)
        deployment.configure_hosts(old_hosts + new_hosts)
        deployment.install_files(new_hosts)
        deployment.start_hosts(new_hosts)
        deployment.wait_for_hosts(len(old_hosts + new_hosts))
    else:
        deployment.deploy_hosts(old_hosts + new_hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A"]))
    for host in old_hosts:
        deployment.run_command("admin", "drain", host)
    deployment.stop_hosts(old_hosts)
    for host in old_hosts:
        deployment.run_command("user", "revoke", "--machine", host)
        if not IS_CONTROL:
            shutil.rmtree(deployment.get_disk_directory(host))
            shutil.rmtree(directory / "state" / host)
    deployment.start_hosts(old_hosts)
    time.sleep(15)
    samples_before = deployment.run_command("samples").stdout.split()
    deployment.run_command("ingest", "--batch=b", write_small_vcf(directory / "b.vcf", ["B"]))
    deployment.stop_hosts(old_hosts)
    samples_after = deployment.run_command("samples").stdout.split()
    assert "A" in samples_before and "B" in samples_after, (
        f"after batch a: samples={samples_before}; after batch b: samples={samples_after}"
    )


def test_heartbeats_reach_initial_voters(directory, exit_stack):
    """Regression test for H81. `recover-catalog` reaches no node if the remaining coordinators are
    initial voters.

    A rolling reboot turns the 7 initial voters into standbys, and their 7 successors are then lost.
    All nodes keep running. In the control one successor remains.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 14)
    initial_voters, successors = hosts[:7], hosts[7:]
    deployment.configure_hosts(hosts)
    deployment.install_files(hosts)
    deployment.start_hosts(initial_voters)
    deployment.start_hosts(successors, "coordinator")
    deployment.wait_for_hosts(7)
    deployment.run_command("user", "add", "ada", "--role=reader", "--output-directory", directory)
    for index in range(0, 7, 3):
        deployment.stop_hosts(initial_voters[index : index + 3], "coordinator")
        deployment.run_command("wait", "--timeout=300")
    deployment.start_hosts(initial_voters)
    # Several heartbeats and probes, from which the nodes and standbys learn the voters.
    time.sleep(5)

    lost_hosts = successors[1:] if IS_CONTROL else successors
    deployment.stop_hosts(lost_hosts, signal_number=signal.SIGKILL)
    result = deployment.run_command("admin", "recover-catalog", "--timeout=30", check=False)
    lacks_nodes = "machine_count=0" in result.stderr or "first heartbeats" in result.stderr
    if result.returncode != 0 and not lacks_nodes:
        result = deployment.run_command("admin", "recover-catalog")
    assert result.returncode == 0, f"`recover-catalog`: {get_last_line(result.stderr)}"


COORDINATOR_PORT = 7400


def drop_connection_requests(exit_stack, address):
    exit_stack.enter_context(socket.create_server((address, COORDINATOR_PORT), backlog=0))
    connection = exit_stack.enter_context(socket.socket())
    connection.setblocking(False)
    connection.connect_ex((address, COORDINATOR_PORT))


def test_retired_coordinators_fit_client_timeout(directory, exit_stack):
    """Regression test for H52. After a hardware refresh, clients spend their whole timeout on the
    retired hosts.

    36 hosts are replaced by 7, as docs/operations/deployment.md describes. A host that is switched
    off answers no SYN, which a listener with a full backlog emulates. In the control the retired
    ports send resets.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    old_hosts, new_hosts = deployment.make_host_names(1, 36), deployment.make_host_names(37, 43)
    deployment.deploy_hosts(old_hosts, "--coordinators=7")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    # Only the first N hosts of the deployment can have a coordinator.
    deployment.configure_hosts(new_hosts, f"--coordinators={len(old_hosts + new_hosts)}")
    deployment.install_files(new_hosts)
    deployment.start_hosts(new_hosts)
    deployment.wait_for_hosts(len(old_hosts + new_hosts))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda host: deployment.run_command("admin", "drain", host), old_hosts))
    deployment.stop_hosts(old_hosts)
    for host in old_hosts:
        deployment.run_command("user", "revoke", "--machine", host)
    deployment.configure_hosts(new_hosts, "--coordinators=7")
    if not IS_CONTROL:
        for host in old_hosts:
            drop_connection_requests(exit_stack, deployment.get_address(host))
    result = deployment.run_command("view", "--threads=2", check=False)
    assert result.returncode == 0, (
        f"`view` on 7 healthy hosts: exit_code={result.returncode} {get_last_line(result.stderr)}"
    )


RETIRED_HOST_COUNT = 200
DESCRIPTOR_LIMIT = 1024 if IS_CONTROL else 64


def open_unreachable_port(exit_stack):
    listener = exit_stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0))
    exit_stack.enter_context(socket.create_connection(listener.getsockname()))
    return f"127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.own_process
def test_retired_coordinators_fit_descriptor_limit(directory, exit_stack):
    """Regression test for H77. A client with a low `ulimit -n` never gets past 200 retired
    coordinators.

    A host that is switched off answers no SYN, which a listener with a full backlog emulates. In
    the control the client may open 1,024 files.
    """
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    addresses = [open_unreachable_port(exit_stack) for _ in range(RETIRED_HOST_COUNT)]
    addresses += tomllib.loads(cluster.config_path.read_text())["coordinators"]
    config_option = f"--config={write_client_config(cluster, addresses)}"
    program = ("prlimit", f"--nofile={DESCRIPTOR_LIMIT}", cluster.program_path)
    failures = []
    for command in (("view", "--threads=2"), ("freeze", "create", "first")):
        result = run_program(*program, *command, config_option, check=False)
        if result.returncode != 0:
            failures.append(f"`{command[0]}`: {get_last_line(result.stderr)}")
    assert not failures, "; ".join(failures) or "a read and a write succeeded"


def test_tls_errors_of_retired_hosts_end_no_request(directory, exit_stack):
    """Regression test for H53. The TLS errors of 4 retired hosts end a request before it reaches a
    voter.

    The 7 initial voters are drained, switched off and revoked. The root is rotated, and the retired
    hosts boot again, as after a power cut. In the control they stay off.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    old_hosts, new_hosts = deployment.make_host_names(1, 7), deployment.make_host_names(8, 14)
    deployment.deploy_hosts(old_hosts + new_hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    for host in old_hosts:
        deployment.run_command("admin", "drain", host)
        deployment.stop_hosts([host])
        deployment.run_command("user", "revoke", "--machine", host)
    for options in ([], ["--finish"]):
        deployment.run_command("cluster", "rotate-root", *options, deployment.site_directory)
        deployment.install_files(new_hosts)
        deployment.view_records("--threads=2")
    if not IS_CONTROL:
        deployment.start_hosts(old_hosts)
    time.sleep(5)
    result = deployment.run_command("view", "--threads=2", check=False)
    assert result.returncode == 0, (
        f"`view` on 7 healthy hosts: exit_code={result.returncode} {get_last_line(result.stderr)}"
    )
