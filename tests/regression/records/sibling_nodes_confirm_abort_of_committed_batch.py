"""P1, DUR6: maintenance deletes an acknowledged batch, because siblings answer for its record
holders.

docs/maintenance.md: an aborted attempt is deleted only if "all but 3 machines hold no event of it",
so "a wrong catalog cannot destroy data".

1. On 7 machines with 4 nodes each, etcd's directories are copied while an ingest runs.
2. The ingest is acknowledged. The power fails at once, and etcd is restored from the copy.
3. On each machine, the node with the commit record starts late; its 3 siblings run.
4. The old catalog is admitted, expires the attempt, and deletes its chunks on the running nodes.
5. Every node returns with an intact disk, and no recovery can restore the batch.
--control starts one of the 7 holders with the others.
`ingest_timeout_seconds` is 10 instead of 60, which only shortens the run.
"""

import signal
import subprocess
import time

from common import (
    IS_CONTROL,
    copy_etcd_data,
    get_error,
    get_option,
    ingest_small_batch,
    list_holders,
    restore_etcd_data,
    run_reproducer,
    run_servers_except,
    try_command,
)

from harness import wait_until
from harness.etcd_gateway import call_etcd
from harness.small_vcf import write_small_vcf

INGEST_TIMEOUT_SECONDS = get_option("ingest-timeout", 10)


def count_attempts(cluster):
    # Reads the keys from "batches/" to "batches0".
    request = {"key": "YmF0Y2hlcy8=", "range_end": "YmF0Y2hlczA=", "count_only": True}
    return int(call_etcd(cluster, "machine-00", "kv/range", request).get("count", 0))


def copy_etcd_during_ingest(cluster, directory):
    path = write_small_vcf(
        directory / "second.vcf", [f"second_{i}" for i in range(100)], site_count=9000
    )
    content = path.read_bytes()
    arguments = ["ingest", "--batch=second", "--samples-per-tile=8", "--commit-at-eof", "-"]
    ingest = cluster.start_command(*arguments, stdin=subprocess.PIPE)
    try:
        ingest.stdin.write(content[:-1000])
        ingest.stdin.flush()
        wait_until(lambda: count_attempts(cluster) == 2, 20, "the second attempt")
        copy_etcd_data(cluster, directory / "backup")
        ingest.communicate(content[-1000:], timeout=60)
    finally:
        ingest.kill()
    assert ingest.returncode == 0


def check_promise(cluster, directory):
    ingest_small_batch(cluster, directory, "first")
    cluster.wait_for_chunks()
    time.sleep(3)
    first_paths = set(cluster.directory.rglob("*.chunk"))
    copy_etcd_during_ingest(cluster, directory)
    cluster.signal_machines(cluster.get_machine_names(), signal.SIGSTOP)
    restore_etcd_data(cluster, directory / "backup")
    second_paths = set(cluster.directory.rglob("*.chunk")) - first_paths
    late_nodes = sorted(list_holders(cluster, "records/event.0000000002.*.record"))
    assert len(late_nodes) == 7, late_nodes
    with run_servers_except(cluster, late_nodes[1:] if IS_CONTROL else late_nodes):
        time.sleep(INGEST_TIMEOUT_SECONDS + 20)
        try_command(cluster, "batches")
    deleted_count = sum(not path.exists() for path in second_paths)

    cluster.start_cluster()
    time.sleep(3)
    if try_command(cluster, "admin", "recover-catalog", "--timeout", 60).returncode != 0:
        try_command(cluster, "admin", "recover-catalog", "--allow-incomplete", "--timeout", 60)
    scan = try_command(cluster, "view", "-H", "-s", "second_0")
    row_count = len(scan.stdout.splitlines())
    return scan.returncode != 0 or row_count != 9000, (
        f"deleted_chunk_count={deleted_count} of {len(second_paths)}, row_count={row_count} "
        + get_error(scan)
    )


run_reproducer(
    check_promise,
    nodes_per_machine=4,
    coordinator_options={"ingest_timeout_seconds": INGEST_TIMEOUT_SECONDS},
)
