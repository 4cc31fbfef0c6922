"""A catalog recovery restores each acknowledged change once."""

import base64
import os
import re
import shutil
import signal
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest
from fault_clusters import start_faulty_cluster, start_shim_cluster
from partitions import cut_connections
from shim_control import MachineShim

from harness import Cluster, get_program_path, wait_until
from harness.batch_inputs import ingest_small_batch, write_batch
from harness.catalog_faults import delete_etcd_data
from harness.chunk_files import get_chunk_machine, list_chunk_files
from harness.client_config import write_client_config
from harness.command_results import get_error, get_last_line, try_command
from harness.delaying_proxy import DelayingProxy
from harness.etcd_gateway import call_etcd
from harness.host_deployment import Deployment
from harness.modes import IS_CONTROL
from harness.servers import (
    kill_all_machines,
    read_coordinator_log,
    start_machines_without_waiting,
    write_first_voter_config,
)
from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.timeout(900)


def read_batch_keys(cluster):
    request = {"key": "AA==", "range_end": "AA=="}
    entries = wait_until(lambda: call_etcd(cluster, "machine-00", "kv/range", request))["kvs"]
    return {
        entry["key"]: entry["value"]
        for entry in entries
        if re.match(b"(batches|manifests|stripes)/", base64.b64decode(entry["key"]))
    }


def recover_catalog(cluster):
    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog", "--timeout=120")


def test_batch_without_event_is_restored(directory, cluster):
    """Regression test for L17. A batch that an earlier release has left without an event is lost in
    a recovery.

    An interrupted recovery of that release left a batch's keys in the next catalog. The test
    creates that state: it recovers without the batch's records, and writes the keys back. The
    control keeps the records.
    """
    ingest_small_batch(cluster, directory, "first")
    ingest_small_batch(cluster, directory, "second")
    cluster.wait_for_chunks()
    expected = cluster.view_records()
    values = read_batch_keys(cluster)
    delete_etcd_data(cluster)
    pattern = "machines/*/chunks/*/records/"
    for name in [] if IS_CONTROL else ["event.0000000002.*", "watermark.*"]:
        for path in cluster.directory.glob(pattern + name):
            path.unlink()
    recover_catalog(cluster)
    writes = [
        {"request_put": {"key": key, "value": values[key]}}
        for key in sorted(values.keys() - read_batch_keys(cluster).keys())
    ]
    assert bool(writes) != IS_CONTROL
    wait_until(lambda: call_etcd(cluster, "machine-00", "kv/txn", {"success": writes}))

    cluster.stop_cluster()
    cluster.start_cluster()
    cluster.wait_for_chunks()
    assert cluster.view_records() == expected
    delete_etcd_data(cluster)
    recover_catalog(cluster)
    sample_count = len(cluster.run_command("samples").stdout.split())
    assert cluster.view_records() == expected, f"after the next recovery, {sample_count=} of 10"


def list_record_holders(cluster):
    paths = cluster.directory.glob("machines/*/chunks/*/records/event.0000000002.*.record")
    return sorted(path.relative_to(cluster.directory).parts[1] for path in paths)


def set_disk_delay(cluster, machines, delay_milliseconds):
    for machine in machines:
        cluster.shims[machine].control.disk_delay_milliseconds.value = delay_milliseconds


def cut_power_during_commit(cluster, path):
    """The first machine has the fastest disk, and so the only copy of the record."""
    machines = cluster.get_machine_names()
    set_disk_delay(cluster, machines[1:], 800)
    ingest = cluster.start_command("ingest", "--batch", "second", path, stderr=subprocess.DEVNULL)
    try:
        wait_until(lambda: list_record_holders(cluster), 120, "the first commit record")
        cluster.signal_machines(reversed(machines), signal.SIGKILL)
    finally:
        ingest.kill()
    assert ingest.wait() != 0
    delete_etcd_data(cluster)
    set_disk_delay(cluster, machines, 0)
    assert list_record_holders(cluster) == machines[:1], list_record_holders(cluster)


def interrupt_recovery(cluster):
    """Kills the command and its coordinator's machine during the wait for the former leases."""

    def find_recovering_machine():
        for machine in cluster.get_machine_names():
            if "recovering the catalog from" in read_coordinator_log(cluster, machine):
                return machine
        return None

    recovery = cluster.start_command("admin", "recover-catalog")
    try:
        machine = wait_until(find_recovering_machine, 120)
        # Reads the keys from "batches/" to "batches0".
        request = {"key": "YmF0Y2hlcy8=", "range_end": "YmF0Y2hlczA=", "count_only": True}
        wait_until(lambda: call_etcd(cluster, machine, "kv/range", request).get("count") == "2")
    finally:
        recovery.kill()
    cluster.kill_machines([machine])
    assert recovery.wait() != 0


