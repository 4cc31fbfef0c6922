"""Node IDs and the list of machines after restores and retirements."""

import json
import re
import shutil
import signal
import time
import tomllib

import pytest
from test_dead_disks import encode_former_machine_list

from harness import split_records
from harness.batch_inputs import generate_batch
from harness.command_results import get_last_line, summarize_status
from harness.host_deployment import Deployment
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


def test_recovery_keeps_node_id_on_its_machine(directory, exit_stack):
    """Regression test for S20. A catalog recovery restores every batch while all machines and disks
    are healthy.

    The set-up directory is backed up with 7 hosts, and s008 to s011 are added. After the backup is
    restored, `cluster configure` gives their node IDs to the new hosts s012 to s015, which run but
    are refused. The voters then lose their etcd data, and the operator runs `admin
    recover-catalog`. The new catalog gives each node ID to the machine with the latest heartbeat.
    In the control the set-up directory is current, so every node ID is unique.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    voters, former_hosts, new_hosts = (
        deployment.make_host_names(*numbers) for numbers in ((1, 7), (8, 11), (12, 15))
    )
    options = ("--coordinators=7", "--coordinator-option=maintenance.erasure_delay_seconds=1")

    def add_hosts(inventory_hosts, added_hosts, *node_options):
        deployment.configure_hosts(inventory_hosts, *options, *node_options)
        deployment.install_files(added_hosts)
        deployment.start_hosts(added_hosts)

    def count_chunk_files():
        return {
            host: len(list(deployment.get_disk_directory(host).glob("*.chunk")))
            for host in former_hosts + new_hosts
        }

    deployment.deploy_hosts(voters, *options)
    shutil.copytree(deployment.site_directory, directory / "backup")
    add_hosts(voters + former_hosts, former_hosts)
    deployment.wait_for_hosts(11)
    path = generate_batch(directory / "batch.bcf", 200, 2000)
    deployment.run_command(
        "ingest", "--batch=batch", "--samples-per-tile=8", "--position-fields=GT", path
    )
    deployment.run_command("wait", "--timeout=60")
    expected_records = deployment.view_records()

    if not IS_CONTROL:
        shutil.rmtree(deployment.site_directory)
        shutil.copytree(directory / "backup", deployment.site_directory)
    # A short interval makes the new hosts win the race.
    node_options = ["--node-option=heartbeat_interval_seconds=0.02"]
    add_hosts(voters + new_hosts + former_hosts, new_hosts, *node_options)
    time.sleep(5)
    print("before the recovery:", summarize_status(deployment), count_chunk_files())
    print("s012:", get_last_line((directory / "logs" / "s012.node-0.log").read_text()))

    # A power cut, after which each new host's heartbeat follows that of the former host.
    deployment.stop_hosts(voters + former_hosts + new_hosts, signal_number=signal.SIGKILL)
    for host in voters:
        shutil.rmtree(directory / "state" / host / "etcd")
    deployment.start_hosts(voters)
    time.sleep(3)
    deployment.start_hosts(former_hosts)
    time.sleep(2.1)
    deployment.start_hosts(new_hosts)
    time.sleep(5)
    recovery = deployment.run_command("admin", "recover-catalog", "--timeout=45", check=False)
    print(f"recovery: exit_code={recovery.returncode}", recovery.stdout, recovery.stderr[-700:])
    result = deployment.run_command("view", check=False, timeout=60)
    is_correct = result.returncode == 0 and split_records(result.stdout) == expected_records
    summary = (
        f"with all 15 hosts running, recover-catalog exits with {recovery.returncode} and view "
        f"with {result.returncode} {get_last_line(result.stderr, 200)}"
    )
    if recovery.returncode != 0:
        deployment.stop_hosts(new_hosts)
        time.sleep(5)
        repeat = deployment.run_command("admin", "recover-catalog", "--timeout=35", check=False)
        pytest.fail(
            f"{summary}; without the new hosts a repeat exits with {repeat.returncode} "
            f"{get_last_line(repeat.stderr)}"
        )
    print("after the recovery:", summarize_status(deployment), count_chunk_files())
    deployment.run_command("withdraw", "--batch=batch", "--yes", check=False)
    deployment.run_command("wait", "--timeout=20", check=False)
    is_complete = summarize_status(deployment)["has_erased_cells"]
    remaining_count = sum(count_chunk_files().values())
    assert is_correct and (not is_complete or not remaining_count), (
        f"{summary}; after a withdrawal has_erased_cells={is_complete} with "
        f"{remaining_count} chunk files"
    )


def test_reused_node_id_disturbs_no_data(directory, exit_stack):
    """Regression test for S20. Adding a disk disturbs no data, and an erasure is complete only when
    no cell remains.

    The set-up directory is backed up. Then host s008 is added, and later a second disk of s001.
    After the backup is restored, `cluster configure` adds a third disk to s001, and gives it the
    node ID of the running second disk. Only the new node is started. In the control the set-up
    directory is current.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    disk_counts = dict.fromkeys(deployment.make_host_names(1, 7), 1)

    def configure_and_start(hosts):
        inventory_path = directory / "hosts.txt"
        inventory_path.write_text(
            "".join(
                f"{host} {deployment.get_address(host)} "
                + " ".join(
                    str(deployment.get_disk_directory(host, index)) for index in range(count)
                )
                + "\n"
                for host, count in disk_counts.items()
            )
        )
        deployment.run_command(
            "cluster",
            "configure",
            inventory_path,
            f"--output-directory={deployment.site_directory}",
            f"--state-directory={directory / 'state'}",
            "--coordinators=7",
            "--coordinator-option=maintenance.erasure_delay_seconds=1",
        )
        deployment.install_files(hosts)
        deployment.start_hosts(hosts)
        print(
            "installed node IDs:",
            {
                f"{host}/{path.stem}": re.search(r"node_id = (\d+)", path.read_text())[1]
                for host in hosts
                for path in sorted(deployment.get_config_directory(host).glob("node*.toml"))
            },
        )

    def count_chunk_files():
        return {
            f"{path.parent.name}/{path.name}": len(list(path.glob("*.chunk")))
            for path in sorted((directory / "disks").glob("*/*"))
        }

    def ingest_batch(batch_index):
        path = generate_batch(
            directory / f"{batch_index}.bcf", 200, 2000, "--batch-index", batch_index
        )
        result = deployment.run_command(
            "ingest",
            f"--batch=batch-{batch_index}",
            "--samples-per-tile=8",
            path,
            check=False,
            timeout=60,
        )
        print(f"ingest: exit_code={result.returncode} {get_last_line(result.stderr)}")
        return result.returncode == 0

    configure_and_start(list(disk_counts))
    deployment.wait_for_hosts(7)
    shutil.copytree(deployment.site_directory, directory / "backup")
    disk_counts["s008"] = 1
    configure_and_start(["s008"])
    disk_counts["s001"] = 2
    configure_and_start(["s001"])
    deployment.wait_for_hosts(8)
    time.sleep(2)
    assert ingest_batch(0)
    deployment.run_command("wait", "--timeout=60")
    expected_records = deployment.view_records()
    print("chunk files:", count_chunk_files())

    if not IS_CONTROL:
        shutil.rmtree(deployment.site_directory)
        shutil.copytree(directory / "backup", deployment.site_directory)
    disk_counts["s001"] = 3
    configure_and_start(["s001"])
    failed_view_count = 0
    for _ in range(10):
        time.sleep(1)
        result = deployment.run_command("view", check=False)
        failed_view_count += (
            result.returncode != 0 or split_records(result.stdout) != expected_records
        )
    batch_count = 1 + ingest_batch(1)
    result = deployment.run_command("wait", "--timeout=20", check=False)
    print(f"wait_exit_code={result.returncode}", summarize_status(deployment), count_chunk_files())

    for batch_index in range(batch_count):
        deployment.run_command("withdraw", f"--batch=batch-{batch_index}", "--yes")
    remaining_counts = []
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        if summarize_status(deployment)["has_erased_cells"]:
            remaining_counts.append(sum(count_chunk_files().values()))
        time.sleep(0.2)
    log_text = "".join(path.read_text() for path in (directory / "logs").glob("*.log"))
    print("remaining_counts:", remaining_counts)
    print("refusal:", re.findall(r".*use a new node_id.*", log_text)[:1])
    description = (
        f"failed_view_count={failed_view_count}; {sum(map(bool, remaining_counts))} of "
        f"{len(remaining_counts)} reports of a complete erasure had up to "
        f"{max(remaining_counts, default=0)} chunk files left; "
        f"registration_count={log_text.count('registered nodes')}"
    )
    assert not failed_view_count and not any(remaining_counts), description


