"""Neither the records nor the identity of a cluster depend on one rack."""

from harness import wait_until
from harness.forced_recoveries import ingest_samples, list_event_records
from harness.servers import kill_all_machines


def test_each_record_has_copies_in_both_racks(start_cluster):
    """Regression test for L66."""
    cluster = start_cluster(machine_count=18, rack_count=2)
    cluster.wait_for_chunks()
    for index in range(8):
        cluster.run_command("freeze", "create", f"freeze-{index}")
    records = list_event_records(cluster)
    assert len(records) == 8
    for sequence, paths in records.items():
        holders = {path.parents[3].name for path in paths}
        for machines in cluster.get_racks().values():
            assert len(holders - set(machines)) >= 3, f"{sequence=} {holders=}"


def test_erased_rack_forms_no_second_cluster(start_cluster):
    """Regression test for W117. The 7 initial voters are one rack, which boots first."""
    cluster = start_cluster(machine_count=13)
    cluster.label_racks([7, 1, 1, 1, 1, 1, 1])
    ingest_samples(cluster, "a", ["A"])
    machines = cluster.get_machine_names()
    kill_all_machines(cluster)
    cluster.wipe_machines(machines[:7])
    cluster.start_cluster("--no-wait", "--only", ",".join(machines[:7]))
    result = cluster.run_command("admin", "recover-catalog", "--timeout=20", check=False)
    assert result.returncode == 1 and "absent_standbys=" in result.stderr, result.stderr
    assert not list(cluster.directory.glob("machines/machine-0[0-6]/etcd/**/member"))

    cluster.start_cluster()
    assert cluster.run_command("samples").stdout.split() == ["A"]


def test_new_cluster_waits_for_its_standbys(start_cluster):
    """Regression test for W117. With few standbys etcd starts, but its catalog does not serve."""
    cluster = start_cluster(machine_count=8)
    machines = cluster.get_machine_names()
    kill_all_machines(cluster)
    cluster.wipe_machines(machines)
    cluster.start_cluster("--no-wait", "--only", ",".join(machines[:7]))
    log_path = cluster.directory / "logs" / "machine-00.coordinator.log"
    wait_until(lambda: "absent_standbys=" in log_path.read_text())

    cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
    assert cluster.run_command("samples").stdout == ""
