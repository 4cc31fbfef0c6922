"""P5, AVL1: scans succeed with any fault of up to 3 machines.

The disk of one coordinator stops completing writes, and its process keeps sending keepalives.
Each scan that picks this coordinator waits for the audit line and never tries another one.
"""

from concurrent.futures import ThreadPoolExecutor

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

SCAN_COUNT = 60
QUERY = ("view", "--threads", 1, "-s", "S0000003")


def main() -> tuple[bool, str]:
    with (
        create_work_directory() as directory,
        start_faulty_cluster(directory, 7) as (cluster, faults),
    ):
        cluster.ingest_batch("batch", generate_batch(directory / "batch.bcf", 50, 1000), wait=True)
        expected = run_query(cluster, *QUERY)
        assert expected.exit_code == 0, expected
        if not IS_CONTROL:
            faults.set_actions("machine-02", read=BLOCK, write=BLOCK, server="coordinator")
        with ThreadPoolExecutor(16) as pool:
            results = list(pool.map(lambda _: run_query(cluster, *QUERY), range(SCAN_COUNT)))
        if not IS_CONTROL and faults.get_hit_count() == 0:
            raise TriggerNotReached("no scan reached the faulty coordinator")
    failures = [
        result for result in results if (result.exit_code, result.digest) != (0, expected.digest)
    ]
    for result in failures:
        print(result)
    return bool(
        failures
    ), f"{len(failures)} of {SCAN_COUNT} scans failed, with 6 or more healthy machines of 7"


run_main(main)
