"""P5, OPS5: scans succeed with 3 machines down, and a drained host can be switched off.

One of 11 machines is drained, the cluster stops (an upgrade, or a power cut), and the drained
machine stays switched off. The machine list on the nodes still names it, so it counts as one of the
3 machines that may be absent. With 3 others down at the start, the catalog never serves.
With --four, 4 machines are drained and every remaining machine runs.
With --control the drained machines are switched off 10 s before the cluster stops.
"""

import sys
import time

from common import IS_CONTROL, get_last_line, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "store", machine_count=11))
    cluster.ingest_batch("a", write_small_vcf(directory / "a.vcf", ["A", "B"]), wait=True)
    machines = cluster.get_machine_names()
    drained_machines = machines[7:] if "--four" in sys.argv else machines[10:]
    for machine in drained_machines:
        cluster.run_command("admin", "drain", machine)
    if IS_CONTROL:
        cluster.kill_machines(drained_machines)
    time.sleep(10)
    cluster.stop_cluster()
    cluster.start_cluster("--only=" + ",".join(machines[:7]), "--no-wait")
    time.sleep(10)
    result = cluster.run_command("view", check=False)
    return result.returncode != 0, (
        f"with drained_machines={drained_machines}, view exits with {result.returncode} "
        f"{get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
