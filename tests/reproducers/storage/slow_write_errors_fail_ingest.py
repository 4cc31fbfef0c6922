"""P5, AVL2: ingests continue while at most 3 machines are faulty and enough healthy ones remain for
a stripe.

Of 9 machines with 8 disks each, one was added last. Each write to its disks fails with EIO after 7
s, as behind a failing controller, which is no stall. An ingest must succeed. `--control` makes the
same writes fail at once.
"""

import errno

from common import IS_CONTROL
from disk_shim import generate_batch, run_shim_reproducer

MACHINE = "machine-08"
NODE_COUNT = 8


def check_promise(cluster, directory):
    paths = [
        generate_batch(
            directory / f"{index}.bcf",
            "--samples",
            400,
            "--sites",
            site_count,
            "--batch-index",
            index,
        )
        for index, site_count in enumerate([30000, 2000, 2000, 2000])
    ]
    cluster.run_command(
        "ingest", "--batch", "first", paths[0], "--samples-per-tile", 10, "--extent-size", "8K"
    )
    cluster.run_command("wait")
    # Rebalancing would fill the new machine in time. A large cluster's takes days.
    cluster.run_command("admin", "pause-maintenance")
    cluster.start_machines("--machines", 9, "--nodes-per-machine", NODE_COUNT)
    cluster.set_faults(
        MACHINE,
        write_errno=errno.EIO,
        write_error_permille=1000,
        write_delay_microseconds=0 if IS_CONTROL else 7_000_000,
    )
    # Each placement has a random part, so up to 3 batches are ingested.
    for index in range(1, 4):
        result = cluster.run_command(
            "ingest", "--batch", f"later{index}", paths[index], check=False, timeout=150
        )
        print(result.stderr[-1500:])
        if result.returncode != 0:
            break
    assert cluster.controls[MACHINE].hit_count > 0, "no write has failed"
    return (
        result.returncode != 0,
        f"expected ingest exit_code=0, actual {result.returncode} after {result.seconds} s: "
        f"{result.stderr.splitlines()[-1][:90]}",
    )


run_shim_reproducer(check_promise, "--machines", 8, "--nodes-per-machine", NODE_COUNT)
