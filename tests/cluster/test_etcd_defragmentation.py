"""etcd's database files lose the manifest of a withdrawn batch."""

import base64
import random
import re
import shutil

import pytest

from harness import Cluster, run_program, wait_until
from harness.etcd_gateway import call_etcd
from harness.literal_batches import write_literal_batch
from harness.servers import find_log_lines

# The value is compressed. The commit's event keeps this key's prefix. etcd 3.5.16 also keeps the
# tombstones of the compaction's revision. Those have only a key, while the key of a value is
# followed by the tag of KeyValue.create_revision.
MANIFEST_PAGE_KEY = re.compile(rb"manifests/\w+/\w+/000000\x10")


def test_manifest_of_withdrawn_batch_leaves_every_database(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_options={"etcd.history_seconds": 5})

    def count_databases_with_manifest():
        paths = cluster.directory.glob("machines/*/etcd/member/snap/db")
        return sum(bool(MANIFEST_PAGE_KEY.search(path.read_bytes())) for path in paths)

    path = write_literal_batch(tmp_path / "a.vcf", ["alice"], ["5 A C . . GT 0/1"])
    cluster.ingest_batch("mistaken", path)
    wait_until(lambda: count_databases_with_manifest() == 7)
    cluster.run_command("withdraw", "--yes", "--batch", "mistaken")
    wait_until(lambda: count_databases_with_manifest() == 0)
    cluster.ingest_batch("corrected", path)
    assert cluster.view_records()[-1].endswith("GT\t0/1")


def reserve_database_pages(cluster):
    """Gives each database 8 MiB of free pages, which a defragmentation cannot use.

    A write or a compaction beside a large value copies its page of 1.5 MiB, and a member exits if
    its file cannot grow for that.
    """
    machines = cluster.get_machine_names()
    key = base64.b64encode(b"padding").decode()
    request = {"key": key, "value": base64.b64encode(bytes(1 << 20)).decode()}
    for _ in range(12):
        wait_until(lambda: call_etcd(cluster, machines[0], "kv/put", request))
    reply = wait_until(lambda: call_etcd(cluster, machines[0], "kv/deleterange", {"key": key}))

    def has_free_pages(machine):
        # A member releases pages only with a later write.
        call_etcd(cluster, machine, "kv/put", {"key": key})
        status = call_etcd(cluster, machine, "maintenance/status")
        return (
            status
            and int(status["header"]["revision"]) >= int(reply["header"]["revision"])
            and int(status["dbSize"]) - int(status["dbSizeInUse"]) >= 8 << 20
        )

    # The periodic compaction frees them.
    wait_until(lambda: all(map(has_free_pages, machines)), 120)


@pytest.mark.mount_namespace
def test_defragmentation_waits_for_free_space(directory, exit_stack):
    """Regression test for H114. A defragmentation without space for a second copy of the database
    crashes the etcd member."""
    cluster = Cluster(directory / "cluster", coordinator_options={"etcd.history_seconds": 5})
    cluster.start_cluster()
    cluster.stop_cluster()
    etcd_directories = sorted(cluster.directory.glob("machines/*/etcd"))
    for path in etcd_directories:
        shutil.move(path / "member", directory / "member")
        run_program("mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", path)
        exit_stack.callback(run_program, "umount", "--lazy", path)
        shutil.move(directory / "member", path)
    exit_stack.enter_context(cluster)

    def count_log_lines(text):
        return len(find_log_lines(cluster, text))

    generator = random.Random(1)
    for index, sample_count in enumerate([1, 1, 40_000, 40_000]):
        names = [f"{generator.getrandbits(512):x}" for _ in range(sample_count)]
        records = ["5 A C . . GT" + " 0/1" * sample_count]
        cluster.ingest_batch(f"b{index}", write_literal_batch(directory / "a.vcf", names, records))
    cluster.wait_for_chunks()
    expected = cluster.view_records("--batch=b1")
    reserve_database_pages(cluster)
    exit_count = count_log_lines("the etcd member has exited")
    for path in etcd_directories:
        run_program("fallocate", "-l", shutil.disk_usage(path).free - (3 << 20), path / "filler")
    cluster.run_command("withdraw", "--yes", "--batch=b0")

    def have_all_voters_logged(text):
        paths = cluster.directory.glob("logs/*.coordinator.log")
        return all(text in path.read_text(errors="replace") for path in paths)

    wait_until(lambda: have_all_voters_logged("cannot defragment"), 120)
    cluster.run_command("freeze", "create", "later")
    assert cluster.view_records("--batch=b1") == expected
    assert count_log_lines("the etcd member has exited") == exit_count
    assert count_log_lines("too little free space") >= len(etcd_directories)
    for path in etcd_directories:
        (path / "filler").unlink()
    wait_until(lambda: have_all_voters_logged("defragmented the etcd member"), 120)
