"""OPS16, OPS11, P1: every release opens earlier formats, and a recovery restores every batch.

A stopped cluster of 0.1.0 is backed up and upgraded, and later has a catalog recovery. The backup
is then copied over the stopped machines, as `cp -a`, `tar x` or `rsync` do. The file
`records.migrated` survives that, so each node takes the intact records of 0.1.0 for corrupt, and
deletes them. `admin recover-catalog` then discards the restored etcd, which had the last copy of
the batch. With --control the backup is of the present version.
"""

import shutil

from common import get_last_line, run_reproducer
from release_store import load_release_store

from harness import Cluster, run_program
from harness.small_vcf import write_small_vcf


def fill_store(cluster):
    path = write_small_vcf(cluster.directory.parent / "a.vcf", ["A", "B"])
    cluster.ingest_batch("a", path, wait=True)


def check_promise(directory, exit_stack):
    upgraded = Cluster(directory / "store")
    machines_directory = directory / "store/machines"
    load_release_store(upgraded, exit_stack, fill_store, first_port=9300)
    run_program("cp", "-a", "--sparse=always", machines_directory, directory / "backup")

    upgraded.start_cluster()
    upgraded.stop_cluster()
    for path in machines_directory.glob("*/etcd"):
        shutil.rmtree(path)
    upgraded.start_cluster("--no-wait")
    upgraded.run_command("admin", "recover-catalog", "--timeout=60")
    upgraded.stop_cluster()

    run_program("cp", "-a", f"{directory}/backup/.", machines_directory)
    upgraded.start_cluster()
    recovery = upgraded.run_command("admin", "recover-catalog", "--timeout=60", check=False)
    if recovery.returncode != 0:
        print(recovery.stderr, end="")
        recovery = upgraded.run_command("admin", "recover-catalog", "--allow-incomplete")
    log_text = "".join(path.read_text() for path in upgraded.directory.glob("logs/*.node-0.log"))
    has_batch = "A" in upgraded.run_command("samples").stdout.split()
    return not has_batch, (
        f"deleted_record_count={log_text.count('removing a corrupt record')} "
        f"has_batch={has_batch}; {get_last_line(recovery.stderr)}"
    )


run_reproducer(check_promise)
