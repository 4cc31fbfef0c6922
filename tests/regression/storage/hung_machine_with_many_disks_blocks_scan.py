"""P5, AVL1, AVL5: scans succeed with any fault of up to 3 machines, and fail over in seconds.

All 8 disks of one machine stop completing reads, as after a fault of their controller, and its
nodes keep answering. Each of its chunks has a counterpart on a healthy machine. The control kills
the machine instead. With `--four-disks`, only 4 disks hang, which the scan tolerates.
"""

import sys

from common import (
    BLOCK,
    IS_CONTROL,
    TriggerNotReached,
    create_work_directory,
    generate_batch,
    run_main,
    run_query,
    start_faulty_cluster,
)

MACHINE = "machine-08"
NODES_PER_MACHINE = 8
TIMEOUT_SECONDS = 60
QUERY = ("view", "--threads", 3, "-Ou")
NODE_OPTIONS = {"cache_size_bytes": 0, "io_thread_count": 1}


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        start_faulty_cluster(directory, 9, NODES_PER_MACHINE, node_options=NODE_OPTIONS) as (
            cluster,
            faults,
        ),
    ):
        cluster.ingest_batch(
            "batch",
            generate_batch(directory / "batch.bcf", 1500, 20000),
            "--threads",
            3,
            "--samples-per-tile",
            64,
            "--extent-size",
            "8K",
            wait=True,
        )
        expected = run_query(cluster, *QUERY)
        assert expected.exit_code == 0, expected
        if IS_CONTROL:
            cluster.kill_machines([MACHINE])
        else:
            for index in range(4 if "--four-disks" in sys.argv else NODES_PER_MACHINE):
                faults.set_actions(MACHINE, read=BLOCK, server=f"node-{index}")
        result = run_query(cluster, *QUERY, timeout=TIMEOUT_SECONDS)
        if not IS_CONTROL and faults.get_hit_count() == 0:
            raise TriggerNotReached("no read reached the hung disks")
    return (result.exit_code, result.digest) != (0, expected.digest), (
        f"1 faulty machine of 9: exit_code={result.exit_code} seconds={result.seconds:.1f} "
        f"healthy_seconds={expected.seconds:.1f} {result.stderr[:200]}"
    )


run_main(main)
