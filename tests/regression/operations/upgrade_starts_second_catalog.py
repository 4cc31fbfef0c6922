"""OPS15, P5: a cluster of 0.1.0 upgrades with its configuration, and then serves scans.

A cluster of 0.1.0 grows from 7 to 14 hosts by the documented steps, and the added hosts become its
voters (here by drains that are cancelled; a rolling reboot has the same effect). In step 3 of the
upgrade, the added hosts start 10 s before the original ones. Those discard their member list of
0.1.0, fall back to `etcd.initial_voters`, and form a second, empty etcd cluster. Each catalog lacks
half of the nodes, so no scan starts, and `admin recover-catalog` fails too.
With --control the present version runs before the restart too.
"""

import shutil
import sys
import time

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer
from release_store import WRITES_FIXTURE, get_archive_path

from harness.small_vcf import write_small_vcf
from harness.stored_deployment import archive_deployment, lock_fixed_ports, restore_deployment


def move_voters(deployment, original_hosts, added_hosts):
    directory, hosts = deployment.directory, original_hosts + added_hosts
    deployment.deploy_hosts(original_hosts)
    deployment.configure_hosts(hosts)
    deployment.install_files(added_hosts)
    deployment.start_hosts(added_hosts)
    deployment.wait_for_hosts(len(hosts))
    for host in original_hosts:
        deployment.run_command("admin", "drain", host)
    for host in original_hosts:
        deployment.run_command("admin", "drain", "--cancel", host)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.run_command("wait", "--timeout=60")
    assert sorted(deployment.get_status()["voter_machines"]) == added_hosts
    deployment.stop_hosts(hosts)


def replace_in_configurations(directory, old_text, new_text):
    for path in [*directory.rglob("*.toml"), directory / "deployment.json"]:
        path.write_text(path.read_text().replace(old_text, new_text))


def restore_hosts(directory):
    restore_deployment(get_archive_path(), directory)
    replace_in_configurations(directory, "@DIRECTORY@", str(directory))
    for path in directory.glob("config/*/*.crt"):
        shutil.copy(path, directory / "etc" / path.parent.name)


def archive_hosts(directory):
    replace_in_configurations(directory, str(directory), "@DIRECTORY@")
    for path in directory.glob("etc/*/*.crt"):
        path.unlink()
    archive_deployment(directory, get_archive_path())


def check_promise(directory, exit_stack):
    # etcd's data contains the hosts' addresses. The lock's number only identifies this cluster.
    exit_stack.enter_context(lock_fixed_ports(9900))
    deployment = exit_stack.enter_context(Deployment(directory))
    deployment.site_directory, deployment.address_prefix = directory, "127.63.99"
    original_hosts = deployment.make_host_names(2, 8)
    added_hosts = deployment.make_host_names(10, 16)
    if IS_CONTROL or WRITES_FIXTURE:
        move_voters(deployment, original_hosts, added_hosts)
    else:
        restore_hosts(directory)
    if WRITES_FIXTURE:
        archive_hosts(directory)
        sys.exit()

    deployment.start_hosts(added_hosts)
    time.sleep(10)
    deployment.start_hosts(original_hosts)
    time.sleep(20)
    result = deployment.run_command("view", check=False)
    member_count = len(list((directory / "state").glob("*/etcd.pid")))
    description = (
        f"etcd_member_count={member_count}; view exits with {result.returncode} "
        f"{get_last_line(result.stderr)}"
    )
    if result.returncode != 0:
        recovery = deployment.run_command("admin", "recover-catalog", "--timeout=30", check=False)
        description += (
            f"; recover-catalog exits with {recovery.returncode} {get_last_line(recovery.stderr)}"
        )
    return result.returncode != 0, description


run_reproducer(check_promise)
