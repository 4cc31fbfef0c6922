"""P2, WDR3: a query whose batches are all withdrawn fails, and does not exit early with 0."""

import subprocess

from common import IS_CONTROL, run_reproducer, write_vcf

SITE_COUNT = 600_000


def check_promise(cluster, directory):
    for batch in "ab":
        records = (f"chr1 {position} . A G . . . GT 0/1" for position in range(1, SITE_COUNT + 1))
        path = write_vcf(directory / f"{batch}.vcf", [f"{batch}1"], records)
        cluster.ingest_batch(batch, path, wait=True)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with cluster.start_command(
        "view", "-H", "--memory-limit=128KiB", "--threads=2", **pipes
    ) as process:
        process.stdout.readline()
        for batch in "" if IS_CONTROL else "ab":
            cluster.run_command("withdraw", "--yes", "--batch", batch)
        cluster.wait_for_chunks()
        row_count = 1 + sum(1 for _ in process.stdout)
    is_violated = process.returncode == 0 and row_count != SITE_COUNT
    return is_violated, f"exit_code={process.returncode} with {row_count} of {SITE_COUNT} rows"


run_reproducer(check_promise)
