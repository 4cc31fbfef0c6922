"""WDR8, OPS15: repeating the original ingest restores no withdrawn sample.

Under 0.1.0 a sample is withdrawn, and later its batch. After the upgrade, the original ingest is
repeated without --allow-reused-names. It is accepted, and scans return the withdrawn sample again.
With --control the present version withdraws both.
"""

from common import get_last_line, run_reproducer
from release_store import load_release_store

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    path = write_small_vcf(directory / "a.vcf", ["WITHDRAWN", "OTHER"])

    def fill_store(cluster):
        cluster.ingest_batch("a", path)
        cluster.run_command("withdraw", "--yes", "WITHDRAWN")
        cluster.run_command("withdraw", "--yes", "--batch=a")
        cluster.wait_for_chunks(60)

    upgraded = Cluster(directory / "store")
    load_release_store(upgraded, exit_stack, fill_store, first_port=9400)
    upgraded.start_cluster()
    result = upgraded.run_command("ingest", "--batch=a", path, check=False)
    sample_names = [line.split()[0] for line in upgraded.run_command("samples").stdout.splitlines()]
    return "WITHDRAWN" in sample_names, (
        f"the repeated ingest exited with {result.returncode} ({get_last_line(result.stderr)}); "
        f"the store has sample_names={sample_names}"
    )


run_reproducer(check_promise)
