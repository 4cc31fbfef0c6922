"""P1, DUR6: a forked catalog with a finished part deletes the chunks of the only commit.

Part 1 is finished before a fork. One history ingests part 2 and commits. The other repeats part 2
under the same stripe indexes, and does not commit. When the first one's machines return, the
running catalog deletes their chunks before it stops, and no recovery restores the batch.
With --control maintenance is paused.
"""

import shutil
import time

from regression.followups.common import IS_CONTROL, get_last_line, run_reproducer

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
        batch.ingest_part(2)
        batch.run_ingest("--commit")
        expected_records = cluster.view_records()

        cluster.kill_machines(machines[4:])
        cluster.wipe_machines(machines[3:4])
        shutil.move(directory / "old", disk_directory)
        cluster.start_cluster("--only", ",".join(machines[:4]))
        batch.ingest_part(2)
        # Maintenance must have the stripes of the part before the machines return.
        time.sleep(3)

        cluster.start_cluster("--no-wait")
        wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)
        recovery = cluster.run_command("admin", "recover-catalog", check=False)
        if recovery.returncode != 0:
            cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
        if "parted" not in cluster.run_command("batches").stdout:
            return [f"an acknowledged batch is lost: {get_last_line(recovery.stderr)}"]
        assert cluster.view_records() == expected_records
    return []


run_reproducer(check_promise)
