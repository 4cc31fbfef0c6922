"""Statistics of scans, for assertions about which chunks a healthy cluster reads."""

from collections.abc import Callable
from typing import Any

from harness.commands import wait_until

ScanStats = dict[str, Any]
NO_FAILOVER_ENVIRONMENT = {"FIDELIS_DISABLE_FAILOVER": "1"}


def wait_for_unhedged_scan(check_scan: Callable[[], ScanStats]) -> ScanStats:
    """Returns the statistics of the first scan without a hedged read.

    A stall of 250 ms makes a scan read other chunks too. `check_scan` checks each scan's answer.
    """

    def collect_stats() -> ScanStats:
        stats = check_scan()
        return stats if stats["hedged_read_count"] == 0 else {}

    return wait_until(collect_stats, description="a scan without a hedged read")
