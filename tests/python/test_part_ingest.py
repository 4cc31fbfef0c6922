"""A batch in parts through the Python client."""

import pytest

import fidelis
from harness import read_bcftools_records
from harness.ingest_parts import split_vcf
from harness.small_vcf import write_small_vcf


def test_parts_are_aborted_or_committed(cluster, tmp_path):
    path = write_small_vcf(tmp_path / "whole.vcf", ["a", "b"], site_count=20)
    first_path, second_path = split_vcf(path, 2)
    with fidelis.connect(cluster.config_path) as client:
        with pytest.raises(fidelis.InvalidArgumentError, match="invalid part -1/2"):
            client.ingest("week", first_path, part=(-1, 2))
        client.ingest("week", first_path, part=(2, 2))
        assert [client.abort_ingest("week") for _ in range(2)] == [True, False]

        assert client.ingest("week", second_path, part=(2, 2)) == fidelis.IngestResult(2, 10, False)
        with pytest.raises(fidelis.ConflictError, match=r"missing parts: 1 \(part_count=2\)"):
            client.commit_ingest("week")
        client.ingest("week", first_path, part=(1, 2))
        assert client.list_batches() == []
        assert client.commit_ingest("week") == fidelis.IngestResult(2, 20, False)
        assert client.commit_ingest("week") == fidelis.IngestResult(2, 20, True)
    assert cluster.view_records() == read_bcftools_records(path)
