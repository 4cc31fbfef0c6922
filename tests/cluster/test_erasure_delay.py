"""Each withdrawal of samples has its own erasure delay."""

import time

from harness import wait_until
from harness.small_vcf import write_small_vcf

DELAY_SECONDS = 8


def test_later_withdrawal_has_the_whole_delay(start_cluster, tmp_path):
    cluster = start_cluster(
        coordinator_options={"maintenance.erasure_delay_seconds": DELAY_SECONDS}
    )
    cluster.ingest_batch("week", write_small_vcf(tmp_path / "week.vcf", ["A", "B", "C"]))
    cluster.run_command("withdraw", "--yes", "A")
    first_time = time.monotonic()
    wait_until(lambda: time.monotonic() > first_time + DELAY_SECONDS / 2)

    second_time = time.monotonic()
    cluster.run_command("withdraw", "--yes", "B")
    expected_rows = cluster.view_records("-H")
    wait_until(lambda: cluster.get_status()["erasure"]["pending_stripe_count"] == 0)
    # A lower bound, which no load can violate.
    assert time.monotonic() - second_time >= DELAY_SECONDS
    assert cluster.view_records("-H") == expected_rows
