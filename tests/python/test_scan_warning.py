"""Python shows a warning once per source line, so a scan's must name the caller's."""

import pytest

import fidelis
from harness.literal_batches import write_literal_batch


def test_undefined_frequency_warning_names_the_caller(cluster, tmp_path):
    client = fidelis.connect(cluster.config_path, thread_count=2)
    for position, name in enumerate(("first", "second"), 1):
        records = [f"{position} A C . . GT 0/1"]
        client.ingest(name, write_literal_batch(tmp_path / "batch.vcf", [name], records))
    with pytest.warns(UserWarning, match="no AF") as warnings:
        list(client.scan())
    assert [warning.filename for warning in warnings] == [__file__]
