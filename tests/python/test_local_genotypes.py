"""Arrays of a batch whose records have LGT instead of GT."""

import pytest

import fidelis
from harness.literal_batches import COMMON_KEYS, write_literal_batch


@pytest.mark.parametrize(("call", "expected"), [("0/1", [0, 2]), ("0/1/1", [0, 2, 2])])
def test_genotype_array_has_the_calls_of_lgt(start_cluster, tmp_path, call, expected):
    keys = [*COMMON_KEYS, "FORMAT LGT 1 String", "FORMAT LAA . Integer"]
    path = write_literal_batch(tmp_path / "a.vcf", ["a"], [f"10 A G,T . . LGT:LAA {call}:2"], keys)
    with fidelis.connect(start_cluster().config_path) as client:
        client.ingest("a", path)
        assert client.read()["call_genotype"].tolist() == [[expected]]
        assert client.open_dataset().compute()["call_genotype"].values.tolist() == [[expected]]
        client.export(tmp_path / "out.vcf")
    assert (tmp_path / "out.vcf").read_text().splitlines()[-1] == path.read_text().splitlines()[-1]
