"""DUR5, P1: a merge drops finished parts without a warning, and their commit then exits with 0.

One history commits a batch "draft" with sample A. The other finishes both parts of a batch "draft"
with sample B. The recovery needs no --allow-incomplete and prints no warning, and `--commit` then
acknowledges B's batch, which is absent. With --swap the kept history has the committed batch. With
--aborted the kept history has instead aborted later parts of that name, and the commit fails. With
--control the committed batch has another name.
"""

import sys

from regression.followups.common import IS_CONTROL, fork_history, get_last_line, run_reproducer

from harness import Cluster
from harness.literal_batches import write_literal_batch


def check_promise(directory):
    def commit_batch():
        path = write_literal_batch(directory / "whole.vcf", ["A"], ["100 A G . . GT 0/1"])
        name = "other" if IS_CONTROL else "draft"
        if "--aborted" not in sys.argv:
            return cluster.ingest_batch(name, path)
        # The plan gets the higher sequence.
        cluster.run_command("freeze", "create", "kept")
        cluster.ingest_batch(name, "--part=1/2", path)
        return cluster.ingest_batch(name, "--abort")

    def finish_parts():
        for number in (1, 2):
            path = write_literal_batch(
                directory / "part.vcf", ["B"], [f"{number}00 A G . . GT 1/1"]
            )
            cluster.ingest_batch("draft", f"--part={number}/2", path)

    with Cluster(directory / "cluster") as cluster:
        cluster.run_command("freeze", "create", "common")
        cluster.wait_for_chunks()
        if "--swap" in sys.argv or "--aborted" in sys.argv:
            fork_history(cluster, finish_parts, commit_batch)
        else:
            fork_history(cluster, commit_batch, finish_parts)
        recovery = cluster.run_command("admin", "recover-catalog", check=False)
        print(recovery.stderr, end="")
        if 'of batch "draft"' in recovery.stderr:
            return []
        assert recovery.returncode == 0, recovery.stderr
        commit = cluster.run_command("ingest", "--batch=draft", "--commit", check=False)
        samples = cluster.run_command("samples").stdout.split()
    description = f"{samples=} after exit_code={commit.returncode}: {get_last_line(commit.stderr)}"
    return [] if "B" in samples else [f"the parts are lost without a warning: {description}"]


run_reproducer(check_promise)
