"""Saved as Zarr, a chunk of missing Floats and padding is read back as plain NaN (API2).

VCF Zarr tells the three apart by their bits. The control has one number in the chunk.
"""

import numpy as np
import xarray
from common import run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    records = [
        "chr1 100 . A C . . . GT 0/1",
        f"chr1 200 . A C {5 if is_control else '.'} . . GT 0/1",
    ]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1"], records))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    bits = []
    for dataset in (client.read().to_xarray(), client.open_dataset()):
        dataset.to_zarr(directory / "a.zarr", mode="w")
        qualities = xarray.open_zarr(directory / "a.zarr", mask_and_scale=False)["variant_quality"]
        bits.append(hex(qualities.values.view(np.uint32)[0]))
    return set(bits) != {"0x7f800001"}, f"a missing QUAL has bits={bits}, expected 0x7f800001"


run_reproducer(check_promise)
