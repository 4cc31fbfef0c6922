"""Growth, drains and a rolling restart while scans run."""

import contextlib
import signal
import statistics
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import Cohort, read_bcftools_records, wait_until
from harness.chunk_files import list_chunks
from harness.deployment import end_servers

COHORT = Cohort(samples_per_batch=600, site_count=3000)
# Two voters and a standby.
DRAINED_MACHINES = ["machine-00", "machine-05", "machine-20"]


@contextlib.contextmanager
def run_checked_scans(cluster, batch):
    """Repeats a region scan and a sample scan, and fails on the first wrong or failed one."""
    is_finished = threading.Event()

    def repeat_scan(selection):
        expected_records = read_bcftools_records(*selection, batch)
        scan_count = 0
        while not is_finished.is_set():
            assert cluster.view_records("--threads=2", *selection) == expected_records
            scan_count += 1
        return scan_count

    selections = [["-r", "chr17:43000000-43020000"], ["-s", COHORT.get_sample_names()[300]]]
    with ThreadPoolExecutor(len(selections)) as executor:
        scans = [executor.submit(repeat_scan, selection) for selection in selections]
        try:
            yield
        finally:
            is_finished.set()
    assert all(scan.result() > 1 for scan in scans)


def get_stored_bytes(cluster):
    return {
        machine["name"]: sum(int(node["stored_bytes"]) for node in machine["nodes"])
        for machine in cluster.get_status()["machines"]
    }


def restart_machines(cluster, machines):
    # Nodes and coordinators; a coordinator stops its own etcd member.
    end_servers(cluster, machines, "[nc]*", signal.SIGTERM)
    cluster.start_cluster("--only", ",".join(machines))


def test_growth_drains_and_a_rolling_restart_fail_no_scan(start_cluster, tmp_path):
    cluster = start_cluster(machine_count=24)
    batch = COHORT.write_batch(tmp_path)
    cluster.ingest_batch("first", "--samples-per-tile=2", "--extent-size=1K", batch, wait=True)
    # Rebalancing tolerates a deviation of three chunks, which must be well below 10% of a disk.
    assert sum(not chunk.is_sparse for chunk in list_chunks(cluster)) >= 45 * 36
    with run_checked_scans(cluster, batch):
        cluster.machine_count = 36
        cluster.start_cluster()
        cluster.wait_for_chunks()
        for machine in DRAINED_MACHINES:
            cluster.run_command("admin", "drain", machine)
        cluster.wait_for_chunks()
        cluster.wipe_machines(DRAINED_MACHINES)
        machines = [name for name in cluster.get_machine_names() if name not in DRAINED_MACHINES]
        for index in range(0, len(machines), 3):
            restart_machines(cluster, machines[index : index + 3])
        cluster.wait_for_chunks()

    status = cluster.get_status()
    assert status["margin"] >= 3
    assert len(set(status["voter_machines"]) & set(machines)) == 7
    stored_bytes = get_stored_bytes(cluster)
    assert [stored_bytes.pop(name) for name in DRAINED_MACHINES] == [0, 0, 0]
    mean_bytes = statistics.mean(stored_bytes.values())
    ratios = sorted(size / mean_bytes for size in stored_bytes.values())
    print(f"stored bytes / mean: {ratios[0]:.3f} to {ratios[-1]:.3f}")
    assert ratios[0] >= 0.9 and ratios[-1] <= 1.1


def test_relayed_heartbeats_keep_every_node_live_at_every_voter(start_cluster):
    """From 32 nodes on, a voter receives a node's heartbeat directly less often than it expires."""
    cluster = start_cluster(machine_count=33)

    def count_expired_nodes():
        paths = (cluster.directory / "logs").glob("*.coordinator.log")
        return sum(path.read_text().count("node is unreachable") for path in paths)

    initial_count = count_expired_nodes()
    cluster.kill_machines(["machine-32"])
    wait_until(lambda: count_expired_nodes() > initial_count)
    # It returns once each voter has a recent heartbeat of every node.
    cluster.start_cluster()
