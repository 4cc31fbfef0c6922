"""WDR4, OPS6: two recoveries issue one erasure version of a stripe, with different content.

After the first recovery, the erasure of A is interrupted after its first chunk. Its machine
is down during the second recovery and the erasure of A and B, and returns for the third. With
--control, the interrupted erasure's chunk is deleted first.
"""

import shutil

from common import IS_CONTROL, require_condition, restart_without_etcd_data, run_reproducer

from harness import Cluster, wait_until
from harness.literal_batches import write_literal_batch

COORDINATOR_OPTIONS = {
    "maintenance.grace_period_seconds": 1,
    "maintenance.secondary_grace_period_seconds": 1,
    "maintenance.erasure_delay_seconds": 3,
}


def check_promise(directory):
    def list_chunks(pattern):
        return sorted(cluster.directory.glob(f"machines/*/chunks/*/{pattern}.chunk"))

    def get_version(path):
        return int(path.stem.split("-")[4])

    def recover_catalog():
        print(cluster.run_command("admin", "recover-catalog").stderr, end="")

    def delete_etcd_data():
        # Twice, because a coordinator may start an etcd member during the first pass.
        for _ in range(2):
            cluster.kill_machines(cluster.get_machine_names())
        for path in cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(path)

    failpoint = directory / "failpoints" / "erasure_after_chunk_write"
    failpoint.parent.mkdir()
    cluster = Cluster(
        directory / "cluster",
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(failpoint.parent)},
        coordinator_options=COORDINATOR_OPTIONS,
    )
    with cluster:
        records = [f"{position} A G . . GT 0/1 1/1 0/1" for position in range(1, 21)]
        path = write_literal_batch(directory / "batch.vcf", ["A", "B", "C"], records)
        cluster.ingest_batch("batch", path, wait=True)
        expected_rows = cluster.view_records("-H", "-sC", "--no-info")
        restart_without_etcd_data(cluster)
        recover_catalog()

        # Each history spends one generation on the repair of slot 0.
        for path in list_chunks("*-0-primary-*"):
            path.unlink()
        cluster.wait_for_chunks()
        failpoint.write_text("pause")
        cluster.run_command("withdraw", "--yes", "A")
        wait_until(failpoint.with_suffix(".hit").exists)
        delete_etcd_data()
        stale_paths = [path for path in list_chunks("*") if get_version(path) != 0]
        require_condition(len(stale_paths) == 1, f"{stale_paths=}")
        (stale_path,) = stale_paths
        stale_content = stale_path.read_bytes()

        machines = [name for name in cluster.get_machine_names() if name not in stale_path.parts]
        cluster.start_cluster("--no-wait", "--only", ",".join(machines))
        recover_catalog()
        cluster.run_command("withdraw", "--yes", "B")
        wait_until(lambda: cluster.get_status()["erasure"].get("pending_machines"))
        is_reissued = len(list_chunks(stale_path.stem.rpartition("-")[0] + "-*")) > 1

        if IS_CONTROL:
            stale_path.unlink()
        restart_without_etcd_data(cluster)
        recover_catalog()
        wait = cluster.run_command("wait", "--timeout=60", check=False)
        violations = [wait.stderr.strip()] if wait.returncode != 0 else []
        if stale_path.exists() and stale_path.read_bytes() == stale_content:
            violations.append(f"{stale_path.name} keeps B: {cluster.get_status()['erasure']}")
        for layout in ("sample", "position"):
            view = cluster.run_command("view", "-H", "--no-info", f"--layout={layout}", check=False)
            if view.stdout.splitlines() != expected_rows:
                violations.append(f"{layout=}: {view.stdout[:100]} {view.stderr}")
        if is_reissued and not IS_CONTROL:
            violations.append(f"two contents have version={get_version(stale_path)}")
    return violations


run_reproducer(check_promise)