def test_interrupted_recovery_keeps_batch(directory, exit_stack):
    """Regression test for L17. An acknowledged batch is lost, because an interrupted recovery
    leaves its keys behind.

    1. A power cut ends an ingest when its commit record is on one machine. etcd's data is lost.
    2. A recovery writes the batch into the new etcd cluster. Before it ends, its coordinator
       restarts and that one machine loses its disk.
    3. The repeated recovery does not know the commit, and leaves the batch's keys in etcd.
    4. The ingest is repeated as the documents ask. It finds the batch and exits with 0, but the
       batch has no event and no record.
    5. The next recovery drops the acknowledged batch, with exit code 0 and no warning. The control
       loses that disk before the first recovery, which is not interrupted.
    """
    cluster = exit_stack.enter_context(start_shim_cluster(directory))
    machines = cluster.get_machine_names()
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    path = write_small_vcf(directory / "second.vcf", ["second_0", "second_1"])
    cut_power_during_commit(cluster, path)
    if not IS_CONTROL:
        cluster.start_cluster()
        interrupt_recovery(cluster)
    cluster.wipe_machines(machines[:1])
    start_machines_without_waiting(cluster, machines)
    assert "Recovered" in try_command(cluster, "admin", "recover-catalog", "--timeout", 120).stderr

    assert try_command(cluster, "ingest", "--batch", "second", path).returncode == 0
    cluster.wait_for_chunks()
    expected = cluster.run_command("samples").stdout.split()
    assert "second_0" in expected

    delete_etcd_data(cluster)
    cluster.start_cluster()
    recovery = try_command(cluster, "admin", "recover-catalog", "--timeout", 120)
    assert recovery.returncode == 0
    actual = cluster.run_command("samples").stdout.split()
    assert actual == expected, (
        f"after the next recovery, lost_samples={sorted(set(expected) - set(actual))} "
        f"warning_count={recovery.stderr.count('warning')}"
    )


# Long enough for DelayingProxy to recognize the request that has it.
GENE_NAME = "G" * 64


def test_retry_across_recovery_keeps_later_write(directory, exit_stack):
    """Regression test for L29. A write that is retried across a recovery runs twice, and undoes a
    later one.

    The response to one `genes import` is lost. A second import is acknowledged, etcd is lost, and
    the catalog is recovered within the first client's 30 s. Its retry replaces the second
    annotation. The control keeps etcd's data across the restart.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2")

    def count_gene_rows():
        return len(cluster.view_records("--gene", GENE_NAME)) - 1

    path = directory / "genes.bed"
    path.write_text(f"chr1\t0\t300\t{GENE_NAME}\n")
    proxy = exit_stack.enter_context(DelayingProxy(cluster))
    config_path = write_client_config(cluster, [proxy.address])
    process = cluster.start_command(
        "genes", "import", path, "--config", config_path, stderr=subprocess.PIPE, text=True
    )
    exit_stack.callback(process.kill)
    proxy.hold_request()
    proxy.deliver_request()
    assert count_gene_rows() == 3
    cluster.run_command("genes", "import", "-", input=f"chr1\t0\t700\t{GENE_NAME}\n")
    (kill_all_machines if IS_CONTROL else delete_etcd_data)(cluster)
    cluster.start_cluster("--no-wait")
    assert try_command(cluster, "admin", "recover-catalog").returncode == 0
    # The new catalog's revision must reach the request's base_revision.
    for batch_name in ("second", "third"):
        cluster.ingest_batch(batch_name, write_batch(directory, batch_name), "--threads=2")
    assert count_gene_rows() == 7 and process.poll() is None
    proxy.allow_retry()
    stderr = process.communicate(timeout=60)[1]
    row_count = count_gene_rows()
    assert row_count == 7, (
        f"{row_count=}, expected 7; exit_code={process.returncode} {get_last_line(stderr)}"
    )


def test_finished_part_is_restored(directory, exit_stack):
    """Regression test for L31. A finished part survives a catalog recovery with 2 faulty machines.

    One machine has an empty disk, and the recovering voter has no link to 3 healthy machines.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 10))
    cluster = faults.cluster
    voter, hidden_machines = faults.machines[0], faults.machines[7:]
    path = write_batch(directory, "a", 200)
    options = ["--part=1/1", "--samples-per-tile=1", "--position-fields=GT", "--threads=2"]
    cluster.ingest_batch("a", path, *options, wait=True)
    stripes = defaultdict(set)
    for chunk_path in list_chunk_files(cluster, "*-primary-*"):
        stripes[chunk_path.name.split("-")[1]].add(get_chunk_machine(chunk_path))
    holders = next(machines for machines in stripes.values() if machines > set(hidden_machines))

    delete_etcd_data(cluster)
    faults.wipe_machines([min(holders - {voter, *hidden_machines})])
    started_machines = faults.machines
    if not IS_CONTROL:
        cut_connections(faults, [voter], hidden_machines)
        cut_connections(faults, hidden_machines, [voter])
    faults.start_machines(started_machines)
    config_option = f"--config={write_first_voter_config(cluster)}"
    print(try_command(cluster, "admin", "recover-catalog", config_option, "--timeout=60").stderr)

    faults.packet_filter.remove_rules()
    cluster.start_cluster()
    cluster.run_command("admin", "recover-catalog")
    cluster.wait_for_chunks()
    result = try_command(cluster, "ingest", "--batch=a", "--commit")
    assert result.returncode == 0, f"the finished part's commit has exit_code={result.returncode}"


