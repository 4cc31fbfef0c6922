"""After `admin drain` or `wait` has exited with 0, machines can be switched off."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cohort, read_bcftools_records, wait_until
from harness.deployment import end_servers, read_server_config
from harness.ingest_parts import PartedBatch, resume_process
from harness.small_vcf import write_small_vcf

# A paused ingest cannot renew its attempt during the drains.
LONG_INGEST_TIMEOUT = {"ingest_timeout_seconds": 600}


def drain_machines(cluster, machines):
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda name: cluster.run_command("admin", "drain", name), machines))


def list_chunk_paths(cluster, machines):
    directories = [cluster.get_machine_directory(machine) / "chunks" for machine in machines]
    return [path for directory in directories for path in directory.glob("*/*-primary-*")]


@pytest.mark.parametrize("options", [[], ["--part=1/1"]], ids=["batch", "part"])
def test_stripe_in_flight_is_written_again_to_undrained_machines(start_cluster, tmp_path, options):
    cluster = start_cluster(machine_count=11, coordinator_options=LONG_INGEST_TIMEOUT)
    path = write_small_vcf(tmp_path / "batch.vcf", ["A", "B"])
    with PartedBatch(cluster) as batch:
        ingest = batch.start_ingest(*options, path, failpoint="ingest.stripe_written")
        chunk_paths = max(
            (
                sorted(
                    cluster.directory.glob(
                        f"machines/*/chunks/*/*-{stripe_index}-?-primary-*.chunk"
                    )
                )
                for stripe_index in range(2)
            ),
            key=len,
        )
        machines = [chunk_path.parents[2].name for chunk_path in chunk_paths[-4:]]
        assert len(set(machines)) == 4
        drain_machines(cluster, machines)
        assert not list_chunk_paths(cluster, machines)
        cluster.kill_machines(machines)
        exit_code, errors = resume_process(ingest)
        assert exit_code == 0, errors
        if options:
            batch.run_ingest("--commit")
    assert cluster.get_status()["margin"] >= 3
    assert cluster.view_records() == read_bcftools_records(path)


def test_drained_node_refuses_a_stripe_that_was_placed_before(start_cluster, tmp_path):
    cluster = start_cluster(machine_count=7, coordinator_options=LONG_INGEST_TIMEOUT)
    path = write_small_vcf(tmp_path / "batch.vcf", ["A", "B"])
    # A stripe has 4 slots, so one of them is on these.
    machines = cluster.get_machine_names()[:4]
    with PartedBatch(cluster) as batch:
        ingest = batch.start_ingest(path, failpoint="ingest.stripe_placed")
        cluster.machine_count = 11
        cluster.start_cluster()
        drain_machines(cluster, machines)
        # Otherwise maintenance would delete what the nodes accept.
        cluster.run_command("admin", "pause-maintenance")
        exit_code, errors = resume_process(ingest)
    assert not list_chunk_paths(cluster, machines)
    assert exit_code == 0 and "is drained" in errors, errors


def test_chunk_that_a_cancelled_drain_deleted_is_rebuilt_before_the_commit(start_cluster, tmp_path):
    cluster = start_cluster(machine_count=8, coordinator_options=LONG_INGEST_TIMEOUT)
    path = write_small_vcf(tmp_path / "batch.vcf", ["A", "B"])
    with PartedBatch(cluster) as batch:
        ingest = batch.start_ingest(path, failpoint="ingest.stripe_written")
        machine = max(
            name for name in cluster.get_machine_names() if list_chunk_paths(cluster, [name])
        )
        cluster.run_command("admin", "drain", machine)
        assert not list_chunk_paths(cluster, [machine])
        cluster.run_command("admin", "drain", "--cancel", machine)
        exit_code, errors = resume_process(ingest)
        assert exit_code == 0, errors
    assert cluster.get_status()["margin"] >= 3
    assert cluster.view_records() == read_bcftools_records(path)


def test_ingest_whose_stripes_no_longer_fit_is_refused_and_can_be_repeated(start_cluster, tmp_path):
    cluster = start_cluster(machine_count=11, coordinator_options=LONG_INGEST_TIMEOUT)
    path = Cohort(samples_per_batch=80, site_count=200).write_batch(tmp_path)
    with PartedBatch(cluster) as batch:
        ingest = batch.start_ingest("--samples-per-tile=4", path, failpoint="ingest.stripe_placed")
        drain_machines(cluster, cluster.get_machine_names()[-4:])
        exit_code, errors = resume_process(ingest)
        assert exit_code == 1 and "required_machine_count=8 remaining_machine_count=7" in errors
        batch.run_ingest("--samples-per-tile=4", path)
    assert cluster.view_records() == read_bcftools_records(path)


def test_drained_voter_needs_a_standby(start_cluster):
    cluster = start_cluster(machine_count=8)
    end_servers(cluster, ["machine-07"], "coordinator", signal.SIGKILL)
    result = cluster.run_command("admin", "drain", "machine-00", check=False)
    assert result.returncode == 1 and "no standby to replace [machine-00]" in result.stderr
    assert cluster.run_command("wait", "--timeout=0", check=False).returncode == 1

    cluster.start_cluster()
    cluster.run_command("admin", "drain", "machine-00")
    assert sorted(cluster.get_status()["voter_machines"]) == cluster.get_machine_names()[1:]


def test_wait_needs_the_voters_of_rebooting_machines(cluster):
    cluster.kill_machines(cluster.get_machine_names()[:3])
    wait_until(
        lambda: "4 of 7 voters" in cluster.run_command("wait", "--timeout=0", check=False).stderr
    )
    cluster.start_cluster("--no-wait")
    cluster.wait_for_chunks()
    cluster.kill_machines(cluster.get_machine_names()[3:6])
    cluster.run_command("samples")


def test_status_names_the_machines_that_an_erasure_lacks(start_cluster, tmp_path):
    """An erasure omits up to 3 absent primaries, so this takes 4 of the 11."""
    cluster = start_cluster(machine_count=14)
    samples = [f"S{index}" for index in range(100)]
    path = write_small_vcf(tmp_path / "batch.vcf", samples)
    cluster.ingest_batch("batch", path, "--samples-per-tile=10", wait=True)
    drain_machines(cluster, cluster.get_machine_names()[11:])
    cluster.kill_machines(cluster.get_machine_names()[7:11])
    cluster.run_command("withdraw", "--yes", *samples[::10])
    wait_until(lambda: cluster.get_status()["missing_chunk_count"] > 0)

    expected_text = "the erasure needs 11 live, writable machines"
    assert expected_text in cluster.run_command("status").stdout
    assert expected_text in cluster.run_command("wait", "--timeout=1", check=False).stderr
    cluster.run_command("admin", "drain", "--cancel", "machine-11")
    wait_until(lambda: cluster.get_status()["erasure"]["required_machine_count"] == 0)
    cluster.start_cluster()
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]


def test_standby_names_the_voters_for_a_status(start_cluster):
    """Regression test for H148."""
    cluster = start_cluster(machine_count=8)
    address = read_server_config(cluster, "machine-07", "coordinator")["advertise_address"]
    tls_table = "".join((cluster.directory / "client.toml").read_text().partition("[tls]")[1:])
    config_path = cluster.directory / "standby.toml"
    config_path.write_text(f'coordinators = ["{address}"]\n{tls_table}')
    assert "machine-07" not in cluster.get_status()["voter_machines"]
    cluster.run_command("status", "--config", config_path)
