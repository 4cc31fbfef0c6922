"""OPS5, OPS6, OPS9: `wait` and the drain of a machine return although its disk has failed.

One disk of 11 fails every read and write with EIO, while its node keeps running. Its chunks are
rebuilt elsewhere. The control kills that machine instead. With --read-only just the writes fail.
"""

import errno
import sys
import time

from common import (
    IS_CONTROL,
    create_work_directory,
    generate_batch,
    run_main,
    run_query,
    start_faulty_cluster,
    summarize_status,
)


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        start_faulty_cluster(directory, 11) as (cluster, faults),
    ):
        path = generate_batch(directory / "batch.bcf", 100, 300)
        cluster.ingest_batch("batch", path, "--samples-per-tile=4", wait=True)
        machine = "machine-08"
        if IS_CONTROL:
            cluster.kill_machines([machine])
        elif "--read-only" in sys.argv:
            faults.set_actions(machine, write=errno.EROFS)
        else:
            faults.set_actions(machine, read=errno.EIO, write=errno.EIO)
        revision, start_time = int(cluster.get_status()["revision"]), time.monotonic()
        wait = cluster.run_command("wait", "--timeout=30", check=False)
        drain = run_query(cluster, "admin", "drain", machine, timeout=30)
        write_count = int(cluster.get_status()["revision"]) - revision
        print(f"{write_count} catalog writes in {time.monotonic() - start_time:.0f} s")
        print(summarize_status(cluster), wait.stderr.strip())
    return wait.returncode != 0 or drain.exit_code is None, (
        f"wait exit_code={wait.returncode}, drain exit_code={drain.exit_code}"
    )


run_main(main)
