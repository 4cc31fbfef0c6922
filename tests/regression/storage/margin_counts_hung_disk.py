"""OPS6, OPS7, DUR3: after `wait`, every chunk is intact and `margin` losses are safe.

One node's disk completes no request for over two minutes while its process answers, and scans keep
requesting its chunks. The script then runs `wait`, and destroys as many machines as `margin`
allows. The control kills that machine instead.
"""

import time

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
    summarize_status,
)

QUERY = ("view", "--threads", 2)
HANG_SECONDS = 5 if IS_CONTROL else 125


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        start_faulty_cluster(directory, 10, node_options={"cache_size_bytes": 0}) as (
            cluster,
            faults,
        ),
    ):
        # The margin of such a batch is 3, so the losses below keep the catalog's quorum.
        cluster.ingest_batch(
            "batch",
            generate_batch(directory / "batch.bcf", 400, 2000),
            "--position-fields",
            "GT",
            "--samples-per-tile",
            32,
            wait=True,
        )
        expected = run_query(cluster, *QUERY)
        assert expected.exit_code == 0, expected
        machine = "machine-09"
        if IS_CONTROL:
            cluster.kill_machines([machine])
        else:
            faults.set_actions(machine, read=BLOCK, write=BLOCK)
        end_time = time.monotonic() + HANG_SECONDS
        while time.monotonic() < end_time:
            run_query(cluster, *QUERY)
            time.sleep(5)
        if not IS_CONTROL and faults.get_hit_count() == 0:
            raise TriggerNotReached("no read reached the hung disk")
        wait_result = cluster.run_command("wait", "--timeout", 20, check=False)
        status = summarize_status(cluster)
        print(f"wait exit_code={wait_result.returncode}:", status)

        primaries = [chunk for chunk in list_chunk_files(cluster) if not chunk.is_secondary]
        stripe = max(
            primaries, key=lambda chunk: (chunk.machine == machine, chunk.path.stat().st_size)
        ).stripe
        members = sorted(
            (chunk for chunk in primaries if chunk.stripe == stripe and chunk.machine != machine),
            key=lambda chunk: chunk.slot_index,
        )
        victims = [chunk.machine for chunk in members[: min(3, status["margin"])]]
        cluster.wipe_machines(victims)
        result = run_query(cluster, *QUERY, timeout=30)
    return (result.exit_code, result.digest) != (0, expected.digest), (
        f"wait exit_code={wait_result.returncode} margin={status['margin']}; after "
        f"{len(victims)} losses "
        f"exit_code={result.exit_code} {result.stderr[:200]}"
    )


run_main(main)
