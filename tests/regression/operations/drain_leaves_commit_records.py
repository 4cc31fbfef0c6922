"""OPS11, P1: a drain moves everything off a machine, and `recover-catalog` restores every batch.

A cluster grows from 7 to 14 machines, and the original 7 are drained, as in a hardware refresh. All
commit records stay on them. The cluster is stopped, and the drained machines are disposed of. If
etcd is then lost, the recovery finds no batch, although all of its chunks are intact.
With --control the drained machines are switched off 15 s before the cluster stops.
"""

import shutil
import time

from common import IS_CONTROL, get_last_line, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "store"))
    cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A", "B"]), wait=True)
    cluster.machine_count = 14
    cluster.start_cluster()
    machines = cluster.get_machine_names()
    for machine in machines[:7]:
        cluster.run_command("admin", "drain", machine)
    if IS_CONTROL:
        cluster.kill_machines(machines[:7])
    time.sleep(15)
    cluster.stop_cluster()

    cluster.wipe_machines(machines[:7])
    for machine in machines[7:]:
        shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
    record_count = len(list(cluster.directory.rglob("event.0000000001.*")))
    chunk_count = len(list(cluster.directory.rglob("*.chunk")))
    cluster.start_cluster("--only=" + ",".join(machines[7:]), "--no-wait")
    recovery = cluster.run_command("admin", "recover-catalog", "--allow-incomplete", "--timeout=90")
    print(recovery.stderr, end="")
    has_batch = "A" in cluster.run_command("samples").stdout.split()
    return not has_batch, (
        f"the remaining machines had record_count={record_count} chunk_count={chunk_count} of the "
        f"batch; {get_last_line(recovery.stderr)}"
    )


run_reproducer(check_promise)
