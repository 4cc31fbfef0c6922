"""P1, OPS11: an acknowledged batch is lost, because an interrupted recovery leaves its keys behind.

1. A power cut ends an ingest when its commit record is on one machine. etcd's data is lost.
2. A recovery writes the batch into the new etcd cluster. Before it ends, its coordinator restarts
   and that one machine loses its disk.
3. The repeated recovery does not know the commit, and leaves the batch's keys in etcd.
4. The ingest is repeated as the documents ask. It finds the batch and exits with 0, but the batch
   has no event and no record.
5. The next recovery drops the acknowledged batch, with exit code 0 and no warning.
--control loses that disk before the first recovery, which is not interrupted.
"""

import signal
import subprocess

from common import (
    IS_CONTROL,
    delete_etcd_data,
    ingest_small_batch,
    read_coordinator_log,
    run_reproducer,
    start_machines,
    try_command,
)

from harness import wait_until
from harness.etcd_gateway import call_etcd
from harness.small_vcf import write_small_vcf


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


def check_promise(cluster, directory):
    machines = cluster.get_machine_names()
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    path = write_small_vcf(directory / "second.vcf", ["second_0", "second_1"])
    cut_power_during_commit(cluster, path)
    if not IS_CONTROL:
        cluster.start_cluster()
        interrupt_recovery(cluster)
    cluster.wipe_machines(machines[:1])
    start_machines(cluster, machines)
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
    return actual != expected, (
        f"after the next recovery, lost_samples={sorted(set(expected) - set(actual))} "
        f"warning_count={recovery.stderr.count('warning')}"
    )


run_reproducer(check_promise, has_fault_shims=True)
