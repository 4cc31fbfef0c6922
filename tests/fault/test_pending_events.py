"""Changes whose etcd transaction has succeeded, while no node can store their records."""

import base64
import contextlib
import os
import random
import shutil
import signal
import subprocess

import pytest
from faulty_cluster import get_machine_name
from shim_control import MachineShim

from harness import get_program_path, run_program, wait_until
from harness.etcd_gateway import call_etcd
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.small_vcf import write_small_vcf


@pytest.fixture
def shims(tmp_path):
    return [MachineShim(tmp_path / "faults" / get_machine_name(index), 0) for index in range(7)]


@pytest.fixture
def cluster(start_cluster, shims, tmp_path):
    cluster = start_cluster(
        machine_count=len(shims),
        coordinator_options={
            "maintenance.erasure_delay_seconds": 0,
            # A scan needs a writable audit log.
            "audit.directory": str(tmp_path / "audit"),
        },
        environment={
            "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
            "FIDELIS_FAULT_DIRECTORY": str(tmp_path / "faults"),
        },
    )
    for name in "ab":
        path = write_small_vcf(tmp_path / f"{name}.vcf", [f"{name}1", f"{name}2"])
        cluster.ingest_batch(name, path, wait=True)
    return cluster


def set_full_disks(shims, is_full):
    for shim in shims:
        shim.control.full_disk.value = int(is_full)


def count_events(cluster):
    key_range = {"key": b"events/", "range_end": b"events0"}
    request = {name: base64.b64encode(key).decode() for name, key in key_range.items()}
    return int(wait_until(lambda: call_etcd(cluster, "machine-00", "kv/range", request))["count"])


def run_until_event(cluster, *arguments):
    """Kills the command once etcd has its event."""
    event_count = count_events(cluster)
    with cluster.start_command(*arguments) as process:
        try:
            wait_until(lambda: count_events(cluster) > event_count)
        finally:
            process.kill()
    assert process.returncode != 0


def list_samples(cluster):
    return cluster.run_command("samples").stdout.split()


def read_visible_state(cluster):
    commands = [["batches"], ["freeze", "list"], ["view"], ["count"], ["view", "--gene=GENE"]]
    return [cluster.run_command(*command).stdout for command in commands]


def kill_all_machines(cluster):
    # Twice, because a coordinator may start an etcd member during the first pass.
    for _ in range(2):
        cluster.kill_machines(cluster.get_machine_names())


def add_unrecorded_changes(cluster, shims, directory):
    """Fills every disk, makes one change of each kind, and returns the state before them."""
    genes_path = directory / "genes.bed"
    genes_path.write_text("chr1\t0\t150\tGENE\n")
    cluster.run_command("genes", "import", genes_path)
    cluster.ingest_batch("c", "--part=1/1", write_small_vcf(directory / "c.vcf", ["c1"]), wait=True)
    state = read_visible_state(cluster)
    set_full_disks(shims, True)
    genes_path.write_text("chr1\t0\t250\tGENE\n")
    run_until_event(cluster, "genes", "import", genes_path)
    run_until_event(cluster, "ingest", "--batch=c", "--commit")
    run_until_event(cluster, "withdraw", "--yes", "a1")
    run_until_event(cluster, "withdraw", "--yes", "b1")
    run_until_event(cluster, "withdraw", "--yes", "--batch=b")
    run_until_event(cluster, "freeze", "create", "release")
    return state


def test_recovery_undoes_nothing_that_a_query_has_returned(cluster, shims, tmp_path):
    add_unrecorded_changes(cluster, shims, tmp_path)
    state = read_visible_state(cluster)
    kill_all_machines(cluster)
    for path in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(path)
    set_full_disks(shims, False)
    cluster.start_cluster("--no-wait")
    cluster.run_command("admin", "recover-catalog")
    assert read_visible_state(cluster) == state


