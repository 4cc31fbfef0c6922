"""Arrays of a batch whose records have LGT instead of GT."""

import itertools

import numpy as np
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


def test_dataset_equals_read_whatever_gives_the_calls(start_cluster, tmp_path):
    keys = ["INFO AC A Integer", "INFO AF A Float", "FORMAT DS A Float"]
    local_keys = [*keys, "FORMAT LGT 1 String", "FORMAT LAA . Integer"]
    local_records = [
        "10 A G . AC=7 LGT:LAA:DS 0/1:1:1 1/1:1:2",
        "20 A G . AF=0.7 LGT:LAA:DS 1/1:1:2 0/1:1:1",
    ]
    batches = {
        "local": (local_records, local_keys),
        "both": (local_records, [*COMMON_KEYS, *local_keys]),
        "dosage": (["10 A G . . DS 1 0"], keys),
        "haploid": (["10 A G . . GT 1 0"], [*COMMON_KEYS, *keys]),
    }
    selections = [{"batches": name} for name in [*batches, "dosage,haploid", "dosage,local"]]
    selections += [{"samples": f"{name}-0"} for name in batches]
    option_sets = [{}, {"non_reference": True}, {"split_alleles": True}]
    with fidelis.connect(start_cluster().config_path) as client:
        for name, batch in batches.items():
            path = write_literal_batch(tmp_path / "a.vcf", [f"{name}-0", f"{name}-1"], *batch)
            client.ingest(name, path, unlisted="missing")
        for selection, options, fields in itertools.product(
            selections, option_sets, [None, "DS", "GT"]
        ):
            query = {**selection, **options, "fields": fields}
            dataset = client.open_dataset(**query).compute()
            for name, expected in client.read(**query).items():
                # A dataset may have wider arrays.
                actual = dataset[name].values[tuple(map(slice, expected.shape))]
                np.testing.assert_array_equal(actual, expected, f"{name} of {query}")
