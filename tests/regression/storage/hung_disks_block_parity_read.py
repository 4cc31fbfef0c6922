"""P5, AVL1, AVL5: scans succeed with any fault of up to 3 machines, and fail over in seconds.

The disks of 3 nodes stop completing reads, and the nodes keep answering. One has a tile's
sample-major chunk, one its position-major chunk and another primary of the stripe, and the third
a further primary. The k other primaries suffice for a parity decode.
"""

from common import (
    BLOCK,
    IS_CONTROL,
    TriggerNotReached,
    create_work_directory,
    generate_batch,
    list_chunk_files,
    run_main,
    run_query,
    start_faulty_cluster,
)

TIMEOUT_SECONDS = 60
QUERY = ("view", "--threads", 2)


def choose_victims(chunks) -> list[str]:
    for secondary in sorted(chunks, key=lambda chunk: -chunk.path.stat().st_size):
        machines = {
            chunk.slot_index: chunk.machine
            for chunk in chunks
            if chunk.stripe == secondary.stripe and not chunk.is_secondary
        }
        if secondary.is_secondary and secondary.machine in machines.values():
            victims = [machines[secondary.slot_index], secondary.machine]
            return [
                *victims,
                next(
                    machines[index] for index in sorted(machines) if machines[index] not in victims
                ),
            ]
    raise TriggerNotReached("no position-major chunk shares a machine with a primary of its stripe")


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        start_faulty_cluster(directory, 12, node_options={"cache_size_bytes": 0}) as (
            cluster,
            faults,
        ),
    ):
        cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 400, 5000), wait=True)
        expected = run_query(cluster, *QUERY)
        assert expected.exit_code == 0, expected
        victims = choose_victims(list_chunk_files(cluster))
        if IS_CONTROL:
            cluster.kill_machines(victims)
        else:
            for machine in victims:
                faults.set_actions(machine, read=BLOCK, write=BLOCK)
        result = run_query(cluster, *QUERY, timeout=TIMEOUT_SECONDS)
    fault = "killed" if IS_CONTROL else "with hung disks"
    return (result.exit_code, result.digest) != (0, expected.digest), (
        f"{victims} {fault}: exit_code={result.exit_code} seconds={result.seconds:.1f} "
        f"healthy_seconds={expected.seconds:.1f} {result.stderr[:200]}"
    )


run_main(main)
