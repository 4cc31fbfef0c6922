"""Every voter has the same wrong catalog, so only the deletion rule protects the chunks."""

import base64

import pytest

from harness import wait_until
from harness.etcd_gateway import call_etcd, find_etcd_leader
from harness.rpc import encode_message
from harness.server_logs import has_log_text
from harness.small_vcf import write_small_vcf

CHECKSUM_TRAILER_BYTES = 12


def change_catalog_value(cluster, key, fields):
    """Appends encoded protobuf `fields` to the value, which overrides or extends its own."""
    leader = find_etcd_leader(cluster)
    request = {"key": base64.b64encode(key.encode()).decode()}
    entry = wait_until(lambda: call_etcd(cluster, leader, "kv/range", request))["kvs"][0]
    value = base64.b64decode(entry["value"])[:-CHECKSUM_TRAILER_BYTES] + fields
    request["value"] = base64.b64encode(value).decode()
    wait_until(lambda: call_etcd(cluster, leader, "kv/put", request))


@pytest.mark.parametrize(
    ("batch_fields", "refusal"),
    [
        ("state: BATCH_STATE_ABORTED", "as aborted, but its commit record is on"),
        ("state: BATCH_STATE_WITHDRAWN", "batch_name=only is on machine_count=0"),
        ("withdrawn_sample_indexes: 0", "cannot erase: the withdrawal in batch_name=only"),
        (None, "a stripe may need the unmarked chunk"),
    ],
    ids=["abort", "batch_withdrawal", "sample_withdrawal", "tombstones"],
)
def test_wrong_catalog_deletes_no_chunk(start_cluster, tmp_path, batch_fields, refusal):
    cluster = start_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 0})
    cluster.ingest_batch("only", write_small_vcf(tmp_path / "only.vcf", ["A", "B"]), wait=True)
    chunk_paths = list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))
    attempt_id = chunk_paths[0].name[:16]
    if batch_fields:
        fields = encode_message("catalog", "BatchRecord", batch_fields)
        change_catalog_value(cluster, f"batches/{attempt_id}", fields)
    else:
        tombstones = " ".join(
            f"tombstones {{ chunk_id {{ attempt_id: 0x{attempt_id} slot_index: {slot_index} }}"
            f" node_id: {node_id} generation: 1 }}"
            for slot_index in range(4)
            for node_id in range(1, 8)
        )
        fields = encode_message("stripe", "Stripe", tombstones)
        change_catalog_value(cluster, f"stripes/{attempt_id}/00000000", fields)

    def list_deleted_paths():
        return [path for path in chunk_paths if not path.exists()]

    wait_until(lambda: list_deleted_paths() or has_log_text(cluster, refusal))
    assert list_deleted_paths() == []
