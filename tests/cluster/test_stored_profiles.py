"""Queries correct the metadata of the batches of tests/fixtures/write_stored_profiles.py."""

import contextlib
import json

import pyarrow as pa
import pytest

from harness import REPOSITORY_DIRECTORY, Cluster, wait_until
from harness.deployment import retry_etcdctl
from harness.literal_batches import write_literal_batch
from harness.rpc import encode_fields, fetch_final_response, open_connection, parse_fields
from harness.stored_deployment import lock_fixed_ports, restore_deployment


@contextlib.contextmanager
def open_store(name, directory):
    restore_deployment(REPOSITORY_DIRECTORY / f"tests/fixtures/format-2/{name}.tar.xz", directory)
    with lock_fixed_ports(), Cluster(directory, machine_count=7) as cluster:
        yield cluster


def count_alleles(cluster, *options):
    """Returns "POS END AC AN" per row."""
    rows = map(str.split, cluster.run_command("count", "-H", *options).stdout.splitlines())
    return [" ".join([row[1], row[13], *row[4:6]]) for row in rows]


def test_block_flags_ploidies_types_and_spans(tmp_path):
    with open_store("profiles", tmp_path) as cluster:

        def view_absent_cells(name, *options):
            selection = [f"--batch=variants,{name}", "-rchr1:500,chr2:500", *options]
            lines = cluster.view_records("-H", "--split-alleles", "--fields=GT", *selection)
            return [" ".join(line.split()[10:]) for line in lines]

        assert view_absent_cells("false_block") == ["0/0", "./."]
        assert view_absent_cells("late_block") == ["./.", "./."]
        assert view_absent_cells("no_calls") == ["0/0 0", "0/0 0/0"]
        assert view_absent_cells("haploid")[0] == "0/0 0"
        assert (
            view_absent_cells("min_depth", "--min-dp=10", "--absent-mask-field=mask")[0]
            == "0/0 ./."
        )
        selection = ["--batch=variants,false_block,no_calls,local", "-rchr1:500"]
        assert count_alleles(cluster, *selection) == ["500 500 1 9"]
        assert count_alleles(cluster, "--batch=local") == ["10 10 1 2"]
        assert count_alleles(cluster, "--batch=short_block,long_block") == ["700 700 2 8"]
        assert count_alleles(cluster, "--batch=vcf_span,bcf_span") == ["2000 2499 2 4"]
        assert cluster.view_records("-H", "--batch=bcf_span", "-rchr1:2500") == []
        assert cluster.view_records("-H", "--batch=long_block", "-rchr1:749")

        cluster.run_command("withdraw", "--yes", "no_calls-0")
        assert view_absent_cells("no_calls") == ["0", "0/0"]


def test_span_keys_of_type_string(tmp_path):
    with open_store("string_spans", tmp_path) as cluster:
        assert count_alleles(cluster, "-rchr1:500,chr1:1400") == ["100 500 1 2", "1000 1400 1 2"]
        assert cluster.view_records("-H", "-rchr1:1400")
        assert cluster.view_records("-H", "-rchr1:501,chr1:1401") == []


def test_starts_of_structural_alleles_in_bases(tmp_path):
    with open_store("long_alleles", tmp_path) as cluster:
        for options in ([], ["-rchr1:1000,chr1:5000"], ["-rchr1:1800-5100"], ["-rchr1:900-6000"]):
            rows = map(str.split, cluster.view_records("-H", "--split-alleles", *options))
            assert [row[10] for row in rows if row[4] == "<DEL>"] == ["./.", "0/0"]
        assert count_alleles(cluster, "-rchr1:1100,chr1:5100") == ["1000 1800 1 2", "5000 5800 1 4"]

        path = write_literal_batch(tmp_path / "later.vcf", ["later"], ["chr3:10 A G . . GT 0/1"])
        cluster.ingest_batch("later", path)
        assert count_alleles(cluster, "-rchr3") == ["10 10 1 2"]


def test_ploidies_that_no_calls_made_diploid(tmp_path):
    with open_store("ploidies", tmp_path) as cluster:

        def view_absent_cells(*options):
            lines = cluster.view_records("-H", "-rchr1:500,chr2:500", *options)
            return [" ".join(line.split()[10:]) for line in lines]

        assert view_absent_cells() == ["0/0 0 0 0/0", "0 0/0 0/0 0/0"]
        assert view_absent_cells("-svariants-0,long-2") == ["0", "0/0"]
        assert count_alleles(cluster, "-rchr1:500") == ["500 500 1 8"]
        cluster.run_command("withdraw", "--yes", "long-1")
        assert view_absent_cells() == ["0/0 0 0/0", "0 0/0 0/0"]


