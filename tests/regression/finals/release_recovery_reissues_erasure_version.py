"""WDR4, OPS6: after a recovery by 0.1.0, two later recoveries still issue one erasure version.

0.1.0 added 2^20 to the generations without starting an epoch, and a repair stored such a
generation. The generations are therefore one epoch ahead, and S48's lower bound has no effect.
The other steps are those of followups/second_recovery_reissues_erasure_version.py.

With --control, the interrupted erasure's chunk is deleted before the last recovery.
--write-fixture needs the programs of 0.1.0 in $FIDELIS_BIN_DIRECTORY.
"""

import contextlib
import shutil
import sys

from regression.followups.common import (
    IS_CONTROL,
    require_condition,
    restart_without_etcd_data,
    run_reproducer,
)

from harness import REPOSITORY_DIRECTORY, Cluster, wait_until
from harness.literal_batches import write_literal_batch
from harness.stored_deployment import (
    archive_deployment,
    assign_fixed_ports,
    lock_fixed_ports,
    restore_deployment,
)

ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/release-0.1.0/repair_after_recovery.tar.xz"
FIRST_PORT = 8900
COORDINATOR_OPTIONS = {
    "maintenance.grace_period_seconds": 1,
    "maintenance.secondary_grace_period_seconds": 1,
    "maintenance.erasure_delay_seconds": 3,
}


def write_fixture(cluster, directory):
    records = [f"{position} A G . . GT 0/1 1/1 0/1" for position in range(1, 21)]
    path = write_literal_batch(directory / "batch.vcf", ["A", "B", "C"], records)
    assign_fixed_ports(cluster, FIRST_PORT)
    with cluster:
        cluster.ingest_batch("batch", path, wait=True)
        restart_without_etcd_data(cluster)
        cluster.run_command("admin", "recover-catalog")
        cluster.stop_cluster()
        for path in cluster.directory.glob("machines/*/chunks/*/*-3-primary-*.chunk"):
            path.unlink()
        cluster.start_cluster()
        cluster.wait_for_chunks()
    archive_deployment(cluster.directory, ARCHIVE_PATH)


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
    with lock_fixed_ports(FIRST_PORT), contextlib.ExitStack() as exit_stack:
        if "--write-fixture" in sys.argv:
            write_fixture(Cluster(cluster.directory), directory)
            return []
        cluster.directory.mkdir()
        restore_deployment(ARCHIVE_PATH, cluster.directory)
        exit_stack.enter_context(cluster)
        cluster.wait_for_chunks()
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
        wait = cluster.run_command("wait", "--timeout=25", check=False)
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
