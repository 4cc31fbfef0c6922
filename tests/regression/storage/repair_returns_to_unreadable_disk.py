"""OPS6, OPS7, DUR3, COR1: after `wait`, every chunk is intact and `margin` losses are safe.

One disk fails every read with EIO, and still accepts writes. `admin scrub` reports all its chunks.
The repair writes them to the same disk, and `wait` returns. The script then destroys as many
machines as `margin` allows. In the control the disk fails writes too, so the repair avoids it.
"""

import errno

from common import (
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

MACHINE = "machine-09"
QUERY = ("view", "--threads", 2)


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        start_faulty_cluster(directory, 10) as (cluster, faults),
    ):
        input_path = generate_batch(directory / "batch.bcf", 400, 6000)
        # The margin of such a batch is 3, so the losses below keep the catalog's quorum.
        cluster.ingest_batch(
            "batch", input_path, "--position-fields", "GT", "--samples-per-tile", 32, wait=True
        )
        expected = run_query(cluster, *QUERY)
        assert expected.exit_code == 0, expected
        faults.set_actions(MACHINE, read=errno.EIO, write=errno.EIO if IS_CONTROL else 0)
        for _ in range(3):
            print("scrub:", cluster.run_command("admin", "scrub", check=False).stdout.strip())
            wait_result = cluster.run_command("wait", "--timeout", 20, check=False)
            status = summarize_status(cluster)
            print(f"wait exit_code={wait_result.returncode}:", status)
        if faults.get_hit_count() == 0:
            raise TriggerNotReached("no read reached the faulty disk")

        primaries = [chunk for chunk in list_chunk_files(cluster) if not chunk.is_secondary]
        stripe = max(
            primaries, key=lambda chunk: (chunk.machine == MACHINE, chunk.path.stat().st_size)
        ).stripe
        members = sorted(
            (chunk for chunk in primaries if chunk.stripe == stripe and chunk.machine != MACHINE),
            key=lambda chunk: chunk.slot_index,
        )
        victims = [chunk.machine for chunk in members[: min(3, int(status["margin"]))]]
        cluster.wipe_machines(victims)
        result = run_query(cluster, *QUERY, timeout=90)
    return (result.exit_code, result.digest) != (0, expected.digest), (
        f"wait exit_code={wait_result.returncode} margin={status['margin']}; after "
        f"{len(victims)} losses "
        f"exit_code={result.exit_code} {result.stderr[:200]}"
    )


run_main(main)