def test_changes_become_visible_once_their_records_exist(cluster, shims, tmp_path):
    state = add_unrecorded_changes(cluster, shims, tmp_path)
    machines = cluster.get_machine_names()
    # A restarted coordinator has no earlier snapshot. It needs a writable disk to start etcd.
    for pattern in ("coordinator", "etcd"):
        process_ids = [pid for name in machines for pid in cluster.get_process_ids(name, pattern)]
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
        cluster.wait_for_exit(process_ids)
    del cluster.environment["LD_PRELOAD"]
    cluster.start_cluster()
    assert read_visible_state(cluster) == state
    wait_until(
        lambda: all(call_etcd(cluster, name, "kv/range", {"key": "AA=="}) for name in machines)
    )
    cluster.kill_machines(machines[:3])
    assert read_visible_state(cluster) == state

    set_full_disks(shims, False)
    cluster.start_cluster()
    cluster.wait_for_chunks()
    assert list_samples(cluster) == ["a2", "c1"]
    assert len(cluster.view_records("-H", "--freeze=release", "--gene=GENE")) == 2
    assert cluster.get_status()["erasure"]["has_erased_cells"]


def test_pending_withdrawals_keep_the_published_ones(cluster, shims, tmp_path):
    cluster.ingest_batch("c", write_small_vcf(tmp_path / "c.vcf", ["c1", "c2", "c3", "c4"]))
    cluster.run_command("withdraw", "--yes", "c3")
    set_full_disks(shims, True)
    for argument in ("c1", "c2", "--batch=c"):
        run_until_event(cluster, "withdraw", "--yes", argument)
        assert list_samples(cluster) == ["a1", "a2", "b1", "b2", "c1", "c2", "c4"]


def test_copy_of_etcd_from_before_a_publication_hides_no_acknowledged_change(
    cluster, shims, tmp_path
):
    cluster.run_command("admin", "pause-maintenance")
    set_full_disks(shims, True)
    run_until_event(cluster, "withdraw", "--yes", "a1")
    kill_all_machines(cluster)
    directories = list(cluster.directory.glob("machines/*/etcd"))
    for path in directories:
        run_program("cp", "-a", "--sparse=always", path, tmp_path / path.parent.name)
    set_full_disks(shims, False)
    cluster.start_cluster()
    cluster.run_command("withdraw", "--yes", "a1")
    kill_all_machines(cluster)
    for path in directories:
        shutil.rmtree(path)
        (tmp_path / path.parent.name).rename(path)
    # Otherwise the copy is detected, unless the kill precedes the next watermark.
    for path in cluster.directory.glob("machines/*/chunks/*/records/watermark.record"):
        path.unlink()
    cluster.start_cluster("--no-wait")
    names = wait_until(lambda: cluster.run_command("samples", check=False).stdout.split())
    assert names == ["a2", "b1", "b2"]


def test_query_that_starts_during_a_pending_withdrawal_ends_with_its_acknowledgment(
    cluster, shims, tmp_path
):
    # Far more incompressible rows than the query has in flight.
    values = random.Random(1).choices(range(1 << 30), k=200_000)
    records = [f"{index} A G . CSQ={value} GT 0/1 1/1" for index, value in enumerate(values, 1)]
    keys = [*COMMON_KEYS, "INFO CSQ 1 String"]
    path = write_literal_batch(tmp_path / "c.vcf", ["c1", "c2"], records, keys)
    cluster.ingest_batch("c", path, wait=True)
    cluster.run_command("admin", "pause-maintenance")
    set_full_disks(shims, True)
    run_until_event(cluster, "withdraw", "--yes", "c1")

    arguments = ["view", "-H", "--batch=c", "--threads=2", "--memory-limit=128KiB"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with cluster.start_command(*arguments, **pipes) as view:
        assert view.stdout.readline().endswith("0/1\t1/1\n")
        set_full_disks(shims, False)
        cluster.run_command("withdraw", "--yes", "c1")
        assert len(view.stdout.readlines()) < len(records) - 1
        assert "was withdrawn during the scan" in view.stderr.read()
    assert view.returncode == 1
