"""An old copy of etcd's data must not serve, or delete chunks."""

import contextlib
import shutil
import signal
import subprocess
import time

import partitions
import pytest
from fault_clusters import start_faulty_cluster
from test_dead_disks import write_machine_lists_without_node_ids

from harness import Cluster, wait_until
from harness.batch_inputs import ingest_small_batch, write_batch
from harness.catalog_faults import copy_etcd_data, delete_etcd_data, restore_etcd_data
from harness.chunk_files import list_holders
from harness.client_config import write_client_config
from harness.command_results import get_error, try_command
from harness.deployment import read_server_config
from harness.etcd_gateway import call_etcd
from harness.modes import IS_CONTROL
from harness.servers import run_servers_except, signal_servers
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


# Starts an element of MachineListRecord.machine_nodes with two node IDs below 128.
TWO_NODE_PREFIX = b"\x12\x04\x0a\x02"


@pytest.mark.parametrize("variant", ["default", "all-machines"], indirect=True)
def test_unfenced_sibling_renews_no_replaced_epoch(directory, exit_stack, variant):
    """Regression test for W58. Nodes that missed a fence renew the lease of a replaced catalog.

    Each of 11 machines has 2 nodes. On 4 voters, node-1 is paused until the machine list lacks it,
    and then the coordinator and etcd are too. So `recover-catalog` succeeds without
    --allow-incomplete. A withdrawal is acknowledged. The 4 machines are then partitioned from the
    other servers, their node-0 ends, and the paused processes resume. They serve the former
    catalog. The variant "all-machines" does that to the nodes of all machines, and ends the other
    coordinators. The control does not pause node-1.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 11, nodes_per_machine=2))
    cluster, machines = faults.cluster, faults.machines[:4]
    servers = ["coordinator", "etcd"]
    node_machines = faults.machines if "all-machines" in variant else machines
    # Placement is random, and the recovery needs the primaries on the nodes that are not paused.
    cluster.wait_for_exit(signal_servers(cluster, node_machines, ["node-1"], signal.SIGKILL))
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2")
    cluster.start_cluster()
    cluster.wait_for_chunks()
    if not IS_CONTROL:
        paths = list(cluster.directory.glob("machines/*/chunks/node-0/records/machines.record"))
        expected_count = len(faults.machines) - len(node_machines)
        signal_servers(cluster, node_machines, ["node-1"], signal.SIGSTOP)
        wait_until(
            lambda: all(
                path.read_bytes().count(TWO_NODE_PREFIX) == expected_count for path in paths
            )
        )
    # Otherwise the new epoch would wait in the paused coordinators' sockets.
    faults.packet_filter.drop_packets(
        "original",
        faults.get_group_ids(faults.get_other_machines(machines)),
        faults.get_ports(machines, "coordinator"),
    )
    signal_servers(cluster, machines, servers, signal.SIGSTOP)
    assert try_command(cluster, "admin", "recover-catalog", "--timeout=120").returncode == 0
    assert try_command(cluster, "withdraw", "--yes", "first_0").returncode == 0
    cluster.ingest_batch("second", write_batch(directory, "second"), "--threads=2")
    other_machines = faults.get_other_machines(machines)
    if node_machines == machines:
        partitions.isolate_from_servers(faults, machines, other_machines)
    else:
        cluster.wait_for_exit(signal_servers(cluster, other_machines, servers, signal.SIGKILL))
    cluster.wait_for_exit(signal_servers(cluster, node_machines, ["node-0"], signal.SIGKILL))
    signal_servers(cluster, node_machines, ["node-1"], signal.SIGCONT)
    signal_servers(cluster, machines, servers, signal.SIGCONT)

    address = read_server_config(cluster, machines[0], "coordinator")["listen_address"]
    config_path = write_client_config(cluster, [address])
    resume_time, stale_seconds = time.monotonic(), []
    with contextlib.suppress(subprocess.TimeoutExpired):
        while time.monotonic() < resume_time + 12:
            result = cluster.run_command("samples", "--config", config_path, check=False, timeout=8)
            if "first_0" in result.stdout:
                stale_seconds.append(round(time.monotonic() - resume_time, 1))
            time.sleep(0.5)
    assert not stale_seconds, f"listings with the withdrawn sample, by second: {stale_seconds}"


MOVE_KIND = "erasure"


def list_chunk_paths(cluster):
    paths = cluster.directory.glob("machines/*/chunks/*/**/*.chunk")
    return {path.relative_to(cluster.directory / "machines") for path in paths}


def move_chunks_after_copy(cluster, backup_directory):
    """Returns the expected output of `view -H`."""
    old_paths = list_chunk_paths(cluster)
    machine = min(old_paths).parts[0]
    if MOVE_KIND == "erasure":
        cluster.run_command("withdraw", "--yes", "first_0")
    elif MOVE_KIND == "drain":
        cluster.run_command("admin", "pause-maintenance")
        drain = cluster.start_command("admin", "drain", machine, stderr=subprocess.DEVNULL)
        time.sleep(8)
        drain.kill()
        drain.wait()
    else:
        cluster.run_command("admin", "pause-maintenance")
    expected = cluster.run_command("view", "-H").stdout
    time.sleep(3)
    copy_etcd_data(cluster, backup_directory)
    if MOVE_KIND == "erasure":
        wait_until(lambda: old_paths - list_chunk_paths(cluster), 30, "the old chunks' deletion")
        time.sleep(0.3)
        return expected
    if MOVE_KIND == "repair":
        cluster.wipe_machines([machine])
        cluster.start_cluster()
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks(60)
    return expected


def test_old_copy_learns_of_erasure(directory, start_cluster):
    """Regression test for H41. An etcd copy from just before an erasure leaves a batch unreadable.

    1. A sample is withdrawn. etcd's directories are copied during the erasure delay of 10 s.
    2. The erasure replaces the stripe and deletes its old chunks. The power fails before the next
       watermark, and etcd is restored from the copy, which has every event.
    3. The catalog is admitted, and `recover-catalog` changes nothing, but scans of the batch fail.
       The control lets the power fail 5 s later, after the watermark.
    """
    cluster = start_cluster(machine_count=8 if MOVE_KIND == "drain" else 7)
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    expected = move_chunks_after_copy(cluster, directory / "backup")
    if IS_CONTROL:
        time.sleep(5)
    cluster.signal_machines(cluster.get_machine_names(), signal.SIGSTOP)
    restore_etcd_data(cluster, directory / "backup")
    new_paths = list_chunk_paths(cluster)
    cluster.start_cluster()
    try_command(cluster, "view", "-H")
    assert try_command(cluster, "admin", "recover-catalog", "--timeout", 60).returncode == 0
    try_command(cluster, "admin", "resume-maintenance")
    try_command(cluster, "wait", "--timeout", 15)
    print(try_command(cluster, "status").stdout)
    scan = try_command(cluster, "view", "-H")
    if scan.returncode == 0 and scan.stdout == expected:
        return
    deleted_count = len(new_paths - list_chunk_paths(cluster))
    print(f"chunk_count={len(new_paths)} deleted_chunk_count={deleted_count}")
    delete_etcd_data(cluster)
    cluster.start_cluster()
    try_command(cluster, "admin", "recover-catalog", "--timeout", 60)
    is_restorable = try_command(cluster, "view", "-H").stdout == expected
    pytest.fail(f"{get_error(scan)}; readable after deleting all etcd data: {is_restorable}")


CHANGE_KIND = "withdrawal"
ETCD_STATE = "empty"


def apply_change(cluster, directory):
    if CHANGE_KIND == "withdrawal":
        cluster.run_command("withdraw", "--yes", "first_0")
    elif CHANGE_KIND == "batch":
        ingest_small_batch(cluster, directory, "second")
    else:
        cluster.run_command("user", "revoke", "analyst")


def is_change_missing(cluster, directory):
    """A refused scan does not count."""
    config_path = directory / "analyst" / "client.toml"
    scan = try_command(cluster, "view", "--config", config_path)
    if scan.returncode != 0:
        return False
    if CHANGE_KIND == "withdrawal":
        return "first_0" in scan.stdout
    return CHANGE_KIND == "revocation" or "second_0" not in scan.stdout


def test_sibling_node_does_not_answer_for_machine(directory, start_cluster):
    """Regression test for L23. A machine counts as having listed its records if any one of its
    nodes has.

    docs/reference/catalog-recovery.md: "the catalog serves only once all but 3 machines have listed
    their records", and "`recover-catalog` stops when more than 3 machines do not answer".

    1. On 7 machines with 4 nodes each, a withdrawal is acknowledged. The power fails at once, and
       etcd is lost.
    2. On each machine, the node with that change's record starts late; its 3 siblings run.
    3. The catalog serves without the change, and `recover-catalog` exits with 0 and no warning. The
       control starts every node.
    """
    cluster = start_cluster(nodes_per_machine=4)
    ingest_small_batch(cluster, directory, "first")
    user_options = ["--role=reader", "--output-directory", directory / "analyst"]
    cluster.run_command("user", "add", "analyst", *user_options)
    cluster.wait_for_chunks()
    cluster.run_command("view")
    time.sleep(3)
    copy_etcd_data(cluster, directory / "backup")
    apply_change(cluster, directory)
    cluster.signal_machines(cluster.get_machine_names(), signal.SIGSTOP)
    if ETCD_STATE == "old":
        restore_etcd_data(cluster, directory / "backup")
    else:
        delete_etcd_data(cluster)
    record_name = max(path.name for path in cluster.directory.rglob("event.*.record"))
    late_nodes = set() if IS_CONTROL else list_holders(cluster, f"records/{record_name}")
    with run_servers_except(cluster, late_nodes):
        time.sleep(5)
        recovery = try_command(cluster, "admin", "recover-catalog", "--timeout", 45)
        assert recovery.returncode == 0 or not IS_CONTROL
        is_missing = is_change_missing(cluster, directory)
    assert not is_missing, (
        f"change={CHANGE_KIND} etcd={ETCD_STATE} late_node_count={len(late_nodes)} "
        f"is_change_missing={is_missing} recovery_exit_code={recovery.returncode} "
        f"warning_count={recovery.stderr.count('warning')}"
    )


INGEST_TIMEOUT_SECONDS = 10


def count_attempts(cluster):
    # Reads the keys from "batches/" to "batches0".
    request = {"key": "YmF0Y2hlcy8=", "range_end": "YmF0Y2hlczA=", "count_only": True}
    return int(call_etcd(cluster, "machine-00", "kv/range", request).get("count", 0))


def copy_etcd_during_ingest(cluster, directory):
    path = write_small_vcf(
        directory / "second.vcf", [f"second_{i}" for i in range(100)], site_count=9000
    )
    content = path.read_bytes()
    arguments = ["ingest", "--batch=second", "--samples-per-tile=8", "--commit-at-eof", "-"]
    ingest = cluster.start_command(*arguments, stdin=subprocess.PIPE)
    try:
        ingest.stdin.write(content[:-1000])
        ingest.stdin.flush()
        wait_until(lambda: count_attempts(cluster) == 2, 20, "the second attempt")
        copy_etcd_data(cluster, directory / "backup")
        ingest.communicate(content[-1000:], timeout=60)
    finally:
        ingest.kill()
    assert ingest.returncode == 0


def test_siblings_confirm_no_abort_of_committed_batch(directory, start_cluster):
    """Regression test for L22. Maintenance deletes an acknowledged batch, because siblings answer
    for its record holders.

    docs/reference/maintenance.md: an aborted attempt is deleted only if "all but 3 machines hold no
    event of it", so "a wrong catalog cannot destroy data".

    1. On 7 machines with 4 nodes each, etcd's directories are copied while an ingest runs.
    2. The ingest is acknowledged. The power fails at once, and etcd is restored from the copy.
    3. On each machine, the node with the commit record starts late; its 3 siblings run.
    4. The old catalog is admitted, expires the attempt, and deletes its chunks on the running
       nodes.
    5. Every node returns with an intact disk, and no recovery can restore the batch. The control
       starts one of the 7 holders with the others. `ingest_timeout_seconds` is 10 instead of 60,
       which only shortens the run.
    """
    cluster = start_cluster(
        nodes_per_machine=4, coordinator_options={"ingest_timeout_seconds": INGEST_TIMEOUT_SECONDS}
    )
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    time.sleep(3)
    first_paths = set(cluster.directory.rglob("*.chunk"))
    copy_etcd_during_ingest(cluster, directory)
    cluster.signal_machines(cluster.get_machine_names(), signal.SIGSTOP)
    restore_etcd_data(cluster, directory / "backup")
    second_paths = set(cluster.directory.rglob("*.chunk")) - first_paths
    late_nodes = sorted(list_holders(cluster, "records/event.0000000002.*.record"))
    assert len(late_nodes) == 7, late_nodes
    with run_servers_except(cluster, late_nodes[1:] if IS_CONTROL else late_nodes):
        time.sleep(INGEST_TIMEOUT_SECONDS + 20)
        try_command(cluster, "batches")
    deleted_count = sum(not path.exists() for path in second_paths)

    cluster.start_cluster()
    time.sleep(3)
    if try_command(cluster, "admin", "recover-catalog", "--timeout", 60).returncode != 0:
        try_command(cluster, "admin", "recover-catalog", "--allow-incomplete", "--timeout", 60)
    scan = try_command(cluster, "view", "-H", "-s", "second_0")
    row_count = len(scan.stdout.splitlines())
    assert scan.returncode == 0 and row_count == 9000, (
        f"deleted_chunk_count={deleted_count} of {len(second_paths)}, row_count={row_count} "
        + get_error(scan)
    )


def test_upgrade_waits_for_record_replicas(directory, start_cluster):
    """Regression test for L22. The first start after an upgrade admits a copy of etcd that lacks an
    acknowledged event.

    The machine list of an earlier release has no node IDs. The nodes with the event's record start
    late, and the copy places no chunk on them, so they look like disks that died long ago. The
    control starts one of the 7 holders with the others.
    """
    cluster = start_cluster(nodes_per_machine=2)
    cluster.run_command(
        "user", "add", "alice", "--role=reader", "--output-directory", directory / "alice"
    )
    cluster.wait_for_chunks()
    copy_etcd_data(cluster, directory / "backup")
    ingest_small_batch(cluster, directory, "batch")
    cluster.signal_machines(cluster.get_machine_names(), signal.SIGSTOP)
    restore_etcd_data(cluster, directory / "backup")
    write_machine_lists_without_node_ids(cluster)
    # Release 0.1.0 wrote none.
    for path in cluster.directory.glob("machines/*/chunks/*/records/watermark.record"):
        path.unlink()
    late_nodes = sorted(list_holders(cluster, "records/event.0000000002.*.record"))
    assert len(late_nodes) == 7, late_nodes
    with run_servers_except(cluster, late_nodes[1:] if IS_CONTROL else late_nodes):
        try:
            result = try_command(cluster, "samples", timeout=20)
        except subprocess.TimeoutExpired:
            return
    assert result.returncode != 0, f"exit_code={result.returncode} samples={result.stdout.split()}"


def test_restored_copy_is_separate_from_original(directory, exit_stack):
    """Regression test for L18. `cluster up DIR` returns when the cluster in DIR is ready, and a
    batch is never lost.

    A stopped cluster is copied, and the original is started again. `cluster up COPY` exits with 0,
    although all of its servers fail to bind their ports: the original's servers answer the
    readiness check. `withdraw --batch` with COPY/client.toml then deletes the batch of the original
    cluster. In the control the original is stopped while the copy runs.
    """
    original = exit_stack.enter_context(Cluster(directory / "original"))
    original.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A", "B"]), wait=True)
    original.stop_cluster()
    shutil.copytree(original.directory, directory / "copy")
    if not IS_CONTROL:
        original.start_cluster()

    copy = Cluster(directory / "copy")
    exit_stack.callback(copy.stop_cluster)
    result = copy.run_command("cluster", "up", copy.directory, check=False)
    if result.returncode != 0:
        return
    copy.run_command("withdraw", "--yes", "--batch=a")
    copy.wait_for_chunks()
    process_count = sum(len(copy.get_process_ids(name)) for name in copy.get_machine_names())
    copy.stop_cluster()

    original.start_cluster()
    has_batch = "A" in original.run_command("samples").stdout.split()
    chunk_count = len(list(original.directory.rglob("*.chunk")))
    assert has_batch, (
        f"cluster up COPY exited with 0 with process_count={process_count}; after a withdrawal in "
        f"the copy, the original has has_batch={has_batch} chunk_count={chunk_count}"
    )
