"""The stopped clusters in tests/fixtures/release-*/ were written by those releases' programs."""

import functools
import gzip
import json

import pytest

from harness import REPOSITORY_DIRECTORY, read_bcftools_records
from harness.literal_batches import write_literal_batch
from harness.small_vcf import write_small_vcf
from harness.stored_deployment import (
    assert_release_output,
    keep_hidden_info_keys,
    lock_fixed_ports,
    restore_deployment,
    run_as_stored_user,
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
    run_as_user = functools.partial(run_as_stored_user, cluster)

    def assert_store_is_whole():
        for command in expected:
            assert_release_output(command, run_as_user("reader", *command.split()).stdout, expected)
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
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    # These scans need the repaired chunks and the rebuilt voters.
    cluster.kill_machines(machines[3:6])
    assert_store_is_whole()

    path = write_small_vcf(tmp_path / "new.vcf", ["N0", "N1"], contig="x")
    run_as_user("ingester", "ingest", "--batch=new", path)
    assert cluster.view_records("--batch=new") == read_bcftools_records(path)


@pytest.fixture
def span_directory(tmp_path_factory):
    """Has the batches of tests/fixtures/write_stored_spans.py."""
    directory = tmp_path_factory.mktemp("cluster")
    archive_path = REPOSITORY_DIRECTORY / "tests/fixtures/release-0.1.0/spans.tar.xz"
    restore_deployment(archive_path, directory)
    with lock_fixed_ports():
        yield directory


def test_unrecorded_spans_are_found_or_refused(span_directory, start_cluster, tmp_path):
    cluster = start_cluster(span_directory, machine_count=7)

    def view_cells(*arguments):
        rows = map(str.split, cluster.view_records("-H", "--fields=GT", *arguments))
        return [" ".join([row[1], *row[9:]]) for row in rows]

    def assert_block_is_found(name):
        assert view_cells(f"--batch={name}", "-rchr1:149") == ["100 0/0"]
        assert view_cells(f"--batch={name}", "-rchr1:150") == []
        selection = [f"--batch=variants,{name}", "-rchr1:120-170"]
        for options in (selection, [*selection, "--unlisted=reference"]):
            assert view_cells("--split-alleles", *options) == ["120 0/1 0/0", "170 0/1 ./."]
            lines = cluster.run_command("count", "-H", *options).stdout.splitlines()
            assert [line.split()[4:6] for line in lines] == [["1", "4"], ["1", "2"]]

    for layout in ("--layout=sample", "--layout=position"):
        assert view_cells("--batch=svlen", layout, "-rchr1:90000") == ["1000 0/1"]
        assert view_cells("--batch=svlen", layout, "-rchr1:90001") == []
    assert view_cells("--batch=variants,svlen", "--unlisted=reference", "-rchr1:89000-95000") == [
        "1000 0/0 0/1",
        "89000 0/1 ./.",
        "95000 0/1 0/0",
    ]
    assert_block_is_found("end")
    assert_block_is_found("end_and_len")

    for command in ("view", "count", "calls"):
        for selection in (["--batch=len", "-rchr1:149"], ["-rchr1:120"], []):
            with pytest.raises(RuntimeError, match=r'batch "len" .* no END at chr1:100'):
                cluster.run_command(command, *selection)
    assert view_cells("--batch=len", "-rchr1:50-149") == ["50 0/1", "100 0/0"]
    assert view_cells("--batch=variants,len", "-rchr2:50") == ["50 ./. 0/1"]
    # The comparison of REF alleles reads every stored batch.
    path = write_literal_batch(tmp_path / "new.vcf", ["new"], ["120 A G . . GT 0/1"])
    cluster.ingest_batch("new", path)

    cluster.run_command("view", "--batch=len", "-o", tmp_path / "len.bcf")
    cluster.run_command("withdraw", "--yes", "--batch=len")
    cluster.ingest_batch("len", tmp_path / "len.bcf")
    assert_block_is_found("len")
