"""Queries correct the metadata of the batches of tests/fixtures/write_stored_profiles.py."""

import contextlib

from harness import REPOSITORY_DIRECTORY, Cluster
from harness.literal_batches import write_literal_batch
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
        assert view_absent_cells("min_depth", "--min-dp=10")[0] == "0/0 ./."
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
