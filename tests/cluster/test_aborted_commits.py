"""A commit of parts that an abort overtakes."""

import contextlib

from harness import wait_until
from harness.small_vcf import write_small_vcf
from harness.stopped_query import StoppedQuery


def test_commit_names_the_abort_at_each_step(cluster, tmp_path):
    """Regression test for D109. The later batch makes each commit read the sites of its part."""
    names = {count: f"batch-{count}" for count in range(2, 11)}
    for name in names.values():
        cluster.ingest_batch(name, "--part=1/1", write_small_vcf(tmp_path / "a.vcf", [name]))
    cluster.ingest_batch("later", write_small_vcf(tmp_path / "a.vcf", ["later"]))
    errors = []
    with contextlib.ExitStack() as stack:
        for response_count, name in names.items():
            command = cluster.make_command(["ingest", f"--batch={name}", "--commit"])
            commit = StoppedQuery(cluster, command, response_count)
            stack.callback(commit.close_query)
            wait_until(lambda: commit.is_stopped or commit.process.poll() is not None)  # noqa: B023
            abort = cluster.run_command("ingest", f"--batch={name}", "--abort", check=False)
            result = commit.finish_query()
            assert {abort.returncode, result.returncode} == {0, 1}
            if result.returncode != 0:
                errors.append(result.stderr)
    assert errors and [error for error in errors if "aborted" not in error] == []
