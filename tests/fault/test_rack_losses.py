"""Promise P6 for the stored cells: whole racks are stopped and destroyed."""

import itertools
import signal
from collections import defaultdict
from pathlib import Path

import pytest

from harness import Cohort, get_program_path, read_bcftools_records, run_program, wait_until
from harness.alerts import check_alerts
from harness.backups import run_paused
from harness.deployment import fetch_metrics, fetch_page, read_server_config

SMALL_TILES = ("--samples-per-tile=1",)


@pytest.fixture(scope="module")
def batch_paths(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    cohort = Cohort(samples_per_batch=120, site_count=200)
    return [cohort.write_batch(directory, index) for index in range(2)]


def assert_batch_matches(cluster, batch_name, path):
    assert cluster.view_records(f"--batch={batch_name}") == read_bcftools_records(path)


def enumerate_rack_margin(cluster):
    """Returns the rack losses, up to 3, that every stripe survives by the names of the files."""
    racks = cluster.get_racks()
    stripes = defaultdict(lambda: defaultdict(set))
    for rack, machines in racks.items():
        for machine in machines:
            for path in cluster.get_machine_directory(machine).glob("chunks/*/*.chunk"):
                attempt_id, stripe_index, slot_index = path.name.split("-")[:3]
                stripes[attempt_id, stripe_index][slot_index].add(rack)
    assert len(stripes) > 4
    for rack_count in range(1, 4):
        for lost_racks in map(set, itertools.combinations(racks, rack_count)):
            for slots in stripes.values():
                if sum(holders <= lost_racks for holders in slots.values()) > 3:
                    return rack_count - 1
    return 3


def check_stop(cluster, *arguments):
    return cluster.run_command("admin", "check-stop", *arguments, check=False)


def test_rack_is_destroyed_after_the_acknowledgment(start_cluster, batch_paths, tmp_path):
    cluster = start_cluster(machine_count=28, rack_count=7)
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("a", batch_paths[0], *SMALL_TILES)
    assert cluster.get_status()["rack_margin"] == enumerate_rack_margin(cluster) == 1
    assert check_stop(cluster, "--rack=rack-3").returncode == 0

    machines = cluster.get_rack_machines("rack-3")
    cluster.wipe_machines(machines)
    assert_batch_matches(cluster, "a", batch_paths[0])
    status = cluster.get_status()
    assert status["rack_margin"] == 0 and status["racks"][0]["down_machines"] == machines
    refusal = check_stop(cluster, "--rack=rack-1")
    assert refusal.returncode == 1
    assert "unreadable" in refusal.stderr and "ingests would fail" in refusal.stderr

    def fetch_degraded_metrics():
        samples = fetch_metrics(cluster, "machine-00", "coordinator")
        return samples.get("fidelis_cluster_rack_margin") == 0 and samples

    check_alerts(wait_until(fetch_degraded_metrics), {"FidelisRackMarginLost": 1}, tmp_path)
    address = read_server_config(cluster, "machine-00", "coordinator")["metrics_address"]
    wait_until(lambda: fetch_page(address, "/").partition("<h2>")[2].startswith("rack-3: 0 of 4"))

    cluster.ingest_batch("b", batch_paths[1], *SMALL_TILES)
    assert_batch_matches(cluster, "b", batch_paths[1])


def test_user_file_with_one_racks_coordinators_survives_that_rack(start_cluster):
    cluster = start_cluster(machine_count=7, rack_count=7)
    address = read_server_config(cluster, "machine-00", "coordinator")["advertise_address"]
    tls_table = "".join((cluster.directory / "client.toml").read_text().partition("[tls]")[1:])
    config_path = cluster.directory / "user.toml"
    config_path.write_text(f'coordinators = ["{address}"]\n{tls_table}')
    command = [get_program_path("fidelis"), "batches", "--config", config_path]
    wait_until(lambda: run_program(*command) and Path(f"{config_path}.coordinators").exists())
    cluster.kill_machines(cluster.get_rack_machines("rack-0"))
    assert run_program(*command).stdout == cluster.run_command("batches").stdout

    # The saved addresses are not those of whichever cluster the file names next.
    config_path.write_text(f'coordinators = ["{address}", "{address}"]\n{tls_table}')
    result = run_program(
        get_program_path("fidelis"), "wait", "--timeout=2", "--config", config_path, check=False
    )
    assert result.returncode != 0 and address in result.stderr


def test_labelled_store_survives_two_racks_after_wait(start_cluster, batch_paths):
    cluster = start_cluster(machine_count=28)
    cluster.ingest_batch("a", batch_paths[0], *SMALL_TILES, wait=True)
    cluster.run_command("admin", "pause-maintenance")
    cluster.start_cluster("--racks=7")
    assert cluster.get_status()["rack_margin"] == enumerate_rack_margin(cluster) < 2
    assert "rack_violation_count" in cluster.run_command("wait", "--timeout=0", check=False).stderr

    cluster.run_command("admin", "resume-maintenance")
    assert_batch_matches(cluster, "a", batch_paths[0])
    cluster.wait_for_chunks()
    assert cluster.get_status()["rack_margin"] == enumerate_rack_margin(cluster) == 2
    cluster.wipe_machines(cluster.get_rack_machines("rack-2", "rack-5"))
    assert_batch_matches(cluster, "a", batch_paths[0])


def test_commit_waits_until_its_stripes_survive_a_rack(start_cluster, batch_paths):
    """Regression test for H136."""
    cluster = start_cluster(machine_count=28)
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("a", batch_paths[0], "--part=1/1", *SMALL_TILES)
    cluster.ingest_batch("b", batch_paths[1], "--part=1/1", *SMALL_TILES)
    # One rack of 22 machines and six of 1 can hold 9 of a stripe's 20 primaries.
    for index, machine in enumerate(cluster.get_machine_names()):
        for path in (cluster.directory / "config" / machine).glob("*.toml"):
            path.write_text(f'rack = "r{min(index, 6)}"\n{path.read_text()}')
    cluster.start_cluster()
    assert "r6 " in cluster.run_command("status").stdout.split("; too large")[0].splitlines()[-1]
    # That width does not fail an ingest that began before the labels.
    cluster.ingest_batch("b", "--commit")
    assert_batch_matches(cluster, "b", batch_paths[1])
    cluster.run_command("withdraw", "--yes", "--batch=b")

    cluster.start_cluster("--racks=7")
    cluster.ingest_batch("a", "--commit")
    cluster.wipe_machines(cluster.get_rack_machines("rack-1"))
    assert_batch_matches(cluster, "a", batch_paths[0])


def test_batch_that_is_too_wide_survives_a_rack_after_its_commit(start_cluster, batch_paths):
    """Regression test for H136 and L92. The racks hold 9 of a stripe's 10 primaries."""
    cluster = start_cluster(machine_count=13)
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("a", batch_paths[0], "--part=1/1", *SMALL_TILES)
    cluster.label_racks([1, 1, 1, 1, 1, 1, 7])
    cluster.ingest_batch("a", "--commit")
    assert cluster.get_status()["stripe_rack_margin"] == enumerate_rack_margin(cluster) >= 1
    cluster.wipe_machines(cluster.get_rack_machines("rack-6"))
    assert_batch_matches(cluster, "a", batch_paths[0])


def test_rack_margin_counts_a_running_ingest_that_is_too_wide(start_cluster, batch_paths, tmp_path):
    """Regression test for L92."""
    cluster = start_cluster(machine_count=13, coordinator_options={"ingest_timeout_seconds": 600})
    arguments = ("ingest", "--batch=a", "--position-fields=GT", *SMALL_TILES, batch_paths[0])
    refusal = "would not survive the loss of a rack"
    with run_paused(cluster, tmp_path, "ingest.reserved", *arguments, error_text=refusal):
        cluster.label_racks([1, 1, 1, 1, 1, 1, 7])
        assert "admin restripe" in cluster.run_command("wait", "--timeout=300").stderr
        assert cluster.get_status()["rack_margin"] == 0
    cluster.run_command(*arguments)
    cluster.wait_for_chunks()
    assert cluster.get_status()["rack_margin"] == 1
    cluster.wipe_machines(cluster.get_rack_machines("rack-6"))
    assert_batch_matches(cluster, "a", batch_paths[0])


def test_ingest_beside_a_cancelled_drain_survives_a_rack(start_cluster, batch_paths, tmp_path):
    """Regression test for L92. It has chosen 10 slots for 6 racks, and 7 racks hold 9."""
    cluster = start_cluster(machine_count=14, coordinator_options={"ingest_timeout_seconds": 600})
    cluster.label_racks([1, 1, 1, 1, 1, 1, 8])
    cluster.run_command("admin", "drain", "machine-00")
    arguments = ("ingest", "--batch=a", *SMALL_TILES, batch_paths[0])
    with run_paused(cluster, tmp_path, "ingest.reserved", *arguments):
        cluster.run_command("admin", "drain", "--cancel", "machine-00")
        cluster.wait_for_chunks()
        assert cluster.get_status()["rack_margin"] == 0
        cluster.run_command("admin", "pause-maintenance")
    cluster.wipe_machines(cluster.get_rack_machines("rack-6"))
    assert_batch_matches(cluster, "a", batch_paths[0])


def test_check_stop_counts_an_ingest_without_stripes(start_cluster, batch_paths, tmp_path):
    """Regression test for D105. It has chosen 8 slots, and 7 machines would remain."""
    cluster = start_cluster(machine_count=11, coordinator_options={"ingest_timeout_seconds": 600})
    arguments = ("ingest", "--batch=a", *SMALL_TILES, batch_paths[0])
    machines = cluster.get_machine_names()[:3]
    with run_paused(cluster, tmp_path, "ingest.reserved", *arguments):
        cluster.run_command("admin", "drain", "machine-10")
        assert "required_machine_count=8" in check_stop(cluster, *machines).stderr
    cluster.wait_for_chunks()
    assert check_stop(cluster, *machines).returncode == 0


def test_rack_outages_rebuild_little(start_cluster, batch_paths):
    options = {"maintenance.secondary_grace_period_seconds": 3}
    cluster = start_cluster(machine_count=28, rack_count=7, coordinator_options=options)
    cluster.ingest_batch("a", batch_paths[0], *SMALL_TILES, wait=True)
    chunk_paths = set(cluster.directory.glob("machines/*/chunks/*/*.chunk"))
    for rack, signal_number in (("rack-0", signal.SIGKILL), ("rack-1", signal.SIGSTOP)):
        assert check_stop(cluster, "--rack", rack).returncode == 0
        machines = cluster.get_rack_machines(rack)
        cluster.signal_machines(machines, signal_number)
        assert_batch_matches(cluster, "a", batch_paths[0])
        wait_until(lambda: cluster.get_status()["live_machine_count"] == 24)
        assert_batch_matches(cluster, "a", batch_paths[0])
        cluster.signal_machines(machines, signal.SIGCONT)
        cluster.start_cluster()
    cluster.wait_for_chunks()
    new_paths = set(cluster.directory.glob("machines/*/chunks/*/*.chunk")) - chunk_paths
    assert len(new_paths) < 0.05 * len(chunk_paths) * 2 / 7


def test_two_racks_cannot_spare_the_one_with_most_voters(start_cluster, batch_paths):
    cluster = start_cluster(rack_count=2)
    cluster.ingest_batch("a", batch_paths[0], wait=True)
    status = cluster.get_status()
    assert (status["stripe_rack_margin"], status["rack_margin"]) == (1, 0)
    for arguments, expected_message in (
        (["--rack=rack-0"], "would have 3 healthy voters"),
        (["--rack=rack-2"], 'unknown rack "rack-2"'),
        (["rack-1"], "use --rack"),
        ([], "expected a MACHINE or --rack"),
    ):
        process = check_stop(cluster, *arguments)
        assert process.returncode != 0 and expected_message in process.stderr
    assert check_stop(cluster, "machine-00", "machine-01").returncode == 0
