"""API2: to_zarr() saves the string arrays of a result without rows as float64.

The rows of the next region must be appendable. In the control, the first region has a row.
"""

import warnings

import xarray
from common import run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    warnings.simplefilter("ignore")
    records = ["chr1 100 r1 A C . . . GT 0/1", "chr1 200 r2 A G . . . GT 0/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1"], records))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    region = "chr1:100" if is_control else "chr1:150"
    datasets = {
        "read": (client.read(region).to_xarray(), "variant_id"),
        "open_dataset": (client.open_dataset(region), "variant_id"),
        "count": (client.count(region).to_xarray(), "ALT"),
    }
    for name, (dataset, variable_name) in datasets.items():
        dataset.to_zarr(directory / f"{name}.zarr")
        dtype = xarray.open_zarr(directory / f"{name}.zarr")[variable_name].dtype
        if dtype.kind not in "OT":
            return True, f"{variable_name} of {name}() is saved with {dtype=}"
    client.count("chr1:200").to_xarray().to_zarr(directory / "count.zarr", append_dim="alleles")
    alleles = xarray.open_zarr(directory / "count.zarr")["ALT"].values.tolist()
    return alleles != (["C", "G"] if is_control else ["G"]), f"{alleles=}"


run_reproducer(check_promise)
