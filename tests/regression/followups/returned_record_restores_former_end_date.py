"""OPS11, SEC6: a recovery with every record undoes `user update`, and locks the user out.

The record of `user add --end-date` is absent during `recover-catalog --allow-incomplete`. That of
the later `user update --end-date=never` is present. The first record returns, and the catalog is
recovered again. With --control no record is absent.
"""

import time

from common import IS_CONTROL, get_last_line, restart_without_etcd_data, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf

RECORD_PATTERN = "machines/*/chunks/*/records/event.*.record"


def check_promise(directory):
    user_option = f"--config={directory / 'alice/client.toml'}"
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("week", "--threads=2", write_small_vcf(directory / "a.vcf", ["A"]))
        earlier_paths = set(cluster.directory.glob(RECORD_PATTERN))
        end_time = time.time() + 15
        end_option = time.strftime("--end-date=%Y-%m-%dT%H:%M:%SZ", time.gmtime(end_time))
        output_option = f"--output-directory={directory / 'alice'}"
        cluster.run_command("user", "add", "alice", "--role=reader", output_option, end_option)
        record_paths = set(cluster.directory.glob(RECORD_PATTERN)) - earlier_paths
        cluster.run_command("user", "update", "alice", "--end-date=never")

        cluster.stop_cluster()
        for path in [] if IS_CONTROL else record_paths:
            path.rename(directory / path.parts[-5])
        restart_without_etcd_data(cluster)
        cluster.run_command("admin", "recover-catalog", "--allow-incomplete")
        time.sleep(max(0, end_time + 1 - time.time()))
        cluster.run_command("samples", user_option)

        cluster.stop_cluster()
        for path in [] if IS_CONTROL else record_paths:
            (directory / path.parts[-5]).rename(path)
        restart_without_etcd_data(cluster)
        print(cluster.run_command("admin", "recover-catalog").stderr, end="")
        result = cluster.run_command("samples", user_option, check=False)
    return [f"the user is refused: {get_last_line(result.stderr)}"] if result.returncode else []


run_reproducer(check_promise)
