"""API2: the arrays follow VCF Zarr, and to_xarray() gives a dataset "for xarray and sgkit".

`contig_length` has the dtype numpy.longlong instead of numpy.int64, which Zarr 3 refuses. So
sgkit.save_dataset() and Dataset.to_zarr() fail for every result of read() and open_dataset().
The control copies that one array into an int64 array first.
"""

import warnings

import numpy as np
import sgkit
from common import run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    warnings.simplefilter("ignore")
    cluster.ingest_batch(
        "a", write_vcf(directory / "a.vcf", ["S1"], ["chr1 100 . A G . . . GT 0/1"])
    )
    client = fidelis.connect(cluster.config_path, thread_count=2)
    datasets = {"read": client.read().to_xarray(), "open_dataset": client.open_dataset()}
    failures = []
    for name, dataset in datasets.items():
        if is_control:
            dataset["contig_length"] = (
                "contigs",
                np.array(dataset["contig_length"].values.tolist()),
            )
        try:
            sgkit.save_dataset(dataset, directory / f"{name}.zarr")
        except ValueError as error:
            failures.append(f"{name}(): {error!r}")
    return bool(failures), "; ".join(failures) or "both datasets were saved"


if __name__ == "__main__":
    run_reproducer(check_promise)
