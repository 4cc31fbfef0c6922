"""Batches of earlier versions, from tests/fixtures/write_stored_declarations.py."""

import contextlib

import pytest

from harness import REPOSITORY_DIRECTORY, Cluster
from harness.errors import PromiseViolationError
from harness.stored_deployment import lock_fixed_ports, restore_deployment


@contextlib.contextmanager
def open_store(fixture_name, directory):
    path = REPOSITORY_DIRECTORY / "tests/fixtures" / fixture_name / "declarations.tar.xz"
    restore_deployment(path, directory)
    with lock_fixed_ports(), Cluster(directory, machine_count=7) as cluster:
        yield cluster


def get_frequency(cluster, batch_name, position, *options):
    """Returns "AC AN AF" of the allele of the batch "variants"."""
    selection = [f"--batch={batch_name},variants", f"-rchr1:{position}", *options]
    rows = map(str.split, cluster.run_command("count", "-H", *selection).stdout.splitlines())
    return next(" ".join(row[4:7]) for row in rows if row[4] == "1")


def test_locus_and_fixed_site_list_of_the_first_release(tmp_path):
    """Regression test for W164. Regression test for W165."""
    with open_store("release-0.1.0", tmp_path) as cluster:
        assert get_frequency(cluster, "loci", 118, "--unlisted=reference") == "1 6 0.166667"
        assert get_frequency(cluster, "array", 500, "--unlisted=missing") == "1 2 0.5"
        assert get_frequency(cluster, "array", 500) == "1 6 0.166667"


def test_ambiguous_block_and_erased_local_alleles(tmp_path):
    """Regression test for W149. Regression test for W118."""
    with open_store("format-4", tmp_path) as cluster:
        assert get_frequency(cluster, "loci", 500) == "1 2 ."
        for form, row_count in (([], 1), (["--split-alleles"], 2)):
            records = cluster.view_records("-H", "--batch=local", *form)
            assert [line.split("\t")[8:] for line in records] == row_count * [
                ["GT:LAD:LAA", "0/0:30:."]
            ]


@pytest.mark.xfail(reason="W157", raises=PromiseViolationError, strict=True)
def test_stored_sample_of_a_high_ploidy_is_not_assumed_to_be_diploid(tmp_path):
    with open_store("format-4", tmp_path) as cluster:
        frequency = get_frequency(cluster, "pool", 500)
    if frequency not in ("1 2 .", "1 302 0.00331126"):
        raise PromiseViolationError(f"{frequency=}")
