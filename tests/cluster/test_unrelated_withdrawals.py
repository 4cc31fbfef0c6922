"""A running query that plans every batch outlives the withdrawal of one that it does not read."""

import subprocess

import pytest

from harness.small_vcf import write_small_vcf

pytestmark = pytest.mark.shares_cluster

SITE_COUNT = 6000


def test_query_of_all_sites_outlives_a_batch_without_its_rows(cluster, tmp_path):
    """Regression test for D97."""
    samples = [f"sample{index}" for index in range(60)]
    path = write_small_vcf(tmp_path / "selected.vcf", samples, site_count=SITE_COUNT)
    cluster.ingest_batch("selected", "--extent-size=2000", path)
    cluster.ingest_batch("other", write_small_vcf(tmp_path / "other.vcf", ["other"], contig="chr2"))
    list_path = tmp_path / "variants.txt"
    list_path.write_text("".join(f"chr1:{100 * (n + 1)}:A:G\n" for n in range(SITE_COUNT)))
    commands = [
        [*command, *selection, "--batch=selected", "-r", "chr1", "--threads=1"]
        for command in (["view", "-H"], ["calls"], ["count", "--carriers"])
        for selection in (["--variants-file", list_path], ["--all-sites"])
    ]
    expected = [cluster.run_command(*command).stdout for command in commands]

    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    processes = [
        cluster.start_command(*command, "--memory-limit=300K", **pipes) for command in commands
    ]
    # The second line is a row. Each query then blocks on its pipe.
    heads = [process.stdout.readline() + process.stdout.readline() for process in processes]
    assert all(process.poll() is None for process in processes)
    cluster.run_command("withdraw", "--yes", "--batch=other")
    for process, head, output in zip(processes, heads, expected, strict=True):
        with process:
            actual = head + process.stdout.read()
        assert process.returncode == 0, actual[-300:]
        assert actual == output
