"""OPS6, OPS7, DUR3, COR4: after `wait`, every chunk is intact and `margin` losses are safe.

`admin scrub` finds a zeroed page during a maintenance pause. The node restarts before the resume,
and lists the chunk as intact again. The script then destroys as many machines as `margin` allows.
The control leaves out the restart. With --refused-marker the disk fails writes until then, and the
whole cluster restarts.
"""

import errno
import sys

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

REFUSES_MARKER = "--refused-marker" in sys.argv
QUERY = ("view", "--threads", 2)


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        start_faulty_cluster(directory, 10) as (cluster, faults),
    ):
        input_path = generate_batch(directory / "batch.bcf", 200, 4000)
        # The margin of such a batch is 3, so the losses below keep the catalog's quorum.
        cluster.ingest_batch("batch", input_path, "--position-fields", "GT", wait=True)
        expected = run_query(cluster, *QUERY)
        assert expected.exit_code == 0, expected
        primaries = [chunk for chunk in list_chunk_files(cluster) if not chunk.is_secondary]
        stripe = max(primaries, key=lambda chunk: chunk.path.stat().st_size).stripe
        members = sorted(
            (chunk for chunk in primaries if chunk.stripe == stripe),
            key=lambda chunk: chunk.slot_index,
        )
        damaged = max(members[:-3], key=lambda chunk: chunk.path.stat().st_size)

        cluster.run_command("admin", "pause-maintenance")
        with open(damaged.path, "r+b") as file:
            file.seek(damaged.path.stat().st_size // 2 // 4096 * 4096)
            file.write(bytes(4096))
        if REFUSES_MARKER:
            faults.set_actions(damaged.machine, write=errno.EROFS)
        print("scrub:", cluster.run_command("admin", "scrub").stdout.strip())
        status = summarize_status(cluster)
        print("after the scrub:", status)
        if int(status["corrupt_chunk_count"]) != 1:
            raise TriggerNotReached(f"the scrub did not report the damage: {status}")
        if not IS_CONTROL:
            cluster.kill_machines(
                cluster.get_machine_names() if REFUSES_MARKER else [damaged.machine]
            )
        faults.clear_actions()
        if REFUSES_MARKER:
            # The shim fails only the marker's fsync, so its directory entry was never durable.
            damaged.path.with_suffix(".chunk.damaged").unlink(missing_ok=True)
        if not IS_CONTROL:
            cluster.start_cluster()
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks(timeout=60)
        status = summarize_status(cluster)
        print("after wait:", status)

        victims = [chunk.machine for chunk in members[::-1][: min(3, int(status["margin"]))]]
        cluster.wipe_machines(victims)
        result = run_query(cluster, *QUERY, timeout=90)
    return (result.exit_code, result.digest) != (0, expected.digest), (
        f"wait returned with margin={status['margin']}; after {len(victims)} losses "
        f"exit_code={result.exit_code} {result.stderr[:260]}"
    )


run_main(main)
