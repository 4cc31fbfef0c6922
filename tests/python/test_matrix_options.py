"""The keyword arguments that define the matrix."""

import numpy as np
import pytest

import fidelis
from harness.literal_batches import write_literal_batch


@pytest.fixture(scope="module")
def client(start_module_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    (directory / "targets.bed").write_text("chr1\t0\t25\n")
    first = write_literal_batch(directory / "a.vcf", ["a"], ["10 A G LowQual . GT 0/1"])
    records = ["20 A G PASS . GT 0/1", "30 A G PASS . GT 1/1"]
    second = write_literal_batch(directory / "b.vcf", ["b"], records)
    with fidelis.connect(start_module_cluster().config_path) as client:
        client.ingest("declared", first, unlisted="reference", callable=directory / "targets.bed")
        client.ingest("undeclared", second)
        yield client


def test_undefined_frequency_is_masked_with_a_warning(client):
    with pytest.warns(UserWarning, match="unlisted"):
        frequencies = client.count()["AF"]
    assert frequencies.tolist() == [None, 0.25, None]
    assert np.isnan(np.asarray(frequencies)[0])
    with pytest.warns(UserWarning, match="unlisted"):
        assert client.read()["variant_AN"].tolist() == [2, 4, 2]


@pytest.mark.filterwarnings("error")
def test_unlisted_and_filters(client):
    assert client.count(unlisted="reference")["N_ASSUMED"].tolist() == [1, 1, 0]
    assert client.read(unlisted="missing")["variant_AN"].tolist() == [2, 2, 2]
    assert client.count(apply_filters="PASS")["POS"].tolist() == [20, 30]
    assert client.read(apply_filters=["PASS"])["variant_position"].tolist() == [20, 30]
    assert client.read(batches="declared", apply_filters="PASS")["variant_position"].size == 0


def test_bad_options_are_refused(client):
    with pytest.raises(fidelis.InvalidArgumentError, match="missing or reference"):
        client.count(unlisted="ref")
    with pytest.raises(fidelis.InvalidArgumentError, match="exclude each other"):
        client.read(merge_alleles=True, split_alleles=True)
