"""Shards that must not be concatenated have different digests."""

import re

import pytest

from harness.small_vcf import write_small_vcf

COMMON_OPTIONS = [
    "",
    "--batch=first",
    "--batch=second",
    "-sfirst_0,second_0",
    "-s^first_0,second_0",
    "--unlisted=reference",
    "--unlisted=missing",
    "--apply-filters=.",
    "--min-dp=5",
    "--max-af=0.9",
]
COMMAND_OPTIONS = {
    "view": ["--non-reference", "--split-alleles", "--merge-alleles", "--set-id=%POS"],
    "count": ["--non-reference", "--groups=two.tsv", "--groups=one.tsv"],
    "count --per-sample": [],
    "calls": [],
    "score --force-variants --weights=weights.txt": [],
}


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster, directory = start_module_cluster(), tmp_path_factory.mktemp("inputs")
    for name in ("first", "second"):
        path = write_small_vcf(directory / f"{name}.vcf", [f"{name}_0", f"{name}_1"])
        cluster.ingest_batch(name, path)
    cluster.run_command("freeze", "create", "release")
    (directory / "weights.txt").write_text("chr1:100:A:G G 1\nchr1:1900:A:G G 2\n")
    (directory / "one.tsv").write_text("sample\tgroup\nfirst_0\tA\nfirst_1\tA\n")
    (directory / "two.tsv").write_text("sample\tgroup\nfirst_0\tA\nfirst_1\tB\n")
    return cluster, directory


@pytest.mark.parametrize("command", COMMAND_OPTIONS)
def test_digest_changes_with_each_option(store, command):
    """Regression test for W173. The digest ignored --batch, and that of a table all options."""
    cluster, directory = store

    def read_digest(options, shard="1/2"):
        arguments = f"{command} {options} --freeze=release --shard={shard} --threads=1".split()
        output = cluster.run_command(*arguments, cwd=directory).stdout
        return re.search(r"##fidelis_snapshot_digest=(\w+)", output)[1]

    digests = {option: read_digest(option) for option in COMMON_OPTIONS + COMMAND_OPTIONS[command]}
    assert len(set(digests.values())) == len(digests), digests
    assert read_digest("--unlisted=missing", "2/2") == digests["--unlisted=missing"]
    assert read_digest("--batch=first,second") == read_digest("--batch=second,first", "2/2")
