"""A copy that returns after its repair is kept where it protects the stripe better."""

import signal
from collections import Counter

from shim_control import MachineShim

from harness import Cluster, get_program_path, wait_until
from harness.batch_inputs import generate_batch
from harness.chunk_files import list_chunks
from harness.file_margins import compute_file_margins, list_margin_chunks
from harness.servers import signal_servers

OPTIONS = {"maintenance.grace_period_seconds": 1, "maintenance.rack_grace_period_seconds": 1}


def fill_disks(cluster, machines):
    cluster.wait_for_exit(signal_servers(cluster, machines, ["node-*"], signal.SIGKILL))
    for machine in machines:
        path = cluster.directory / "config" / machine / "node-0.toml"
        path.write_text(f"reserved_bytes = {1 << 50}\n{path.read_text()}")
    cluster.start_cluster()
    wait_until(lambda: count_writable_machines(cluster) == cluster.machine_count - len(machines))


def count_writable_machines(cluster):
    return sum(machine["nodes"][0]["is_writable"] for machine in cluster.get_status()["machines"])


def test_reboot_beside_full_disks_keeps_the_rack_margin(start_cluster, directory):
    """Regression test for L90."""
    cluster = start_cluster(machine_count=13, coordinator_options=OPTIONS)
    cluster.label_racks([4, 2, 2, 2, 1, 1, 1])
    path = generate_batch(directory / "a.bcf", 90, 30)
    cluster.ingest_batch("a", "--position-fields=GT", "--samples-per-tile=1", path, wait=True)
    expected_records = cluster.view_records()
    large_rack = cluster.get_rack_machines("rack-0")
    fill_disks(cluster, cluster.get_machine_names()[4:])
    cluster.wait_for_chunks()

    def list_primaries():
        return [c for c in list_chunks(cluster) if not c.is_secondary and not c.is_sparse]

    def count_rack_primaries():
        return Counter(chunk.stripe for chunk in list_primaries() if chunk.machine in large_rack)

    stripe, primary_count = count_rack_primaries().most_common(1)[0]
    assert primary_count == 3
    cluster.kill_machines([max(c.machine for c in list_primaries() if c.stripe == stripe)])
    wait_until(lambda: count_rack_primaries()[stripe] == 4)
    cluster.start_cluster()
    cluster.wait_for_chunks()
    assert cluster.get_status()["stripe_rack_margin"] == 1
    assert compute_file_margins(cluster, list_margin_chunks(cluster)) == (3, 1)
    cluster.wipe_machines(large_rack)
    assert cluster.view_records() == expected_records


def test_drain_without_a_target_names_the_cause(start_cluster, directory):
    """Regression test for H154."""
    cluster = start_cluster(machine_count=8)
    cluster.ingest_batch("a", "--samples-per-tile=1", generate_batch(directory / "a.bcf", 8, 30))
    cluster.wait_for_chunks()
    fill_disks(cluster, cluster.get_machine_names())
    machine = list_chunks(cluster)[-1].machine
    result = cluster.run_command("admin", "drain", machine, check=False, timeout=120)
    assert result.returncode == 1 and "free space, or start or add machines" in result.stderr
    assert "free space" in cluster.run_command("status").stdout
    cluster.machine_count = 10
    cluster.start_cluster()
    cluster.run_command("admin", "drain", machine)
    assert "free space" not in cluster.run_command("status").stdout


def test_drain_of_a_dead_machine_without_a_target_names_the_cause(start_cluster, directory):
    """Regression test for H154. Its chunks are missing, and not misplaced."""
    cluster = start_cluster(machine_count=8)
    path = generate_batch(directory / "a.bcf", 8, 30)
    cluster.ingest_batch("a", "--samples-per-tile=1", path, wait=True)
    fill_disks(cluster, cluster.get_machine_names())
    machine = list_chunks(cluster)[-1].machine
    cluster.kill_machines([machine])
    result = cluster.run_command("admin", "drain", machine, check=False, timeout=120)
    assert result.returncode == 1 and "free space, or start or add machines" in result.stderr


def test_slow_drain_succeeds_once_it_has_targets(directory):
    """Regression test for H154. The disks' delay lets the moves outlast the timeout of 20 s."""
    shims = [MachineShim(directory / "faults" / f"machine-{index:02}", 0) for index in range(12)]
    environment = {
        "LD_PRELOAD": str(get_program_path("libfidelis_fault_shim.so")),
        "FIDELIS_FAULT_DIRECTORY": str(directory / "faults"),
    }
    with Cluster(directory / "cluster", 8, environment=environment) as cluster:
        path = generate_batch(directory / "a.bcf", 600, 30)
        cluster.ingest_batch("a", "--samples-per-tile=1", path, wait=True)
        fill_disks(cluster, cluster.get_machine_names())
        assert cluster.run_command("admin", "drain", "machine-07", check=False).returncode == 1
        for shim in shims:
            shim.control.disk_delay_milliseconds.value = 300
        cluster.machine_count = 12
        cluster.start_cluster()
        cluster.run_command("admin", "drain", "machine-07", timeout=600)
