"""WDR4: an erasure finishes beside 3 machines that are down, except on those, which it names.

The stripes of 10 machines have 7 slots. One machine is retired and 3 others go down; with
--one-down, 3 are retired and 1 goes down. No machine is then free for a missing primary, so its
stripe is not rewritten, and every live machine keeps the withdrawn cells. In the control no machine
is retired.
"""

import sys
import tempfile
import traceback
from pathlib import Path

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    retired_count, down_count = (3, 1) if "--one-down" in sys.argv else (1, 3)
    if "--control" in sys.argv:
        retired_count = 0
    sample_names = [f"S{index}" for index in range(100)]
    with Cluster(directory / "cluster", 10) as cluster:
        path = write_small_vcf(directory / "batch.vcf", sample_names, site_count=200)
        cluster.ingest_batch("batch", path, "--samples-per-tile=10", wait=True)
        machines = cluster.get_machine_names()
        for _ in range(retired_count):
            machine = machines.pop()
            cluster.run_command("admin", "drain", machine)
            cluster.wipe_machines([machine])
        cluster.kill_machines(machines[-down_count:])
        former_paths = list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))

        cluster.run_command("withdraw", "--yes", *sample_names[::10])
        # It suspends the grace period. Without a standby it fails even if the erasure has ended.
        cluster.run_command("wait", "--timeout=40", check=False)
        erasure = cluster.get_status()["erasure"]
        holders = {path.parents[2].name for path in former_paths if path.exists()}
    live_holders = sorted(holders - set(machines[-down_count:]))
    return bool(live_holders), (
        f"{live_holders=} pending_stripe_count={erasure['pending_stripe_count']} "
        f"pending_machines={erasure['pending_machines']}"
    )


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_violated, description = check_promise(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
