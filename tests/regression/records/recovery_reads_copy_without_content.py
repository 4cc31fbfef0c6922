"""OPS11: a recovery reads the one copy of a record that lacks its content, and ignores 6 that have
it.

1. A batch and a gene annotation are acknowledged while the first node's disk is full.
2. That disk gets free space, and is slow. `genes import` of another file starts (--change=genes),
   or `withdraw --batch` does (--change=batch). It tops up the earlier record without
   `paged_content`.
3. The power fails before that command has stored its own record, and etcd's data is lost.
4. The recovery reports that "no live node holds" the annotation or the manifest.
--control fills the last node's disk, whose copy the recovery does not read.
"""

import os
import signal
import subprocess
import time

from common import (
    IS_CONTROL,
    delete_etcd_data,
    get_error,
    get_option,
    ingest_small_batch,
    run_reproducer,
    try_command,
)
from shim_control import MachineShim

from harness import get_program_path, wait_until

CHANGE_KIND = get_option("change", "genes")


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


def check_promise(cluster, directory):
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
    return is_violated, f"record_sizes={record_sizes} recovery: {get_error(recovery)}"


run_reproducer(check_promise)
