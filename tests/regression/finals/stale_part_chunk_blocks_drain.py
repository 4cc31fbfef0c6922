"""OPS6, OPS9: a killed part writer's chunk blocks `wait` and any drain, and no cause is named.

The writer of a part is killed at its first chunk. A recovery without that chunk's machines issues
the stripe index again, and the part is repeated. Once they return, `wait` and the drain of another
machine must succeed. Until the commit, the chunk must stay, and its machine's drain must fail and
name the batch. With --control the machines miss no recovery.
"""

import shutil

from regression.followups.common import IS_CONTROL, get_last_line, require_condition, run_reproducer

from harness import Cluster
from harness.literal_batches import write_literal_batch

# With this many parts, a writer sends one chunk of a stripe at a time.
PART_COUNT = 6


def check_promise(directory):
    def list_chunks():
        return set(cluster.directory.glob("machines/*/chunks/*/*.chunk"))

    def ingest_part(number, check=True):
        path = write_literal_batch(directory / "part.vcf", ["A"], [f"{number}00 A G . . GT 0/1"])
        part_option = f"--part={number}/{PART_COUNT}"
        cluster.run_command("ingest", "--batch=week", part_option, path, check=check)

    def drain_machine(machine):
        return cluster.run_command("admin", "drain", machine, check=False, timeout=90)

    def kill_machines():
        # Twice, because a coordinator may start an etcd member during the first pass.
        for _ in range(2):
            cluster.kill_machines(machines)

    def recover_catalog(live_machines):
        for path in cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(path)
        cluster.start_cluster("--no-wait", "--only", ",".join(live_machines))
        cluster.run_command("admin", "recover-catalog")

    environment = {"FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    with Cluster(directory / "cluster", 10, environment=environment) as cluster:
        machines = cluster.get_machine_names()
        ingest_part(1)
        kill_machines()
        recover_catalog(machines)
        # A withdrawal returns once the nodes have the new grant keys.
        path = write_literal_batch(directory / "other.vcf", ["B"], ["1 A G . . GT 0/1"])
        cluster.ingest_batch("other", path)
        cluster.run_command("withdraw", "--yes", "--batch=other")
        cluster.wait_for_chunks()
        former_paths = list_chunks()
        (directory / "ingest.chunk_written").write_text("kill")
        ingest_part(2, check=False)
        kill_machines()
        stale_paths = list_chunks() - former_paths
        holders = {path.parts[-4] for path in stale_paths}
        require_condition(1 <= len(holders) <= 3, f"{holders=}")
        other_machines = [name for name in machines if name not in holders]
        recover_catalog(machines if IS_CONTROL else other_machines)
        ingest_part(2)
        cluster.start_cluster()

        wait = cluster.run_command("wait", "--timeout=60", check=False)
        if wait.returncode != 0:
            return [get_last_line(wait.stderr)]
        if not IS_CONTROL:
            holder = min(stale_paths).parts[-4]
            for _ in range(2):
                drain = drain_machine(holder)
                if drain.returncode != 1 or "uncommitted batches=[week]" not in drain.stderr:
                    return [f"the drain of {holder=} has {drain.returncode=}: {drain.stderr}"]
                # A new leader must find the chunk again.
                kill_machines()
                cluster.start_cluster()
        drain = drain_machine(other_machines[-1])
        if drain.returncode != 0:
            return [f"the drain of another machine fails: {drain.stderr}"]
        if IS_CONTROL:
            return []
        if min(stale_paths) not in list_chunks():
            return ["the killed writer's chunk is deleted before the commit"]

        for number in range(3, PART_COUNT + 1):
            ingest_part(number)
        cluster.run_command("ingest", "--batch=week", "--commit")
        drain = drain_machine(holder)
        if drain.returncode != 0 or stale_paths & list_chunks():
            return [f"the killed writer's chunk remains after the commit: {drain.stderr}"]
    return []


run_reproducer(check_promise)
