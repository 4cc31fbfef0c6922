"""The values that the client returns."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.ma import masked_array
from numpy.typing import NDArray

from fidelis.deferred_arrays import DeferredArrayDict
from fidelis.import_lock import IMPORT_LOCK

if TYPE_CHECKING:
    import xarray

    from fidelis._native import Shard

NamedArray = tuple[str, list[str], NDArray[Any]]
# In call_genotype, it follows the last allele of a call of lower ploidy.
# Tells xarray that an object array has strings, which it otherwise infers from the elements.
STRING_OBJECT_TYPE = np.dtype(object, metadata={"element_type": str})
PADDING_ALLELE = -2


class Arrays(DeferredArrayDict):
    """NumPy arrays by their VCF Zarr names."""

    def __init__(
        self, arrays: Iterable[tuple[str, list[str], Any]] = (), shard: "Shard | None" = None
    ) -> None:
        super().__init__()
        self.dimensions: dict[str, list[str]] = {}
        """The dimension names of each array."""
        self.stats: dict[str, Any] = {}
        """For the results of Client.read() and score(), the content of the command's `--stats`."""
        self.snapshot_digest: str | None = None if shard is None else shard.digest
        """With `shard=`, a value that is equal for shards that fit together."""
        for name, dimensions, values in arrays:
            self[name] = values
            self.dimensions[name] = dimensions

    def to_xarray(self) -> "xarray.Dataset":
        """Returns a dataset for xarray and sgkit that shares these arrays."""
        # xarray imports Dask and others while it builds the dataset.
        with IMPORT_LOCK:
            import xarray

            from fidelis.carrier_dataset import CarrierDataset
            from fidelis.zarr_chunks import RechunkableVariable, set_zarr_chunks

            dataset_type = CarrierDataset if "CARRIERS" in self else xarray.Dataset
            dataset = dataset_type(
                {name: RechunkableVariable(self.dimensions[name], self[name]) for name in self}
            )
            if "call_genotype" in dataset:
                genotypes = dataset["call_genotype"]
                genotypes.attrs["mixed_ploidy"] = has_mixed_ploidy(genotypes.values)
            if "variant_position" in dataset:
                set_zarr_chunks(dataset)
            return set_zarr_encodings(dataset)


def has_mixed_ploidy(genotypes: NDArray[Any]) -> bool:
    return bool(genotypes.min(initial=0) == PADDING_ALLELE)


def set_zarr_encodings(dataset: "xarray.Dataset") -> "xarray.Dataset":
    """Overrides the defaults of to_zarr() that would change values or types, or lose arrays."""
    for variable in dataset.variables.values():
        # Zarr would omit a chunk of missing values and padding, which are NaNs like its fill value.
        if variable.dtype.kind == "f":
            variable.encoding["write_empty_chunks"] = True
        if variable.dtype != object:
            continue
        # xarray would infer float64 for an object array without elements.
        if variable.size == 0:
            variable.data = np.empty(variable.shape, STRING_OBJECT_TYPE)
        # After chunk(), it would load the array to infer the type, and so lose the chunks.
        elif isinstance(variable.data, np.ndarray) and isinstance(variable.data.flat[0], str):
            variable.data = variable.data.view(STRING_OBJECT_TYPE)
    return escape_path_separators(dataset)


def escape_path_separators(dataset: "xarray.Dataset") -> "xarray.Dataset":
    """Zarr would store an array with one in a subgroup, which open_zarr() does not read."""
    for name in [str(name) for name in dataset.variables]:
        escaped_name = name.replace("/", "%2F").replace("\\", "%5C")
        if escaped_name != name:
            while escaped_name in dataset.variables:
                escaped_name += "_"
            dataset = dataset.rename_vars({name: escaped_name})
    return dataset


def mask_undefined_values(values: NDArray[Any]) -> NDArray[Any]:
    """Polars reads a masked value as null, but sorts a plain NaN above every number."""
    return masked_array(values, np.isnan(values), fill_value=np.nan)


def make_count_table(
    arrays: list[NamedArray], has_carriers: bool, shard: "Shard | None" = None
) -> Arrays:
    """The last of `arrays` is the concatenation of all rows' carriers."""
    *columns, (_, _, carrier_names) = arrays
    table = Arrays(columns, shard)
    table["AF"] = mask_undefined_values(table["AF"])
    if has_carriers:
        later_names = list(table)[list(table).index("END") + 1 :]
        ends = np.cumsum(table["N_HET"] + table["N_HOM"] + table["N_HEMI"])
        table["CARRIERS"] = np.fromiter(np.split(carrier_names, ends), object, len(ends))
        table.dimensions["CARRIERS"] = table.dimensions["AC"]
        for name in later_names:
            table[name] = table.pop(name)
    return table


@dataclass(frozen=True)
class Batch:
    name: str
    sample_count: int
    withdrawn_sample_count: int
    site_count: int
    fields: list[str]
    # "missing" or "reference", as ingested.
    unlisted: str | None = None
    callable_range_count: int = 0


@dataclass(frozen=True)
class Freeze:
    name: str
    batch_names: list[str]
    sample_count: int


@dataclass(frozen=True)
class IngestResult:
    sample_count: int
    site_count: int
    was_already_stored: bool


@dataclass(frozen=True)
class Withdrawal:
    sample_count: int
    batch_names: list[str]
    erased_info_keys: list[str] = field(default_factory=list)
    # Hidden but still stored, until a call with `keep_info` decides.
    undecided_info_keys: list[str] = field(default_factory=list)
