"""An INFO key without a value differs from an absent one in arrays."""

import fidelis
from harness.literal_batches import COMMON_KEYS, write_literal_batch


def test_string_key_without_a_value_is_empty(cluster, tmp_path):
    client = fidelis.connect(cluster.config_path, thread_count=2)
    records = ["1 A C . IMPUTED;TAGS GT 0/1", "2 A C . . GT 0/1", "3 A C . TAGS=a,b GT 0/1"]
    for name in ("first", "second"):
        keys = [*COMMON_KEYS, "INFO TAGS . String"]
        client.ingest(name, write_literal_batch(tmp_path / "batch.vcf", [name], records, keys))
        for arrays in (client.read().to_xarray(), client.open_dataset(chunk_row_count=1)):
            assert arrays["variant_IMPUTED"].values.ravel().tolist() == ["", ".", "."]
            assert arrays["variant_TAGS"].values[:, 0].tolist() == ["", ".", "a"]
