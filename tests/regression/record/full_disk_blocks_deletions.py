"""OPS6, WDR4: `wait` never returns while one disk has no space for its tombstone log.

Every write of one machine fails with ENOSPC, also after it has deleted files. Then a sample is
withdrawn, or with --batch the whole batch. With --control the disk stays writable.
"""

import sys

from common import (
    IS_CONTROL,
    get_chunk_machine,
    list_chunk_files,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)


def check_promise(directory, exit_stack):
    faults = exit_stack.enter_context(start_faulty_cluster(directory, 9))
    cluster = faults.cluster
    cluster.ingest_batch("a", write_batch(directory, "a"), wait=True)
    old_chunks = list_chunk_files(cluster)
    machine = get_chunk_machine(list_chunk_files(cluster, "*-0-1-primary-*")[0])
    faults.shims[machine].control.full_disk.value = int(not IS_CONTROL)
    cluster.run_command("withdraw", "--yes", "--batch=a" if "--batch" in sys.argv else "a_0")
    result = try_command(cluster, "wait", "--timeout=90")
    assert any(get_chunk_machine(path) == machine and not path.exists() for path in old_chunks)
    return result.returncode != 0, f"wait has exit_code={result.returncode}"


run_reproducer(check_promise)
