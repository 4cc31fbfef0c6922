"""Datasets that are pickled, or saved as Zarr."""

import pickle
import shutil
import tomllib
import warnings

import numpy as np
import pytest
import sgkit
import xarray

import fidelis
from harness.errors import TriggerError
from harness.modes import IS_CONTROL
from harness.vcf_text import define_key, write_vcf

pytestmark = pytest.mark.timeout(900)


def test_dataset_uses_current_configuration(directory, cluster):
    """Regression test for D10. A new client's dataset works wherever its read() does.

    The connection of a dataset's chunks is cached for the life of the process, by the path of
    client.toml. After that file is replaced and its former coordinators are gone, a new client
    reads, but every new dataset fails, also after close(). Here the cluster is set up again in the
    same directory; replacing all coordinator hosts changes the file likewise. The control opens no
    dataset before the change.
    """
    path = write_vcf(directory / "a.vcf", ["S1"], ["chr1 100 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", path)
    if not IS_CONTROL:
        with fidelis.connect(cluster.config_path, thread_count=2) as client:
            client.open_dataset().compute()
    former_addresses = tomllib.loads(cluster.config_path.read_text())["coordinators"]
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory)
    cluster.start_cluster()
    addresses = tomllib.loads(cluster.config_path.read_text())["coordinators"]
    if set(addresses) & set(former_addresses):
        raise TriggerError("the new cluster has a former coordinator address")
    cluster.ingest_batch("a", path)
    client = fidelis.connect(cluster.config_path, thread_count=2)
    assert client.read()["call_genotype"].tolist() == [[[0, 1]]]
    try:
        client.open_dataset()["call_genotype"].compute()
    except fidelis.FidelisError as error:
        pytest.fail(f"read() succeeds, but the same client's dataset raises {error!r}")


@pytest.mark.shares_cluster
def test_dataset_with_info_iterable_pickles(directory, cluster):
    """Regression test for D11. A pickled dataset works in workers, and "a list of names is any
    iterable".

    open_dataset() keeps the caller's `info` object in the graph, so a dataset that was opened with
    dictionary keys or a generator cannot be sent to a worker. The control passes a list.
    """
    keys = [define_key("INFO", "DP", 1, "Integer")]
    records = ["chr1 100 . A G . . DP=5 GT 0/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1"], records, keys))
    names = {"DP": "depth"}.keys()
    client = fidelis.connect(cluster.config_path, thread_count=2)
    dataset = client.open_dataset(info=list(names) if IS_CONTROL else names)
    try:
        values = pickle.loads(pickle.dumps(dataset))["variant_DP"].values.tolist()
    except TypeError as error:
        pytest.fail(f"pickling the dataset raised {error!r}")
    assert values == [5], f"the pickled dataset has variant_DP={values}"


@pytest.mark.shares_cluster
def test_datasets_save_as_zarr(directory, cluster):
    """Regression test for D1. The arrays follow VCF Zarr, and to_xarray() gives a dataset "for
    xarray and sgkit".

    `contig_length` has the dtype numpy.longlong instead of numpy.int64, which Zarr 3 refuses. So
    sgkit.save_dataset() and Dataset.to_zarr() fail for every result of read() and open_dataset().
    The control copies that one array into an int64 array first.
    """
    warnings.simplefilter("ignore")
    cluster.ingest_batch(
        "a", write_vcf(directory / "a.vcf", ["S1"], ["chr1 100 . A G . . . GT 0/1"])
    )
    client = fidelis.connect(cluster.config_path, thread_count=2)
    datasets = {"read": client.read().to_xarray(), "open_dataset": client.open_dataset()}
    failures = []
    for name, dataset in datasets.items():
        if IS_CONTROL:
            dataset["contig_length"] = (
                "contigs",
                np.array(dataset["contig_length"].values.tolist()),
            )
        try:
            sgkit.save_dataset(dataset, directory / f"{name}.zarr")
        except ValueError as error:
            failures.append(f"{name}(): {error!r}")
    assert not failures, "; ".join(failures) or "both datasets were saved"


