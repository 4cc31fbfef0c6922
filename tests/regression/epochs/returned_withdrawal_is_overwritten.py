"""DUR8, WDR1: a recovery with every record ignores a withdrawal that an earlier one had lacked.

The record of a withdrawal is absent during `recover-catalog --allow-incomplete`, and the next event
is present. Another sample of the batch is withdrawn. The record returns, the catalog stops, and the
second recovery exits with 0 and no warning. With --nodes the record's nodes are down; otherwise its
files are moved away. With --control no other sample is withdrawn.
"""

import signal
import sys

from common import IS_CONTROL, require_condition, restart_without_etcd_data, run_reproducer

from harness import Cluster, wait_until
from harness.deployment import end_servers
from harness.small_vcf import write_small_vcf

STOPS_NODES = "--nodes" in sys.argv


def check_promise(directory):
    path = write_small_vcf(directory / "week.vcf", ["kept", "first", "second"])
    with Cluster(directory / "cluster", nodes_per_machine=4 if STOPS_NODES else 1) as cluster:
        cluster.ingest_batch("week", "--threads=2", path, wait=True)
        cluster.run_command("admin", "pause-maintenance")
        pattern = "machines/*/chunks/*/records/event.*.record"
        earlier_paths = set(cluster.directory.glob(pattern))
        cluster.run_command("withdraw", "--yes", "first")
        record_paths = set(cluster.directory.glob(pattern)) - earlier_paths
        cluster.run_command("freeze", "create", "paper")

        cluster.stop_cluster()
        for record_path in [] if STOPS_NODES else record_paths:
            record_path.rename(directory / record_path.parts[-5])
        restart_without_etcd_data(cluster)
        for record_path in record_paths if STOPS_NODES else []:
            end_servers(cluster, [record_path.parts[-5]], record_path.parts[-3], signal.SIGKILL)
        result = cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
        require_condition("sequence=2" in result.stderr, result.stderr)
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "second")

        cluster.stop_cluster()
        for record_path in [] if STOPS_NODES else record_paths:
            (directory / record_path.parts[-5]).rename(record_path)
        cluster.start_cluster("--no-wait")
        wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)
        result = cluster.run_command("admin", "recover-catalog")
        print(f"second recovery: {result.stdout}{result.stderr}")
        view = cluster.run_command("view", "-H", "-s", "first", "-r", "chr1:100", check=False)
    return [] if view.returncode else [f"the withdrawn sample returns: {view.stdout.split()}"]


run_reproducer(check_promise)
