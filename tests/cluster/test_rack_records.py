"""Neither the records nor the identity of a cluster depend on one rack."""

import os
import shutil
import signal

import pytest

from harness import wait_until
from harness.catalog_faults import wait_for_refused_recovery
from harness.chunk_files import get_chunk_machine
from harness.forced_recoveries import ingest_samples, list_event_records
from harness.literal_batches import write_literal_batch
from harness.servers import kill_all_machines


@pytest.mark.parametrize("has_two_spellings", [False, True])
def test_each_record_has_copies_in_both_racks(start_cluster, has_two_spellings):
    """Regression test for L66 and L80."""
    cluster = start_cluster(machine_count=18, rack_count=2)
    if has_two_spellings:
        cluster.stop_cluster()
        for machines in cluster.get_racks().values():
            for machine in machines[::2]:
                for path in (cluster.directory / "config" / machine).glob("*.toml"):
                    path.write_text(path.read_text().replace('"rack-', '"RACK-'))
        cluster.start_cluster()
    cluster.wait_for_chunks()
    for index in range(8):
        cluster.run_command("freeze", "create", f"freeze-{index}")
    records = list_event_records(cluster)
    assert len(records) == 8
    for sequence, paths in records.items():
        holders = {path.parents[3].name for path in paths}
        for machines in cluster.get_racks().values():
            assert len(holders - set(machines)) >= 3, f"{sequence=} {holders=}"
    result = cluster.run_command("admin", "check-stop", "--rack=Rack-1", check=False)
    assert "unknown rack" not in result.stderr


def test_erased_rack_forms_no_second_cluster(start_cluster):
    """Regression test for W117. The 7 initial voters are one rack, which boots first."""
    cluster = start_cluster(machine_count=13)
    cluster.label_racks([7, 1, 1, 1, 1, 1, 1])
    ingest_samples(cluster, "a", ["A"])
    machines = cluster.get_machine_names()
    kill_all_machines(cluster)
    cluster.wipe_machines(machines[:7])
    cluster.start_cluster("--no-wait", "--only", ",".join(machines[:7]))
    wait_for_refused_recovery(cluster, "absent_standbys=")
    assert not list(cluster.directory.glob("machines/machine-0[0-6]/etcd/**/member"))

    cluster.start_cluster()
    assert cluster.run_command("samples").stdout.split() == ["A"]


def test_erased_rack_that_predates_the_others_forms_no_second_cluster(cluster):
    """Regression test for W117. The 7 initial voters keep their files while 6 racks are added."""
    cluster.label_racks([7])
    machines = cluster.get_machine_names()
    paths = cluster.directory.glob("config/*/*.toml")
    original_configs = {path: path.read_text() for path in paths}
    cluster.machine_count = 13
    cluster.start_cluster()
    cluster.label_racks([7, 1, 1, 1, 1, 1, 1])
    for path, text in original_configs.items():
        path.write_text(text)
    ingest_samples(cluster, "a", ["A"])
    assert len(cluster.get_racks()) == 7
    token_paths = list(cluster.directory.glob("config/*/first_start_token"))
    wait_until(lambda: not any(path.read_bytes() for path in token_paths))
    kill_all_machines(cluster)
    cluster.wipe_machines(machines)
    cluster.start_cluster("--no-wait", "--only", ",".join(machines))
    wait_for_refused_recovery(cluster, "this is no first start")
    assert not list(cluster.directory.glob("machines/machine-0[0-6]/etcd/**/member"))

    cluster.start_cluster()
    assert cluster.run_command("samples").stdout.split() == ["A"]


def test_new_cluster_starts_without_its_standbys_only_by_force(start_cluster):
    """Regression test for W117. With the initial voters in one rack, a single standby counts."""
    cluster = start_cluster(machine_count=8)
    cluster.label_racks([7, 1])
    machines = cluster.get_machine_names()
    kill_all_machines(cluster)
    cluster.wipe_machines(machines)
    cluster.start_cluster("--no-wait", "--only", ",".join(machines[:7]))
    wait_for_refused_recovery(cluster, "absent_standbys=")

    cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
    assert cluster.run_command("samples").stdout == ""


def test_labels_keep_accepted_damage(cluster):
    """Regression test for H137."""
    paths = ingest_samples(cluster, "lost", ["A"])
    cluster.run_command("admin", "pause-maintenance")
    for machine in sorted({get_chunk_machine(path) for path in paths}):
        process_ids = cluster.get_process_ids(machine, "node-0")
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        cluster.wait_for_exit(process_ids)
        shutil.rmtree(cluster.get_machine_directory(machine) / "chunks")
        cluster.start_cluster()
        # Each emptied node gets its records back before the next one loses them.
        records = cluster.get_machine_directory(machine).glob
        wait_until(lambda records=records: any(records("chunks/*/records/event.*")))
    cluster.run_command("admin", "accept-damage", "--yes")

    cluster.label_racks([1] * 7)
    wait_until(lambda: len(cluster.get_status()["racks"]) == 7)
    path = write_literal_batch(cluster.directory / "b.vcf", ["B"], ["chr2:100 A G . . GT 0/1"])
    cluster.ingest_batch("b", path)
