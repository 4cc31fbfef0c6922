"""A client uses other machines in place of one whose TLS handshakes fail."""

import pytest

from harness import Cohort, wait_until
from harness.certificates import expire_certificates
from harness.client_config import write_client_config
from harness.deployment import read_server_config
from harness.small_vcf import write_small_vcf


@pytest.fixture
def cluster(start_cluster):
    # The machine stays live, so that plans do not steer the client away from it.
    return start_cluster(coordinator_options={"node_timeout_seconds": 3600})


def test_machine_with_an_expired_certificate_fails_no_command(cluster, tmp_path):
    cohort = Cohort(samples_per_batch=32, site_count=200)
    cluster.ingest_batch("first", "--samples-per-tile=2", cohort.write_batch(tmp_path), wait=True)
    commands = [["view", "-H"], ["view", "-H", "--layout=sample"], ["count"], ["samples"]]
    expected_outputs = [cluster.run_command(*command).stdout for command in commands]
    machines = cluster.get_machine_names()
    addresses = [
        read_server_config(cluster, name, "coordinator")["listen_address"] for name in machines
    ]
    expire_certificates(cluster, machines[0])

    for first_address in (addresses[1], addresses[0]):
        option = f"--config={write_client_config(cluster, [first_address], addresses)}"
        assert [
            cluster.run_command(*command, option).stdout for command in commands
        ] == expected_outputs
    cluster.ingest_batch("second", option, cohort.write_batch(tmp_path, 1))
    cluster.run_command("freeze", "create", "both", option)

    only_faulty_path = write_client_config(cluster, addresses[:1])
    assert (
        "expired"
        in cluster.run_command("samples", "--config", only_faulty_path, check=False).stderr
    )


def test_chunks_behind_an_expired_certificate_count_as_missing(start_cluster, tmp_path):
    """Without a restart, the maintenance leader keeps its connection to the node."""
    cluster = start_cluster()
    cluster.ingest_batch("a", write_small_vcf(tmp_path / "a.vcf", ["a"]), wait=True)
    cluster.run_command("admin", "pause-maintenance")
    status = cluster.get_status()
    machine = next(
        machine["name"]
        for machine in status["machines"]
        if machine["nodes"][0]["stored_bytes"]
        and read_server_config(cluster, machine["name"], "coordinator")["listen_address"]
        != status["leader_address"]
    )
    expire_certificates(cluster, machine)
    wait_until(lambda: cluster.get_status()["missing_chunk_count"] > 0)
