"""P1, DUR6: a forked catalog deletes the chunks of the commit that the merge then keeps.

Part 1 is finished before a fork. Each history ingests the same part 2, and commits. The first one
is longer, and has higher stripe indexes because a writer was killed. When its machines return, the
running catalog deletes those stripes before it stops, and no recovery restores the batch.
With --same-indexes no writer is killed. With --control maintenance is paused.
"""

import shutil
import sys

from regression.followups.common import (
    IS_CONTROL,
    get_last_line,
    restart_without_etcd_data,
    run_reproducer,
)

from harness import Cluster, wait_until
from harness.ingest_parts import PartedBatch
from harness.literal_batches import write_literal_batch


def check_promise(directory):
    with Cluster(directory / "cluster") as cluster, PartedBatch(cluster) as batch:
        for number in (1, 2):
            records = [f"{number}00 A G . . GT 1/1 0/1"]
            path = write_literal_batch(directory / f"{number}.vcf", ["A", "B"], records)
            batch.paths.append(path)
        batch.ingest_part(1)
        cluster.wait_for_chunks()
        if IS_CONTROL:
            cluster.run_command("admin", "pause-maintenance")
        machines = cluster.get_machine_names()
        disk_directory = cluster.get_machine_directory(machines[3])
        cluster.kill_machines(machines[3:4])
        shutil.copytree(disk_directory, directory / "old")
        cluster.start_cluster()

        cluster.kill_machines(machines[:3])
        if "--same-indexes" not in sys.argv:
            process = batch.start_part(2, failpoint="ingest.before_commit")
            process.kill()
            process.wait()
        batch.ingest_part(2)
        batch.run_ingest("--commit")
        expected_records = cluster.view_records()
        # The merge keeps the longer history.
        for index in range(3):
            cluster.run_command("freeze", "create", f"freeze{index}")

        cluster.kill_machines(machines[4:])
        cluster.wipe_machines(machines[3:4])
        shutil.move(directory / "old", disk_directory)
        cluster.start_cluster("--only", ",".join(machines[:4]))
        batch.ingest_part(2)
        batch.run_ingest("--commit")

        cluster.start_cluster("--no-wait")
        wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)
        recovery = cluster.run_command("admin", "recover-catalog", check=False)
        if recovery.returncode != 0:
            cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
        if "parted" not in cluster.run_command("batches").stdout:
            return [
                f"a batch that was acknowledged twice is lost: {get_last_line(recovery.stderr)}"
            ]
        assert recovery.returncode == 0, recovery.stderr
        assert cluster.view_records() == expected_records
        cluster.run_command("wait", "--timeout=30", check=False)
        restart_without_etcd_data(cluster)
        cluster.run_command("admin", "recover-catalog")
        assert cluster.view_records() == expected_records
    return []


run_reproducer(check_promise)
