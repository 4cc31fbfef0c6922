"""The Zarr chunks of a dataset that is in memory."""

import math
from typing import Any

import xarray

MAX_ZARR_CHUNK_LENGTH = 10_000
MAX_ZARR_CHUNK_BYTES = 64 << 20


class DefaultChunks(tuple[int, ...]):
    """An encoding["chunks"] that the user has not chosen."""

    __slots__ = ()


class RechunkableVariable(xarray.Variable):
    """chunk() removes its DefaultChunks, since to_zarr() refuses Dask chunks that differ."""

    __slots__ = ()

    def chunk(self, *args: Any, **kwargs: Any) -> Any:
        variable = self.to_base_variable().chunk(*args, **kwargs)
        if isinstance(variable.encoding.get("chunks"), DefaultChunks):
            del variable.encoding["chunks"]
        return variable


def set_zarr_chunks(dataset: xarray.Dataset) -> None:
    """VCF Zarr requires one chunk length for `variants`, and one for `samples`, in all arrays."""
    lengths = {name: max(size, 1) for name, size in dataset.sizes.items()}
    lengths["samples"] = min(lengths.get("samples", 1), MAX_ZARR_CHUNK_LENGTH)
    row_size_bytes = max(
        variable.dtype.itemsize * math.prod(lengths[name] for name in variable.dims[1:])
        for variable in dataset.variables.values()
    )
    lengths["variants"] = min(
        lengths["variants"], MAX_ZARR_CHUNK_LENGTH, max(MAX_ZARR_CHUNK_BYTES // row_size_bytes, 1)
    )
    for variable in dataset.variables.values():
        variable.encoding["chunks"] = DefaultChunks(lengths[name] for name in variable.dims)