def test_configure_skips_corrected_node_id(directory, exit_stack):
    """Regression test for D25. After the documented correction of a node ID, `cluster configure`
    assigns that ID again.

    An outdated set-up directory gives s009 the ID of s008. As docs/operations/deployment.md says,
    s009 gets an unused ID. Then s010 is added. In the control the directory is current, and nothing
    is edited.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = [*deployment.make_host_names(1, 8 if IS_CONTROL else 7), "s009"]
    deployment.configure_hosts(hosts)
    if not IS_CONTROL:
        layout_path = deployment.site_directory / "deployment.json"
        layout = json.loads(layout_path.read_text())
        layout["machines"][-1]["nodes"][0]["node_id"] = 9
        layout_path.write_text(json.dumps(layout))
    deployment.configure_hosts([*hosts, "s010"])
    paths = sorted(deployment.site_directory.glob("config/*/node-0.toml"))
    node_ids = [tomllib.loads(path.read_text())["node_id"] for path in paths]
    assert len(set(node_ids)) == len(node_ids), f"node_ids={node_ids}"


def test_full_disks_update_machine_list(directory, exit_stack):
    """Regression test for H57. Full disks keep an old machine list, so a restart waits for retired
    machines.

    8 of 17 disks have less free space than `reserved_bytes`. 4 other hosts are retired, and the
    cluster restarts with all of the remaining 13. In the control no disk is full.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 17)
    deployment.deploy_hosts(hosts, "--coordinators=7")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.run_command("wait", "--timeout=90")
    for host in hosts[:8]:
        config_path = deployment.get_config_directory(host) / "node-0.toml"
        if not IS_CONTROL:
            config_path.write_text(f"reserved_bytes = {1 << 50}\n{config_path.read_text()}")
        deployment.stop_hosts([host], "node")
        deployment.start_hosts([host])
        deployment.wait_for_hosts(len(hosts))
    for host in hosts[13:]:
        deployment.run_command("admin", "drain", host, timeout=90)
        deployment.stop_hosts([host])
        deployment.run_command("user", "revoke", "--machine", host)
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts)
    deployment.start_hosts(hosts[:13])
    for _ in range(2):
        result = deployment.run_command("view", "--threads=2", check=False)
        if result.returncode == 0:
            return
    recovery = deployment.run_command("admin", "recover-catalog", "--timeout=5", check=False)
    print(f"recover-catalog: exit_code={recovery.returncode} {get_last_line(recovery.stderr)}")
    pytest.fail(f"`view` fails with every host running: {get_last_line(result.stderr)}")


