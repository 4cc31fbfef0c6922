"""P1, OPS11: a merge drops an acknowledged batch whose parts the kept history has aborted.

Both parts of a batch are finished before a fork. One history commits them. In the kept one they
look uncommitted, and are aborted. The recovery needs no --allow-incomplete, leaves the batch out,
and warns that it "was withdrawn", although nothing was. With --swap the kept history has the
commit. With --control the parts are not aborted.
"""

import sys

from regression.followups.common import IS_CONTROL, fork_history, run_reproducer

from harness import Cluster
from harness.literal_batches import write_literal_batch


def check_promise(directory):
    def commit_parts():
        cluster.ingest_batch("draft", "--commit")

    def abort_parts():
        if not IS_CONTROL:
            cluster.ingest_batch("draft", "--abort")

    with Cluster(directory / "cluster") as cluster:
        for number in (1, 2):
            records = [f"{number}00 A G . . GT 1/1"]
            path = write_literal_batch(directory / "part.vcf", ["B"], records)
            cluster.ingest_batch("draft", f"--part={number}/2", path)
        cluster.wait_for_chunks()
        if "--swap" in sys.argv:
            fork_history(cluster, abort_parts, commit_parts)
        else:
            fork_history(cluster, commit_parts, abort_parts)
        recovery = cluster.run_command("admin", "recover-catalog", check=False)
        print(recovery.stderr, end="")
        if recovery.returncode != 0:
            assert '"draft"' in recovery.stderr, recovery.stderr
            return []
        cluster.run_command("wait", "--timeout=20", check=False)
        samples = cluster.run_command("samples").stdout.split()
        if "B" in samples and len(cluster.view_records()) == 3:
            return []
        chunk_count = len(list(cluster.directory.glob("machines/*/chunks/*/*.chunk")))
    return [f"the recovery exited with 0 without the acknowledged batch: {samples=} {chunk_count=}"]


run_reproducer(check_promise)
