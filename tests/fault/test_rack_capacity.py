"""The racks' capacity and margin beside dead machines, disks and coordinators."""

import os
import signal
import time

from harness import wait_until
from harness.small_vcf import write_small_vcf

# A coordinator counts a machine as down by then. `status` and `wait` notice it sooner.
HEARTBEAT_TIMEOUT_SECONDS = 10


def test_ingest_continues_without_a_repaired_machine_and_a_rack(start_cluster, directory):
    """Regression test for H134."""
    cluster = start_cluster(machine_count=21, rack_count=7)
    paths = [
        write_small_vcf(directory / f"{name}.vcf", [f"{name}{index}" for index in range(40)])
        for name in "ab"
    ]
    cluster.ingest_batch("a", "--samples-per-tile=1", paths[0], wait=True)
    cluster.wipe_machines(["machine-14"])
    cluster.wait_for_chunks()
    time.sleep(HEARTBEAT_TIMEOUT_SECONDS)
    cluster.wipe_machines(cluster.get_rack_machines("rack-6"))
    wait_until(lambda: cluster.get_status()["live_machine_count"] == 17)
    cluster.ingest_batch("b", "--samples-per-tile=1", paths[1])
    assert len(cluster.view_records("--batch=b")[0].split("\t")) == 9 + 40


def test_dead_disk_does_not_keep_the_former_label(start_cluster):
    """Regression test for H135."""
    cluster = start_cluster(machine_count=8, nodes_per_machine=2, rack_count=7)
    cluster.wait_for_chunks()
    (process_id,) = cluster.get_process_ids("machine-07", "node-1")
    os.kill(process_id, signal.SIGKILL)
    for machine in cluster.get_rack_machines("rack-0"):
        for path in (cluster.directory / "config" / machine).glob("*.toml"):
            path.write_text(path.read_text().replace('"rack-0"', '"renamed"'))

    def list_racks():
        return [machine["rack"] for machine in cluster.get_status()["machines"]]

    wait_until(lambda: list_racks().count("renamed") == 2)
    cluster.kill_machines(["machine-07"])
    deadline = time.monotonic() + HEARTBEAT_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        assert list_racks().count("renamed") == 2
        time.sleep(0.2)


def test_rack_margin_counts_no_voter_with_a_dead_coordinator(start_cluster):
    """Regression test for W170."""
    cluster = start_cluster(rack_count=7)
    cluster.wait_for_chunks()
    wait_until(lambda: cluster.get_status()["rack_margin"] == 3)
    for machine in cluster.get_machine_names()[:3]:
        for process_id in cluster.get_process_ids(machine, "coordinator"):
            os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: cluster.get_status()["healthy_voter_count"] == 4)
    status = cluster.get_status()
    assert (status["live_machine_count"], status["rack_margin"]) == (7, 0)