def test_visible_batch_stays_visible(directory, exit_stack):
    """Regression test for W74. A batch that a scan has returned stays visible after a catalog
    recovery.
    """
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 7))
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    # One coordinator stalls in the commit. The control lets it write the event's records first.
    name = "commit_after_records" if IS_CONTROL else "commit_after_transaction"
    hit_path = faults.arm_failpoint(name, "pause")
    path = write_batch(directory, "b")
    with cluster.start_command("ingest", "--batch=b", path, stderr=subprocess.DEVNULL) as ingest:
        wait_until(hit_path.exists)
        ingest.kill()

    def is_batch_visible():
        return "b_0" in cluster.view_records()[0]

    wait_until(is_batch_visible)
    delete_etcd_data(cluster)
    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog", "--timeout=60")
    is_visible = is_batch_visible()
    assert is_visible, f"after the recovery, the batch has is_visible={is_visible}"


CHANGE_KIND = "genes"


def list_record_sizes(cluster, sequence):
    paths = cluster.directory.glob(f"machines/*/chunks/*/records/event.{sequence:010}.*.record")
    return [path.stat().st_size for path in sorted(paths)]


def restart_with_shim(cluster, directory, machine):
    """Only the node of `machine` gets the shim."""
    process_ids = cluster.get_process_ids(machine, "node-*")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGTERM)
    cluster.wait_for_exit(process_ids)
    shim = MachineShim(directory / "faults" / machine, 0)
    cluster.environment["LD_PRELOAD"] = str(get_program_path("libfidelis_fault_shim.so"))
    cluster.environment["FIDELIS_FAULT_DIRECTORY"] = str(directory / "faults")
    cluster.start_cluster()
    del cluster.environment["LD_PRELOAD"]
    return shim