@pytest.mark.shares_cluster
def test_carriers_save_as_zarr(directory, cluster):
    """Regression test for D52. to_zarr() fails for the dataset of count(carriers=True).

    CARRIERS must be saved as the CLI writes it, and stay an array of names per row in memory. The
    control counts without carriers.
    """
    warnings.simplefilter("ignore")
    records = ["chr1 100 . A C,G,T . . . GT 0/1 1/2", "chr1 200 . A C . . . GT 0/1 0/0"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1", "é,2%"], records))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    dataset = client.count(carriers=not IS_CONTROL).to_xarray()
    header, *rows = [
        line.split("\t") for line in cluster.run_command("count", "--carriers").stdout.splitlines()
    ]
    column = "ALT" if IS_CONTROL else "CARRIERS"
    expected = [row[header.index(column)] for row in rows]
    variants = {
        "whole": (dataset, expected),
        "selected": (dataset.isel(alleles=[3, 0]), [expected[3], expected[0]]),
        "chunked": (dataset.chunk(alleles=3), expected),
        "concatenated": (xarray.concat([dataset, dataset], "alleles"), expected * 2),
        "unpickled": (pickle.loads(pickle.dumps(dataset)), expected),
    }
    for name, (variant, texts) in variants.items():
        try:
            variant.to_zarr(directory / f"{name}.zarr")
        except ValueError as error:
            pytest.fail(f"{name}: {error!r}")
        saved = xarray.open_zarr(directory / f"{name}.zarr")[column].values.tolist()
        if saved != texts:
            pytest.fail(f"{name}: {saved=}, expected {texts}")
    if not IS_CONTROL and dataset["CARRIERS"].values[0].tolist() != ["S1", "é,2%"]:
        pytest.fail(f"CARRIERS in memory is {dataset['CARRIERS'].values}")


@pytest.mark.shares_cluster
def test_zarr_keeps_missing_float_bits(directory, cluster):
    """Regression test for D42. Saved as Zarr, a chunk of missing Floats and padding is read back as
    plain NaN.

    VCF Zarr tells the three apart by their bits. The control has one number in the chunk.
    """
    records = [
        "chr1 100 . A C . . . GT 0/1",
        f"chr1 200 . A C {5 if IS_CONTROL else '.'} . . GT 0/1",
    ]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1"], records))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    bits = []
    for dataset in (client.read().to_xarray(), client.open_dataset()):
        dataset.to_zarr(directory / "a.zarr", mode="w")
        qualities = xarray.open_zarr(directory / "a.zarr", mask_and_scale=False)["variant_quality"]
        bits.append(hex(qualities.values.view(np.uint32)[0]))
    assert set(bits) == {"0x7f800001"}, f"a missing QUAL has bits={bits}, expected 0x7f800001"


@pytest.mark.shares_cluster
def test_zarr_keeps_type_of_empty_strings(directory, cluster):
    """Regression test for D55. to_zarr() saves the string arrays of a result without rows as
    float64.

    The rows of the next region must be appendable. In the control, the first region has a row.
    """
    warnings.simplefilter("ignore")
    records = ["chr1 100 r1 A C . . . GT 0/1", "chr1 200 r2 A G . . . GT 0/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1"], records))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    region = "chr1:100" if IS_CONTROL else "chr1:150"
    datasets = {
        "read": (client.read(region).to_xarray(), "variant_id"),
        "open_dataset": (client.open_dataset(region), "variant_id"),
        "count": (client.count(region).to_xarray(), "ALT"),
    }
    for name, (dataset, variable_name) in datasets.items():
        dataset.to_zarr(directory / f"{name}.zarr")
        dtype = xarray.open_zarr(directory / f"{name}.zarr")[variable_name].dtype
        if dtype.kind not in "OT":
            pytest.fail(f"{variable_name} of {name}() is saved with {dtype=}")
    client.count("chr1:200").to_xarray().to_zarr(directory / "count.zarr", append_dim="alleles")
    alleles = xarray.open_zarr(directory / "count.zarr")["ALT"].values.tolist()
    assert alleles == (["C", "G"] if IS_CONTROL else ["G"]), f"{alleles=}"
