"""COR4, OPS6, DUR3: a scrub finds unread damage, and `wait` then covers its repair.

One primary has a zeroed page. Its disk stalls for 15 s while `admin scrub` runs. After `wait` the
script destroys 3 other machines of that stripe. The control stalls the disk for 5 s.
"""

import subprocess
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

from harness import wait_until

QUERY = ("view", "--threads", 2)
STALL_SECONDS = 5 if IS_CONTROL else 15
PAGE_BYTES = 4096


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
        damaged = max(
            (chunk for chunk in primaries if chunk.slot_index == 1),
            key=lambda chunk: chunk.path.stat().st_size,
        )
        with open(damaged.path, "r+b") as file:
            file.seek(damaged.path.stat().st_size // 2 // PAGE_BYTES * PAGE_BYTES)
            file.write(bytes(PAGE_BYTES))

        faults.set_actions(damaged.machine, read=BLOCK, write=BLOCK)
        scrub = cluster.start_command("admin", "scrub", stdout=subprocess.PIPE, text=True)
        time.sleep(STALL_SECONDS)
        faults.clear_actions()
        print(scrub.communicate(timeout=120)[0].strip())
        wait_until(lambda: cluster.get_status()["live_machine_count"] == 10)
        cluster.wait_for_chunks(timeout=60)
        status = summarize_status(cluster)
        print(status, cluster.get_status()["scrub"])

        victims = [
            chunk.machine
            for chunk in sorted(primaries, key=lambda chunk: -chunk.slot_index)
            if chunk.stripe == damaged.stripe
        ][:3]
        cluster.wipe_machines(victims)
        result = run_query(cluster, *QUERY)
    is_lost = (result.exit_code, result.digest) != (0, expected.digest)
    return scrub.returncode == 0 and is_lost, (
        f"scrub exit_code={scrub.returncode}, wait exit_code=0 margin={status['margin']}; "
        f"after 3 losses view exit_code={result.exit_code} {result.stderr[:200]}"
    )


run_main(main)
