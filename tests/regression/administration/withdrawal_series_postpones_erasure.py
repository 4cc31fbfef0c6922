"""WDR4, docs/maintenance.md: "Erasure starts 10 seconds later".

With the default settings, a batch is withdrawn, and then one sample of another batch every 4 s.
The first batch's chunks must be deleted within 40 s. With --control, no sample is withdrawn.
"""

import time

from common import IS_CONTROL, require_condition, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf

INTERVAL_SECONDS = 4
SAMPLE_NAMES = [f"B{index}" for index in range(11)]


def check_promise(directory):
    with Cluster(directory / "cluster") as cluster:
        path = write_small_vcf(directory / "first.vcf", ["A0", "A1"])
        cluster.ingest_batch("first", "--threads=2", path, wait=True)
        chunk_paths = list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))
        require_condition(chunk_paths, "the first batch has no chunk file")
        path = write_small_vcf(directory / "second.vcf", SAMPLE_NAMES)
        cluster.ingest_batch("second", "--threads=2", path, wait=True)
        # `wait` suspends the erasure delay for up to 4 s.
        time.sleep(5)
        cluster.run_command("withdraw", "--yes", "--batch", "first")
        start_time = time.monotonic()
        for sample_name in SAMPLE_NAMES[1:]:
            if not IS_CONTROL:
                cluster.run_command("withdraw", "--yes", sample_name)
            time.sleep(INTERVAL_SECONDS)
            remaining_count = sum(chunk_path.exists() for chunk_path in chunk_paths)
            if remaining_count == 0:
                return []
        return [
            f"{remaining_count} of {len(chunk_paths)} chunk files of the withdrawn batch remain"
            f" after {time.monotonic() - start_time:.0f} s"
        ]


run_reproducer(check_promise)
