"""The stopped clusters in tests/fixtures/release-*/ were written by those releases' programs."""

import gzip
import json

import pytest

from harness import REPOSITORY_DIRECTORY, read_bcftools_records
from harness.small_vcf import write_small_vcf
from harness.stored_deployment import (
    assert_release_output,
    keep_hidden_info_keys,
    lock_fixed_ports,
    restore_deployment,
)


@pytest.fixture(params=["release-0.1.0"])
def fixture_directory(request):
    return REPOSITORY_DIRECTORY / "tests" / "fixtures" / request.param


@pytest.fixture
def restored_directory(fixture_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    restore_deployment(fixture_directory / "cluster.tar.xz", directory)
    with lock_fixed_ports():
        yield directory


def test_store_opens_whole_is_repaired_and_takes_a_batch(
    restored_directory, start_cluster, fixture_directory, tmp_path
):
    expected = json.loads(gzip.decompress((fixture_directory / "expected.json.gz").read_bytes()))
    cluster = start_cluster(restored_directory, machine_count=8)

    def run_as_user(user, *arguments, **options):
        config_path = restored_directory / "users" / user / "client.toml"
        return cluster.run_command(*arguments, f"--config={config_path}", **options)

    def assert_store_is_whole():
        for command, lines in expected.items():
            assert_release_output(command, run_as_user("reader", *command.split()).stdout, lines)
        assert "is revoked" in run_as_user("revoked", "samples", check=False).stderr

    assert "DP=" not in cluster.run_command("view", "-H", "--batch=calls").stdout
    keep_hidden_info_keys(cluster)
    assert_store_is_whole()
    status = cluster.get_status()
    assert status["is_paused"]
    assert status["missing_chunk_count"] == 0
    assert status["erasure"]["pending_stripe_count"] > 0

    # Its batches have no declaration, which a query supplies. Only "dosages" lists this site.
    count = ["count", "-H", "--batch=calls,dosages", "-r", "chr17:43001610"]
    assert cluster.run_command(*count).stdout.split()[4:7] == ["2", "48", "."]
    assert cluster.run_command(*count, "--unlisted=reference").stdout.split()[4:6] == ["2", "94"]

    machines = cluster.get_machine_names()
    cluster.wipe_machines(machines[:3])
    cluster.start_cluster()
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["is_complete"]
    # These scans need the repaired chunks and the rebuilt voters.
    cluster.kill_machines(machines[3:6])
    assert_store_is_whole()

    path = write_small_vcf(tmp_path / "new.vcf", ["N0", "N1"], contig="x")
    run_as_user("ingester", "ingest", "--batch=new", path)
    assert cluster.view_records("--batch=new") == read_bcftools_records(path)
