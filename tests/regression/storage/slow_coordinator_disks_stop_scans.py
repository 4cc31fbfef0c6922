"""AVL4: slow disks delay a scan, but do not stop it.

Every write of every coordinator takes 6 s, as on saturated shared storage. In the control it takes
4 s, which is below the coordinators' disk timeout.
"""

from common import (
    IS_CONTROL,
    create_work_directory,
    generate_batch,
    run_main,
    run_query,
    start_faulty_cluster,
)

WRITE_DELAY_MILLISECONDS = 4000 if IS_CONTROL else 6000


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        start_faulty_cluster(directory, 7) as (cluster, faults),
    ):
        cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 100, 300), wait=True)
        for machine in cluster.get_machine_names():
            faults.set_actions(machine, write=-WRITE_DELAY_MILLISECONDS, server="coordinator")
        result = run_query(cluster, "view", "--threads=2", timeout=70)
    return result.exit_code != 0, (
        f"view exit_code={result.exit_code} after {result.seconds:.1f} s: {result.stderr[:200]}"
    )


run_main(main)