def list_ploidy_keys(cluster):
    keys = retry_etcdctl(cluster, "get", "--prefix", "--keys-only", "manifests/")
    return [key for key in keys.split() if key.endswith("/ploidies")]


def discard_measured_ploidies(cluster):
    """Leaves maintenance paused."""
    cluster.run_command("admin", "pause-maintenance")
    for key in list_ploidy_keys(cluster):
        retry_etcdctl(cluster, "del", "--prefix", key)
    retry_etcdctl(cluster, "put", "ploidy_revision", "0")


@pytest.mark.parametrize(
    ("name", "withdrawn_sample", "expected_cells", "remaining_cells"),
    [
        ("ploidies", "long-1", ["0/1 0/0 0 0 0/0"], ["0/1 0/0 0 0/0"]),
        ("stored_ploidy_changes_after_probe", "M0", ["./. 0/1"], ["0/1"]),
    ],
)
def test_measured_ploidies_change_no_answer(
    tmp_path, name, withdrawn_sample, expected_cells, remaining_cells
):
    with open_store(name, tmp_path) as cluster:
        batch_count = len(json.loads(cluster.run_command("batches", "--json").stdout))

        def view_cells():
            return [" ".join(line.split()[9:]) for line in cluster.view_records("-H", "-rchr1:500")]

        def wait_for_ploidies():
            cluster.run_command("admin", "resume-maintenance")
            wait_until(lambda: len(list_ploidy_keys(cluster)) == batch_count)

        wait_for_ploidies()
        assert view_cells() == expected_cells
        discard_measured_ploidies(cluster)
        assert view_cells() == expected_cells
        assert list_ploidy_keys(cluster) == []

        wait_for_ploidies()
        cluster.run_command("withdraw", "--yes", withdrawn_sample)
        assert view_cells() == remaining_cells
        discard_measured_ploidies(cluster)
        assert view_cells() == remaining_cells
        wait_for_ploidies()
        assert view_cells() == remaining_cells


def test_unknown_ploidies_do_not_depend_on_the_selection(tmp_path):
    with open_store("unknown_ploidies", tmp_path) as cluster:

        def check_unlisted_counts():
            for name, expected_count in (("unknown", 1), ("partly_known", 0)):
                (line,) = cluster.view_records("-H", "-rchr1:500", f"-svariants-0,{name}-0")
                assert line.split()[7] == f"AC=1;AN=2;N_UNLISTED={expected_count}"

        wait_until(lambda: len(list_ploidy_keys(cluster)) == 3)
        check_unlisted_counts()
        discard_measured_ploidies(cluster)
        check_unlisted_counts()


def fetch_measured_ploidies(cluster, batch_name):
    """Returns the ploidies by contig that clients receive, or None before their measurement."""
    with open_connection(cluster, "coordinator", cluster.directory / "admin") as connection:

        def fetch_first_field(method, value):
            return parse_fields(
                fetch_final_response(connection, method, encode_fields({1: value}))[1]
            )[1]

        (summary,) = map(parse_fields, fetch_first_field("ListBatchesRequest", batch_name))
        # ManifestPartId.attempt_id is a fixed64.
        part_id = b"\x09" + summary[2][0] + encode_fields({2: summary[10][0]})
        frames = fetch_first_field("GetManifestPartsRequest", part_id)
    for frame in frames:
        manifest = parse_fields(pa.input_stream(pa.py_buffer(frame), "zstd").read())
        for measured in manifest[29]:
            return {zone[1][0]: zone[3][0] for zone in map(parse_fields, parse_fields(measured)[1])}
    return None


def test_withdrawals_redact_and_delete_measured_ploidies(tmp_path):
    with open_store("ploidies", tmp_path) as cluster:
        wait_until(lambda: len(list_ploidy_keys(cluster)) == 2)
        expected = {b"chr1": bytes([2, 1, 1, 2]), b"chr2": bytes([1, 2, 2, 2])}
        assert fetch_measured_ploidies(cluster, b"long") == expected
        cluster.run_command("withdraw", "--yes", "long-0")
        assert fetch_measured_ploidies(cluster, b"long") == {b"chr1": bytes([1, 1, 1, 2])}
        cluster.run_command("withdraw", "--yes", "--batch=long")
        assert len(list_ploidy_keys(cluster)) == 1
