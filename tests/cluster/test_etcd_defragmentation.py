"""etcd's database files lose the manifest of a withdrawn batch."""

import re

from harness import wait_until
from harness.literal_batches import write_literal_batch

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
