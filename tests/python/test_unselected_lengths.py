"""An unselected batch gives split rows only its alleles, whatever its FORMAT/LEN says."""

import subprocess

import pytest

import fidelis
from harness.literal_batches import COMMON_KEYS, write_literal_batch

KEYS = [*COMMON_KEYS, "FORMAT LEN 1 Integer"]
POSITIONS = range(10, 1_500_000, 10)
QUERIES = ["count --all-sites", "view --all-sites --split-alleles -rchr1:15-1400000"]


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    directory = tmp_path_factory.mktemp("batches")
    options = ("--unlisted=reference", "--extent-size=4K")
    records = [f"{position} A G . . GT 0/1" for position in POSITIONS]
    path = write_literal_batch(directory / "a.vcf", ["a0"], records)
    cluster.ingest_batch("selected", *options, path)
    sites = ["A <*> . . GT:LEN 0/0:9 0/0:3 0/0:3", "ACG A,<*> . . GT:LEN 0/0:9 0/0:5 0/1:."]
    records = [f"{position + 3} {sites[position // 10 % 2]}" for position in POSITIONS]
    path = write_literal_batch(directory / "b.vcf", ["b0", "b1", "b2"], records, KEYS)
    cluster.ingest_batch("unselected", *options, path)
    return cluster


def test_withdrawal_from_an_unselected_batch_fails_no_split_query(store):
    """Regression test for D112. The outputs far exceed the pipes and the memory limits."""
    commands = [[*query.split(), "-H", "--batch=selected"] for query in QUERIES]
    expected = [store.run_command(*command).stdout.encode() for command in commands]
    assert b"\t13\t" in expected[1].splitlines()[0]
    with fidelis.connect(store.config_path) as client:
        dataset = client.open_dataset(
            samples=["a0"], regions="chr1:1-40", all_sites=True, split_alleles=True, info=False
        )
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "bufsize": 0}
        with (
            store.start_command(*commands[0], "--memory-limit=1M", **pipes) as count,
            store.start_command(*commands[1], "--memory-limit=1M", **pipes) as view,
        ):
            first_bytes = [scan.stdout.read(1) for scan in (count, view)]
            store.run_command("withdraw", "--yes", "b0")
            outputs = [scan.communicate() for scan in (count, view)]
        for index, scan in enumerate((count, view)):
            assert scan.returncode == 0, outputs[index][1]
            is_equal = first_bytes[index] + outputs[index][0] == expected[index]
            assert is_equal, QUERIES[index]
        assert dataset["call_genotype"].values[:, 0, 1].tolist() == [1, 0, 1, 1, 0, 1]


@pytest.mark.filterwarnings("ignore:some rows have no AF")
def test_cached_sites_of_an_unselected_batch_shorten_no_block(cluster, tmp_path):
    records = ["100 A <*> . . GT:LEN 0/0:50", "300 A T . . GT 0/1"]
    cluster.ingest_batch("blocks", write_literal_batch(tmp_path / "a.vcf", ["a0"], records, KEYS))
    path = write_literal_batch(tmp_path / "b.vcf", ["b0"], ["120 A G . . GT 0/1"])
    cluster.ingest_batch("variants", path)
    with fidelis.connect(cluster.config_path) as client:
        for _ in range(2):
            assert list(client.count(samples=["b0"], all_sites=True)["AN"]) == [2, 0]
            assert list(client.count()["AN"]) == [4, 2]
