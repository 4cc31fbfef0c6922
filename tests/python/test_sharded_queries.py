"""`shard=` in each query method of the client."""

import numpy as np
import pytest

import fidelis
from harness import Cohort


def test_shards_concatenate_and_share_a_digest(cluster, tmp_path):
    cluster.ingest_batch("batch", Cohort(20, site_count=300).write_batch(tmp_path))
    client = fidelis.connect(cluster.config_path)
    client.create_freeze("first")

    def run_queries(shard):
        """Returns the positions from each method, and the set of their digests."""
        options = {"freeze": "first", "shard": shard}
        arrays, counts = client.read(**options), client.count(**options)
        blocks = list(client.scan(**options))
        tables = [client.calls(**options).read_all(), client.scan_counts(**options).read_all()]
        positions = [
            arrays["variant_position"],
            np.concatenate([block["variant_position"] for block in blocks]),
            counts["POS"],
            *(table["POS"].to_numpy() for table in tables),
        ]
        digests = {result.snapshot_digest for result in [arrays, counts, *blocks]}
        if shard:
            digests |= {table.schema.metadata[b"snapshot_digest"].decode() for table in tables}
        return positions, digests

    whole_positions, whole_digests = run_queries(None)
    positions, digests = zip(*map(run_queries, [(1, 3), "2/3", (3, 3)]), strict=True)
    for expected, *parts in zip(whole_positions, *positions, strict=True):
        assert all(map(len, parts))
        np.testing.assert_array_equal(np.concatenate(parts), expected)
    (digest,) = set().union(*digests)
    assert len(digest) == 32 and whole_digests == {None}
    with pytest.raises(fidelis.InvalidArgumentError, match="needs --freeze"):
        client.read(shard=(1, 2))
