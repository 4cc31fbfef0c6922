"""ingest() refuses the empty arguments that the command refuses."""

import pytest

import fidelis
from harness.small_vcf import write_small_vcf


def test_empty_position_fields_are_refused(cluster, tmp_path):
    client = fidelis.connect(cluster.config_path, thread_count=2)
    path = write_small_vcf(tmp_path / "a.vcf", ["A"])
    for fields in ("", []):
        with pytest.raises(fidelis.InvalidArgumentError, match="position fields is empty"):
            client.ingest("a", path, position_fields=fields)
