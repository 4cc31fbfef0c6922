"""The ploidy, the INFO keys and the Zarr chunks of datasets, as other tools need them."""

import pickle

import numpy as np
import pytest
import xarray

import fidelis
from harness.literal_batches import COMMON_KEYS, write_literal_batch

KEYS = [*COMMON_KEYS, "INFO CSQ 1 String", "FORMAT GQ 1 Integer", "FORMAT XV . Integer"]
# The haploid calls are too few to change a sample's stored ploidy.
RECORDS = [
    *(f"{position} A G . CSQ=stop GT:GQ 0/1:50 1/1:5" for position in range(1, 41)),
    "50 A G . . GT 0/1 1",
    "60 A G . . GT 0 1",
    f"chr2:1 A G . . GT:XV 0/1:{','.join('7' * 3000)} 0/0:1",
]


@pytest.fixture(scope="module")
def client(start_module_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "batch.vcf"
    with fidelis.connect(start_module_cluster().config_path, thread_count=2) as client:
        for name in "ab":
            client.ingest(name, write_literal_batch(path, [f"{name}0", f"{name}1"], RECORDS, KEYS))
        client.withdraw("b1", confirm=True)
        yield client


@pytest.mark.parametrize("selection", [{"batches": "a"}, {}, {"split_alleles": True}], ids=str)
@pytest.mark.parametrize("regions", ["chr1:1-40", "chr1:1-50", "chr1:60", "chr1:40,chr1:60"])
def test_dataset_has_the_genotypes_and_the_attribute_of_read(client, regions, selection):
    options = {"regions": regions, "fields": "GT", "info": False, **selection}
    dataset = client.open_dataset(chunk_row_count=16, **options)
    xarray.testing.assert_identical(dataset, client.read(**options).to_xarray())


@pytest.mark.parametrize(("regions", "expected"), [("chr1:1-40", False), ("chr1:1-50", True)])
def test_large_dataset_computes_the_attribute_on_first_use(
    client, monkeypatch, tmp_path, regions, expected
):
    monkeypatch.setattr("fidelis.dataset.MAX_MEASURED_CALL_COUNT", 0)
    dataset = pickle.loads(pickle.dumps(client.open_dataset(regions, batches="a"))).copy(deep=True)
    assert "<deferred>" in repr(dataset["call_genotype"])
    assert bool(dataset["call_genotype"].attrs["mixed_ploidy"]) is expected
    dataset.to_zarr(tmp_path / "x.zarr")
    assert xarray.open_zarr(tmp_path / "x.zarr")["call_genotype"].attrs["mixed_ploidy"] is expected


@pytest.mark.parametrize("regions", ["chr1:60", "chr1:60,chr2", "chr1:40-60"])
def test_large_dataset_has_the_ploidy_of_read(client, monkeypatch, regions):
    monkeypatch.setattr("fidelis.dataset.MAX_MEASURED_CALL_COUNT", 0)
    options = {"regions": regions, "fields": "GT", "info": False}
    actual = client.open_dataset(chunk_row_count=1, **options)["call_genotype"]
    expected = client.read(**options).to_xarray()["call_genotype"]
    xarray.testing.assert_equal(actual, expected)
    assert bool(actual.attrs["mixed_ploidy"]) is expected.attrs["mixed_ploidy"]


@pytest.mark.parametrize("mask", [{}, {"min_gq": 20, "absent_mask_field": "keep"}], ids=str)
@pytest.mark.parametrize("batches", ["a", "a,b"])
def test_named_counts_need_no_genotype_array(client, batches, mask):
    expected = client.count("chr1", batches=batches, **mask)["AC"]
    for read in (client.read, client.open_dataset):
        arrays = read("chr1", fields=[], info="AC", batches=batches, **mask)
        assert "call_genotype" not in arrays
        assert np.asarray(arrays["variant_position"])[-1] == 60
        np.testing.assert_array_equal(arrays["variant_AC"][:, 0], expected)


def test_absent_mask_field_fails_the_chunk(client):
    with pytest.raises(fidelis.InvalidArgumentError, match="chr1:50 lacks"):
        client.open_dataset("chr1", batches="a", min_gq=20).compute()


def test_hidden_key_is_refused_or_reported(client):
    for read in (client.read, client.open_dataset):
        with pytest.raises(fidelis.InvalidArgumentError, match="--keep-info CSQ"):
            read(info="CSQ")
        with pytest.warns(UserWarning, match="CSQ") as caught:
            np.asarray(read("chr1:1")["variant_CSQ"])
        assert len(caught) == 1


def test_zarr_arrays_share_their_chunk_lengths(client, tmp_path):
    client.read(batches="a").to_xarray().to_zarr(tmp_path / "x.zarr")
    # This property raises if two arrays differ in the chunks of a dimension.
    assert xarray.open_zarr(tmp_path / "x.zarr").chunksizes["variants"] == (len(RECORDS),)


def test_dask_chunks_replace_the_default_zarr_chunks(client, tmp_path):
    dataset = pickle.loads(pickle.dumps(client.read("chr1", batches="a").to_xarray()))
    dataset.copy(deep=True).isel(variants=slice(20)).chunk(variants=7).to_zarr(tmp_path / "x.zarr")
    assert xarray.open_zarr(tmp_path / "x.zarr")["call_genotype"].chunksizes["variants"] == (
        7,
        7,
        6,
    )
    assert dataset["variant_position"].encoding["chunks"] == (42,)
    dataset["variant_position"].encoding["chunks"] = (7,)
    assert dataset.chunk(variants=14)["variant_position"].encoding["chunks"] == (7,)


def test_lazy_string_arrays_keep_their_chunks_in_zarr(client, tmp_path):
    """Regression test for D88."""
    options = {"regions": "chr1:1-40", "batches": "a"}
    arrays = client.read(**options)
    for dataset in (
        client.open_dataset(chunk_row_count=16, **options),
        arrays.to_xarray().chunk(variants=16),
    ):
        dataset.to_zarr(tmp_path / "x.zarr", mode="w")
        saved = xarray.open_zarr(tmp_path / "x.zarr")
        assert {saved[name].encoding["chunks"][0] for name in saved if "variant_" in name} == {16}
        assert saved["variant_CSQ"].values.tolist() == arrays["variant_CSQ"].tolist()