def test_recovery_skips_copy_without_content(directory, cluster):
    """Regression test for L24. A recovery reads the one copy of a record that lacks its content,
    and ignores 6 that have it.

    1. A batch and a gene annotation are acknowledged while the first node's disk is full.
    2. That disk gets free space, and is slow. `genes import` of another file starts. It tops up the
       earlier record without `paged_content`.
    3. The power fails before that command has stored its own record, and etcd's data is lost.
    4. The recovery reports that "no live node holds" the annotation or the manifest. The control
       fills the last node's disk, whose copy the recovery does not read.
    """
    machine = cluster.get_machine_names()[-1 if IS_CONTROL else 0]
    (directory / "first.bed").write_text("chr1\t50\t550\tGENE1\n")
    (directory / "second.bed").write_text("chr1\t50\t550\tGENE1\nchr1\t650\t950\tGENE2\n")
    shim = restart_with_shim(cluster, directory, machine)
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    shim.control.full_disk.value = 1
    ingest_small_batch(cluster, directory, "second")
    cluster.run_command("genes", "import", directory / "first.bed")
    for index in range(4):
        cluster.run_command("freeze", "create", f"freeze-{index}")
    time.sleep(4)
    assert len(list_record_sizes(cluster, 3)) == 6
    shim.control.disk_delay_milliseconds.value = 100
    shim.control.full_disk.value = 0

    if CHANGE_KIND == "genes":
        sequence, arguments = 3, ["genes", "import", directory / "second.bed"]
    else:
        sequence, arguments = 2, ["withdraw", "--yes", "--batch", "second"]
    command = cluster.start_command(*arguments, stderr=subprocess.DEVNULL)
    try:
        wait_until(
            lambda: (
                len(set(list_record_sizes(cluster, sequence))) > 1 or list_record_sizes(cluster, 8)
            )
        )
        cluster.signal_machines(cluster.get_machine_names(), signal.SIGSTOP)
    finally:
        command.kill()
        command.wait()
    delete_etcd_data(cluster)
    record_sizes = list_record_sizes(cluster, sequence)
    if len(set(record_sizes)) > 1:
        assert not list_record_sizes(cluster, 8), "the power cut followed the record of sequence=8"

    cluster.start_cluster()
    recovery = try_command(cluster, "admin", "recover-catalog", "--timeout", 60)
    scan = try_command(cluster, "view", "-H", "--gene", "GENE1")
    is_violated = recovery.returncode != 0 or len(scan.stdout.splitlines()) != 5
    assert not is_violated, f"record_sizes={record_sizes} recovery: {get_error(recovery)}"


def test_part_survives_gradual_shutdown(directory, exit_stack):
    """Regression test for L33. After a gradual shutdown, a recovery does not wait for late
    machines.

    The hosts without a coordinator stop 10 s before the voters. etcd is lost, and `recover-catalog`
    runs while they boot 25 s after the voters. In the control all hosts stop together.
    """
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 20)
    deployment.deploy_hosts(hosts, "--coordinators=7")
    input_path = write_small_vcf(directory / "a.vcf", [f"S{index}" for index in range(60)])
    deployment.run_command("ingest", "--batch=a", "--part=1/1", "--samples-per-tile=2", input_path)
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts if IS_CONTROL else hosts[7:])
    time.sleep(10)
    deployment.stop_hosts(hosts)
    for path in directory.glob("state/*/etcd"):
        shutil.rmtree(path)
    deployment.start_hosts(hosts[:7])
    with ThreadPoolExecutor(1) as pool:
        recovery = pool.submit(deployment.run_command, "admin", "recover-catalog")
        time.sleep(25)
        deployment.start_hosts(hosts)
    print(recovery.result().stderr)
    deployment.wait_for_hosts(len(hosts))
    deployment.run_command("admin", "recover-catalog")
    result = deployment.run_command("ingest", "--batch=a", "--commit", check=False)
    assert result.returncode == 0, (
        f"`--commit` with every host: exit_code={result.returncode} {get_last_line(result.stderr)}"
    )


def test_drain_moves_commit_records(directory, exit_stack):
    """Regression test for L16. A drain moves everything off a machine, and `recover-catalog`
    restores every batch.

    A cluster grows from 7 to 14 machines, and the original 7 are drained, as in a hardware refresh.
    All commit records stay on them. The cluster is stopped, and the drained machines are disposed
    of. If etcd is then lost, the recovery finds no batch, although all of its chunks are intact. In
    the control the drained machines are switched off 15 s before the cluster stops.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "store"))
    cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A", "B"]), wait=True)
    cluster.machine_count = 14
    cluster.start_cluster()
    machines = cluster.get_machine_names()
    for machine in machines[:7]:
        cluster.run_command("admin", "drain", machine)
    if IS_CONTROL:
        cluster.kill_machines(machines[:7])
    time.sleep(15)
    cluster.stop_cluster()

    cluster.wipe_machines(machines[:7])
    for machine in machines[7:]:
        shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
    record_count = len(list(cluster.directory.rglob("event.0000000001.*")))
    chunk_count = len(list(cluster.directory.rglob("*.chunk")))
    cluster.start_cluster("--only=" + ",".join(machines[7:]), "--no-wait")
    recovery = cluster.run_command("admin", "recover-catalog", "--allow-incomplete", "--timeout=90")
    print(recovery.stderr, end="")
    has_batch = "A" in cluster.run_command("samples").stdout.split()
    assert has_batch, (
        f"the remaining machines had record_count={record_count} chunk_count={chunk_count} of the "
        f"batch; {get_last_line(recovery.stderr)}"
    )
