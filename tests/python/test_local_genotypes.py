"""Arrays of a batch whose records have LGT instead of GT."""

import fidelis
from harness.literal_batches import COMMON_KEYS, write_literal_batch


def test_genotype_array_has_the_calls_of_lgt(start_cluster, tmp_path):
    keys = [*COMMON_KEYS, "FORMAT LGT 1 String", "FORMAT LAA . Integer"]
    path = write_literal_batch(tmp_path / "a.vcf", ["a"], ["10 A G,T . . LGT:LAA 0/1:2"], keys)
    with fidelis.connect(start_cluster().config_path) as client:
        client.ingest("a", path)
        assert client.read()["call_genotype"].tolist() == [[[0, 2]]]
        assert client.open_dataset().compute()["call_genotype"].values.tolist() == [[[0, 2]]]
        client.export(tmp_path / "out.vcf")
    assert (tmp_path / "out.vcf").read_text().splitlines()[-1] == path.read_text().splitlines()[-1]
