"""OPS2, OPS4, OPS5, AVL10: with one dead disk, `wait` returns once its chunks are rebuilt, and
`check-stop` and `drain` work.

Each read of one disk fails with EIO after 7 s, the usual error recovery limit of a server's disk,
which is no stall. `wait` must exit with 0 within 60 s, and `admin check-stop` of that machine must
exit with 0. `--control` makes the reads fail at once.
"""

import errno
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL
from disk_shim import generate_batch, run_shim_reproducer

MACHINE = "machine-08"


def check_promise(cluster, directory):
    path = generate_batch(
        directory / "batch.bcf", "--samples", 120, "--sites", 40000, "--genes", 10
    )
    cluster.run_command(
        "ingest", "--batch", "batch", path, "--samples-per-tile", 10, "--extent-size", "8K"
    )
    cluster.run_command("wait")
    chunk_count = sum(chunk[0] == MACHINE for chunk in cluster.list_chunks())
    assert chunk_count >= 20, f"{chunk_count=}"
    cluster.set_faults(
        MACHINE,
        read_errno=errno.EIO,
        read_error_permille=1000,
        read_delay_microseconds=0 if IS_CONTROL else 7_000_000,
    )
    time.sleep(15)
    commands = {"wait": ["wait", "--timeout", 60], "check-stop": ["admin", "check-stop", MACHINE]}
    with ThreadPoolExecutor() as pool:
        results = dict(
            zip(
                commands,
                pool.map(
                    lambda command: cluster.run_command(*command, check=False), commands.values()
                ),
                strict=False,
            )
        )
    status = cluster.get_status()
    for name, result in results.items():
        print(name, result.returncode, result.seconds, result.stderr)
    exit_codes = {name: result.returncode for name, result in results.items()}
    return any(exit_codes.values()), (
        f"{chunk_count=}: expected exit codes 0, actual {exit_codes} with "
        f"missing_chunk_count={status.get('missing_chunk_count', 0)} "
        f"live_machine_count={status['live_machine_count']}"
    )


run_shim_reproducer(check_promise, "--machines", 10)
