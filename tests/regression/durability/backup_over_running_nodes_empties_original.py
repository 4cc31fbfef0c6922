"""P1, DUR1: running nodes move their chunks onto a current backup that is mounted over them.

The backup is unmounted and discarded afterwards. With --control it is never mounted.
"""

import contextlib

from common import (
    IS_CONTROL,
    enter_mount_namespace,
    list_chunk_files,
    mount_directory,
    run_reproducer,
    try_command,
)

from harness import Cluster, run_program, wait_until
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    def has_noticed_mount(machine):
        log = (cluster.directory / "logs" / f"{machine}.node-0.log").read_text()
        reaction = log.partition("has been replaced")[2]
        return "cannot restart the node" in reaction or "node started" in reaction

    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", write_small_vcf(directory / "a.vcf", ["A"]), wait=True)
        expected = cluster.run_command("view", "-H").stdout
        former_paths = set(list_chunk_files(cluster))
        machines = set() if IS_CONTROL else {path.parents[2].name for path in former_paths}
        cluster.run_command("admin", "pause-maintenance")
        with contextlib.ExitStack() as mounts:
            for machine in machines:
                mount_point = cluster.get_machine_directory(machine) / "chunks"
                run_program("cp", "-a", mount_point, directory / machine)
                mounts.enter_context(mount_directory(directory / machine, mount_point))
            wait_until(lambda: all(map(has_noticed_mount, machines)))

        if lost_paths := former_paths - set(list_chunk_files(cluster)):
            return True, f"the original has lost {len(lost_paths)} of {len(former_paths)} chunks"
        wait_until(lambda: try_command(cluster, "view", "-H").stdout == expected)
    return False, "the nodes have resumed on the original"


enter_mount_namespace()
run_reproducer(check_promise)