def test_returning_machine_does_not_outvote_list(directory, exit_stack):
    """Regression test for H63. One returning machine with many disks outvotes the current machine
    list.

    s012 has 12 disks, and is down while 4 other hosts are retired. It returns with the next restart
    of the cluster. In the control it stays down.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 12)
    deployment.configure_hosts(hosts, "--coordinators=7")
    deployment.configure_hosts(hosts[11:], "--coordinators=7", disk_count=12)
    deployment.deploy_hosts(hosts, "--coordinators=7")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts[11:])
    for host in hosts[7:11]:
        deployment.run_command("admin", "drain", host)
        deployment.stop_hosts([host])
        deployment.run_command("user", "revoke", "--machine", host)
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts)
    deployment.start_hosts(([] if IS_CONTROL else hosts[11:]) + hosts[:7])
    for _ in range(2):
        result = deployment.run_command("view", "--threads=2", check=False)
        if result.returncode == 0:
            return
    pytest.fail(f"`view` fails with every undrained host running: {get_last_line(result.stderr)}")


@pytest.mark.parametrize("variant", ["default", "later-hosts"], indirect=True)
def test_upgrade_awaits_no_retired_machine(directory, exit_stack, variant):
    """Regression test for H58 and H74. Drained machines that the upgrade starts again outvote the
    current machine list.

    12 of 19 hosts are drained and switched off, and the lists are rewritten as 727122b left them. 8
    of those hosts are still installed, and start as the changelog says. In the control they stay
    off. In the variant "later-hosts", 4 of the 7 remaining hosts joined after the drain, so the old
    list lacks them.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 19)
    deployment.deploy_hosts(hosts, "--coordinators=7")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    for host in hosts[7:]:
        deployment.run_command("admin", "drain", host)
    deployment.stop_hosts(hosts[7:])
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts)
    former_hosts = hosts[:3] + hosts[7:] if "later-hosts" in variant else hosts
    for host in hosts:
        config = tomllib.loads((deployment.get_config_directory(host) / "node-0.toml").read_text())
        [path] = deployment.get_disk_directory(host).rglob("machines.record")
        listed_hosts = hosts[:7] if host in hosts[:7] else former_hosts
        path.write_bytes(encode_former_machine_list(config["cluster_id"], listed_hosts))
    deployment.start_hosts(reversed(hosts[: 7 if IS_CONTROL else 15]))
    for _ in range(2):
        result = deployment.run_command("view", "--threads=2", check=False)
        if result.returncode == 0:
            return
    pytest.fail(f"`view` fails with every undrained host running: {get_last_line(result.stderr)}")
