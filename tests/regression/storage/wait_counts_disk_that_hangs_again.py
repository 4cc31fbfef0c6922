"""OPS6, OPS7, DUR3: `wait` counts no disk that had hung before it started.

A failing disk stalls for 20 s, works for 2 s, and then hangs for good. `wait` starts 3 s later.
The script then destroys as many machines as `margin` allows. The control has no first stall.
"""

import time

from common import (
    BLOCK,
    IS_CONTROL,
    create_work_directory,
    generate_batch,
    list_chunk_files,
    run_main,
    run_query,
    start_faulty_cluster,
    summarize_status,
)

QUERY = ("view", "--threads", 2)
FIRST_STALL_SECONDS = 20


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        start_faulty_cluster(directory, 10, node_options={"cache_size_bytes": 0}) as (
            cluster,
            faults,
        ),
    ):
        path = generate_batch(directory / "batch.bcf", 400, 2000)
        cluster.ingest_batch(
            "batch", path, "--position-fields=GT", "--samples-per-tile=32", wait=True
        )
        expected = run_query(cluster, *QUERY)
        primaries = [chunk for chunk in list_chunk_files(cluster) if not chunk.is_secondary]
        stripe = max(primaries, key=lambda chunk: chunk.path.stat().st_size).stripe
        machines = [
            chunk.machine
            for chunk in sorted(primaries, key=lambda chunk: chunk.slot_index)
            if chunk.stripe == stripe
        ]
        machine = machines[1]
        if not IS_CONTROL:
            faults.set_actions(machine, read=BLOCK, write=BLOCK)
            time.sleep(FIRST_STALL_SECONDS)
            faults.clear_actions()
            time.sleep(2)
        faults.set_actions(machine, read=BLOCK, write=BLOCK)
        time.sleep(3)
        wait = run_query(cluster, "wait", "--timeout=40")
        margin = summarize_status(cluster)["margin"]
        cluster.wipe_machines(machines[::-1][: min(3, margin)])
        result = run_query(cluster, *QUERY, timeout=20)
    is_lost = (result.exit_code, result.digest) != (0, expected.digest)
    return wait.exit_code == 0 and is_lost, (
        f"wait exit_code={wait.exit_code} after {wait.seconds:.1f} s, margin={margin}; after that "
        f"many losses view exit_code={result.exit_code} {result.stderr[:100]}"
    )


run_main(main)
