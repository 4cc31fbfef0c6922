"""P1, OPS11: a recovery restores an acknowledged batch all of whose chunks are intact.

After a first recovery, the writer of a part is killed at its first chunk. The next recovery runs
without the 1 or 2 machines that have its chunks, and issues its stripe indexes again. The batch is
committed, and those machines return for a third recovery. In the control they miss no recovery.
"""

from common import (
    IS_CONTROL,
    delete_etcd_data,
    get_chunk_machine,
    get_last_line,
    kill_all_machines,
    list_chunk_files,
    run_reproducer,
    start_faulty_cluster,
    try_command,
    write_batch,
)

from harness.literal_batches import write_literal_batch

# With this many parts, a writer sends one chunk of a stripe at a time.
PART_COUNT = 6


def check_promise(directory, exit_stack):
    def ingest_part(number, check=True):
        records = [f"{number}00 A G . . GT {number // PART_COUNT}/1"]
        path = write_literal_batch(directory / "part.vcf", ["A"], records)
        part_option = f"--part={number}/{PART_COUNT}"
        cluster.run_command("ingest", "--batch=week", part_option, path, check=check)

    def restart_without_etcd_data(machines):
        delete_etcd_data(cluster)
        faults.start_machines(machines)

    faults = exit_stack.enter_context(start_faulty_cluster(directory, 10))
    cluster = faults.cluster
    ingest_part(1)
    restart_without_etcd_data(faults.machines)
    cluster.run_command("admin", "recover-catalog")
    # A withdrawal returns once the nodes have the access list, and so the new grant keys.
    cluster.ingest_batch("other", write_batch(directory, "other"))
    cluster.run_command("withdraw", "--yes", "--batch=other")
    cluster.wait_for_chunks()

    former_paths = set(list_chunk_files(cluster))
    hit_path = faults.arm_failpoint("ingest.chunk_written")
    ingest_part(PART_COUNT, check=False)
    assert hit_path.exists()
    kill_all_machines(cluster)
    holders = {get_chunk_machine(path) for path in set(list_chunk_files(cluster)) - former_paths}
    assert 1 <= len(holders) <= 3, f"{holders=}"
    restart_without_etcd_data(faults.get_other_machines([] if IS_CONTROL else list(holders)))
    cluster.run_command("admin", "recover-catalog")

    for number in range(2, PART_COUNT + 1):
        ingest_part(number)
    cluster.ingest_batch("week", "--commit", wait=True)
    expected = cluster.view_records()
    restart_without_etcd_data(faults.machines)
    result = try_command(cluster, "admin", "recover-catalog")
    if result.returncode == 0:
        return cluster.view_records() != expected, "the recovery has succeeded"
    try_command(cluster, "admin", "recover-catalog", "--allow-incomplete")
    sample_names = cluster.run_command("samples").stdout.split()
    return True, f"{holders=} {sample_names=}: {get_last_line(result.stderr)}"


run_reproducer(check_promise)
