"""API2: to_zarr() fails for the dataset of count(carriers=True).

CARRIERS must be saved as the CLI writes it, and stay an array of names per row in memory. The
control counts without carriers.
"""

import pickle
import warnings

import xarray
from common import run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    warnings.simplefilter("ignore")
    records = ["chr1 100 . A C,G,T . . . GT 0/1 1/2", "chr1 200 . A C . . . GT 0/1 0/0"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1", "é,2%"], records))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    dataset = client.count(carriers=not is_control).to_xarray()
    header, *rows = [
        line.split("\t") for line in cluster.run_command("count", "--carriers").stdout.splitlines()
    ]
    column = "ALT" if is_control else "CARRIERS"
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
            return True, f"{name}: {error!r}"
        saved = xarray.open_zarr(directory / f"{name}.zarr")[column].values.tolist()
        if saved != texts:
            return True, f"{name}: {saved=}, expected {texts}"
    if not is_control and dataset["CARRIERS"].values[0].tolist() != ["S1", "é,2%"]:
        return True, f"CARRIERS in memory is {dataset['CARRIERS'].values}"
    return False, f"{column} is saved as {expected}"


run_reproducer(check_promise)
