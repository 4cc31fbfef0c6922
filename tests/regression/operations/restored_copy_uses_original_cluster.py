"""OPS2, P1: `cluster up DIR` returns when the cluster in DIR is ready, and a batch is never lost.

A stopped cluster is copied, and the original is started again. `cluster up COPY` exits with 0,
although all of its servers fail to bind their ports: the original's servers answer the readiness
check. `withdraw --batch` with COPY/client.toml then deletes the batch of the original cluster.
With --control the original is stopped while the copy runs.
"""

import shutil

from common import IS_CONTROL, get_last_line, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    original = exit_stack.enter_context(Cluster(directory / "original"))
    original.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A", "B"]), wait=True)
    original.stop_cluster()
    shutil.copytree(original.directory, directory / "copy")
    if not IS_CONTROL:
        original.start_cluster()

    copy = Cluster(directory / "copy")
    exit_stack.callback(copy.stop_cluster)
    result = copy.run_command("cluster", "up", copy.directory, check=False)
    if result.returncode != 0:
        return False, f"cluster up refused the copy: {get_last_line(result.stderr)}"
    copy.run_command("withdraw", "--yes", "--batch=a")
    copy.wait_for_chunks()
    process_count = sum(len(copy.get_process_ids(name)) for name in copy.get_machine_names())
    copy.stop_cluster()

    original.start_cluster()
    has_batch = "A" in original.run_command("samples").stdout.split()
    chunk_count = len(list(original.directory.rglob("*.chunk")))
    return not has_batch, (
        f"cluster up COPY exited with 0 with process_count={process_count}; after a withdrawal in "
        f"the copy, the original has has_batch={has_batch} chunk_count={chunk_count}"
    )


run_reproducer(check_promise)
