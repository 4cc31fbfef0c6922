"""P1, OPS11: a merge drops an acknowledged commit if the kept history has committed its attempt.

Part 1 is finished before a fork. Each history ingests a part 2 with other calls, and commits. The
recovery needs no --allow-incomplete, and maintenance then deletes the other history's chunks.
With --control both histories ingest the same part 2.
"""

from regression.followups.common import IS_CONTROL, fork_history, run_reproducer

from harness import Cluster
from harness.ingest_parts import PartedBatch
from harness.literal_batches import write_literal_batch


def check_promise(directory):
    acknowledged_views = []

    def list_stripe_indexes():
        paths = cluster.directory.glob("machines/*/chunks/*/*.chunk")
        return sorted({path.name.split("-")[1] for path in paths})

    def commit_part(calls, has_killed_writer=False):
        write_literal_batch(batch.paths[1], ["A", "B"], [f"200 A G . . GT {calls}"])
        if has_killed_writer:
            process = batch.start_part(2, failpoint="ingest.before_commit")
            process.kill()
            process.wait()
        batch.ingest_part(2)
        batch.run_ingest("--commit")
        acknowledged_views.append(cluster.view_records())

    with Cluster(directory / "cluster") as cluster, PartedBatch(cluster) as batch:
        batch.paths = [directory / "1.vcf", directory / "2.vcf"]
        write_literal_batch(batch.paths[0], ["A", "B"], ["100 A G . . GT 1/1 0/1"])
        batch.ingest_part(1)
        cluster.wait_for_chunks()
        fork_history(
            cluster,
            lambda: commit_part("0/1 0/0" if IS_CONTROL else "1/1 1/1", has_killed_writer=True),
            lambda: commit_part("0/1 0/0"),
        )
        former_indexes = list_stripe_indexes()
        recovery = cluster.run_command("admin", "recover-catalog", check=False)
        print(recovery.stderr, end="")
        if recovery.returncode != 0:
            assert '"parted"' in recovery.stderr, recovery.stderr
            return []
        cluster.run_command("wait", "--timeout=30", check=False)
        if acknowledged_views == 2 * [cluster.view_records()]:
            return []
        indexes = list_stripe_indexes()
    return [f"the recovery exited with 0 without acknowledged calls: {former_indexes=} {indexes=}"]


run_reproducer(check_promise)
