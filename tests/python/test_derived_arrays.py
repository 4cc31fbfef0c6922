"""Arrays, datasets and counts derive a reference call only from evidence for it."""

import numpy as np
import pytest

import fidelis
from harness.literal_batches import COMMON_KEYS, LiteralBatches

DEPTH_KEYS = [*COMMON_KEYS, "FORMAT DP 1 Integer"]
LENGTH_KEYS = [*DEPTH_KEYS, "FORMAT LEN 1 Integer"]
# At chr1:20 A>G, the first sample of each batch is missing and the second is reference.
CASES = {
    "zero_depth": (["10 C <*> . END=30 GT:DP 0/0:0 0/0:1"], "reference", DEPTH_KEYS),
    "fixed_sites": (["20 A C . . GT 0/0 ./.", "20 A . . . GT ./. 0/0"], "missing", COMMON_KEYS),
    "containing_allele": (["20 AC GT . . GT 0/1 0/0"], "reference", COMMON_KEYS),
    "duplication": (["10 C <DEL>,<DUP> . END=90 GT 0/1 0/2"], "reference", COMMON_KEYS),
    "length": (["10 C T . . GT:DP:LEN 0/0:0:20 0/0:5:11"], "missing", LENGTH_KEYS),
}


@pytest.fixture(scope="module")
def store(start_module_cluster):
    return start_module_cluster()


@pytest.mark.parametrize("name", CASES)
def test_interfaces_agree_on_derived_calls(store, tmp_path, name):
    records, declaration, keys = CASES[name]
    batches = LiteralBatches(store, tmp_path)
    batches.add_batch(["20 A G . . GT 0/1"], "--unlisted=reference")
    batches.add_batch(records, f"--unlisted={declaration}", "--position-fields=GT", keys=keys)
    selection = {"regions": "chr1:20", "batches": batches.names}
    options = {**selection, "fields": ["GT"], "split_alleles": True}
    with fidelis.connect(store.config_path) as client:
        for arrays in (client.read(**options), client.open_dataset(**options, chunk_row_count=1)):
            is_row = np.asarray(arrays["variant_allele"])[:, 1] == "G"
            assert np.asarray(arrays["call_genotype"])[is_row].tolist() == [
                [[0, 1], [-1, -1], [0, 0]]
            ]
        counts = client.count(**selection)
        assert counts["AN"][list(counts["ALT"]).index("G")] == 4
