"""Batches of commit 727122b that have lost a chunk before their upgrade."""

import pytest
from earlier_stores import load_earlier_store

from harness import Cluster, wait_until
from harness.record_store import RecordStore


def fill_store(cluster):
    store = RecordStore(cluster, cluster.directory.parent)
    for name, genotype, positions in (
        ("haploid", "1", range(10, 900_000, 10)),
        ("diploid", "0/1", [15]),
    ):
        records = [f"chr1 {position} . A G . . . GT {genotype}" for position in positions]
        store.ingest_records(name, [name], records, "--unlisted=reference", "--extent-size=4K")
    cluster.wait_for_chunks()


def delete_stripe(cluster, stripe_offset):
    paths = list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))
    stripe_index = sorted({int(path.name.split("-")[1]) for path in paths})[stripe_offset]
    for path in paths:
        if int(path.name.split("-")[1]) == stripe_index:
            path.unlink()


@pytest.mark.parametrize(("kind", "stripe_offset"), [("tile", -1), ("sites", -2)])
def test_lost_stripe_fails_only_its_regions(directory, exit_stack, kind, stripe_offset):
    """Regression test for H164."""
    cluster = Cluster(directory / "cluster")
    load_earlier_store(cluster, exit_stack, "format-2/several_site_groups", fill_store)
    delete_stripe(cluster, stripe_offset)
    with cluster:
        wait_until(lambda: cluster.get_status()["unreadable_stripe_count"] == 1)
        assert cluster.run_command("admin", "list-damage").stdout.split()[-3] == kind
        rows = cluster.run_command("count", "-H", "-rchr1:1-15").stdout.splitlines()
        assert [row.split()[4:6] for row in rows] == [["1", "3"], ["1", "3"]]
        result = cluster.run_command("count", "-rchr1:899990", check=False)
        assert result.returncode == 1 and "no readable source" in result.stderr


def fill_store_with_one_late_call(cluster):
    store = RecordStore(cluster, cluster.directory.parent)
    records = [f"chr1 {position} . A G . . . GT 1 ." for position in range(10, 899_990, 10)]
    records.append("chr1 899990 . A G . . . GT 1 1")
    options = ["--unlisted=reference", "--extent-size=4K"]
    store.ingest_records("haploid", ["called", "late"], records, *options)
    store.ingest_records("diploid", ["diploid"], ["chr1 15 . A G . . . GT 0/1"], *options)
    cluster.wait_for_chunks()


def test_sample_with_only_lost_calls_gets_no_guessed_ploidy(directory, exit_stack):
    """Regression test for H164. The default ploidy would give AN=5 in place of 4."""
    cluster = Cluster(directory / "cluster")
    load_earlier_store(cluster, exit_stack, "format-2/one_late_call", fill_store_with_one_late_call)
    delete_stripe(cluster, -1)
    with cluster:
        wait_until(lambda: cluster.get_status()["unreadable_stripe_count"] == 1)
        query = ["count", "-H", "-rchr1:15"]
        result = cluster.run_command(*query, check=False)
        assert result.returncode == 1 and "no readable source" in result.stderr
        assert cluster.run_command(*query, "-s^late").stdout.split()[4:6] == ["1", "3"]
        assert cluster.run_command(*query, "--unlisted=missing").stdout.split()[4:6] == ["1", "2"]
