"""OPS11, ING15: parts that 727122b has aborted stop no later catalog recovery.

After the upgrade, the disks of all 7 nodes are replaced, at most 3 between two `wait`s, and then
etcd is lost. The control aborts with the present programs.
"""

import shutil
import signal

from earlier_store import run_stored_reproducer

from harness.deployment import end_servers
from harness.small_vcf import write_small_vcf


def fill_store(store):
    cluster = store.cluster
    path = cluster.directory.parent / "batch.vcf"
    cluster.ingest_batch("kept", write_small_vcf(path, ["A", "B"]))
    cluster.ingest_batch("aborted", "--part=1/2", write_small_vcf(path, ["C", "D"]), wait=True)
    cluster.ingest_batch("aborted", "--abort")


def find_violations(store):
    cluster = store.cluster
    machines = cluster.get_machine_names()
    cluster.wait_for_chunks()
    expected_records = cluster.view_records()
    for first_index in range(0, len(machines), 3):
        names = machines[first_index : first_index + 3]
        end_servers(cluster, names, "node-*", signal.SIGTERM)
        for name in names:
            shutil.rmtree(cluster.get_machine_directory(name) / "chunks")
        cluster.start_cluster()
        cluster.wait_for_chunks()

    cluster.stop_cluster()
    for name in machines:
        shutil.rmtree(cluster.get_machine_directory(name) / "etcd")
    cluster.start_cluster("--no-wait")
    result = cluster.run_command("admin", "recover-catalog", "--timeout=60", check=False)
    if result.returncode != 0:
        assert 'batch "aborted"' in result.stderr, result.stderr
        return [result.stderr.strip()]
    assert cluster.view_records() == expected_records
    assert not cluster.get_status()["uncommitted_batches"]
    return []


run_stored_reproducer("format-2", fill_store, find_violations)
