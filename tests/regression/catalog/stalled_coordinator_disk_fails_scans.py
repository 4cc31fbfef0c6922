"""P5, AVL1, AVL2: scans and ingests fail while the disk of one voter does not complete requests.

"Down covers every fault of one machine." The fault shim delays each disk request of one of 7
machines by 10 minutes. Its coordinator's handlers block in the audit log, while its network thread
keeps sending keepalives. A request to that coordinator is not sent to another one before its
timeout of 30 s. --control kills that machine instead.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from common import IS_CONTROL, get_error, ingest_small_batch, run_reproducer

import fidelis
from harness.small_vcf import write_small_vcf

CLIENT_COUNT = 35
SCANS_PER_CLIENT = 2
INGEST_COUNT = 14


def run_scans(client, delay_seconds):
    """Returns the errors."""
    time.sleep(delay_seconds)
    errors = []
    for _ in range(SCANS_PER_CLIENT):
        try:
            client.read(batches=["first"])
        except fidelis.FidelisError as error:
            errors.append(str(error))
    return errors


def run_ingest(cluster, directory, index):
    """Returns the errors."""
    time.sleep(index)
    path = write_small_vcf(directory / f"later-{index}.vcf", [f"later_{index}"])
    result = cluster.run_command("ingest", "--batch", path.stem, path, check=False)
    return [get_error(result)] if result.returncode else []


def check_promise(cluster, directory):
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    # Each client selects one of the 7 coordinators at random.
    clients = [fidelis.connect(cluster.config_path) for _ in range(CLIENT_COUNT)]
    assert not any(run_scans(client, 0) for client in clients)

    machine = cluster.get_machine_names()[0]
    # Its node is killed in both runs, so that only the coordinator can delay a command.
    for process_id in cluster.get_process_ids(machine, "node-*"):
        os.kill(process_id, signal.SIGKILL)
    if IS_CONTROL:
        cluster.kill_machines([machine])
    else:
        cluster.shims[machine].control.disk_delay_milliseconds.value = 600_000
    time.sleep(7)

    with ThreadPoolExecutor(CLIENT_COUNT + INGEST_COUNT) as pool:
        scans = [pool.submit(run_scans, item, 0.3 * index) for index, item in enumerate(clients)]
        ingests = [pool.submit(run_ingest, cluster, directory, i) for i in range(INGEST_COUNT)]
        # A scan that is queued behind the blocked handlers has no timeout.
        pending_count = len(wait([*scans, *ingests], timeout=110).not_done)
        cluster.kill_machines([machine])
    scan_errors = [error for future in scans for error in future.result()]
    ingest_errors = [error for future in ingests for error in future.result()]
    return bool(scan_errors or ingest_errors or pending_count), (
        f"with one faulty machine, {len(scan_errors)} of {CLIENT_COUNT * SCANS_PER_CLIENT} scans "
        f"(of client_count={sum(bool(future.result()) for future in scans)}) and "
        f"{len(ingest_errors)} of {INGEST_COUNT} ingests failed, and pending_count={pending_count} "
        f"did not end {''.join(scan_errors[:1])}"
    )


run_reproducer(check_promise, has_fault_shims=True)
