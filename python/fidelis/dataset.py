"""A query as a lazy xarray dataset. Only this module needs Dask."""

import operator
import re
import uuid
import warnings
from collections.abc import Iterator
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from fidelis import _native
from fidelis.chunk_reader import ArrayGroup, ChunkReader, ClusterAddress, RowChunk
from fidelis.deferred_flag import make_deferred_attribute
from fidelis.errors import InvalidArgumentError
from fidelis.import_lock import IMPORT_LOCK
from fidelis.query import Names, QueryOptions, convert_names, make_query
from fidelis.results import PADDING_ALLELE, STRING_OBJECT_TYPE, has_mixed_ploidy, set_zarr_encodings

try:
    import dask.array
    import xarray
    from dask.delayed import delayed
except ImportError as error:
    raise ImportError("open_dataset() needs the packages dask and xarray") from error

# The chunks and the pinned samples replace these.
RESOLVED_OPTIONS = (
    "regions_file",
    "regions_format",
    "genes",
    "samples_file",
    "force_samples",
    "variants",
    "variants_file",
)
# They give the ploidy and the local alleles, by which other fields are remapped.
ALLELE_FIELDS = ("GT", "LGT", "LA", "LAA")
# Up to this size, opening a dataset reads its GT. The site arrays of a row count as some calls.
MAX_MEASURED_CALL_COUNT = 1 << 22
ROW_OVERHEAD_CALL_COUNT = 32


def open_dataset(
    connection: _native.Connection,
    cluster: ClusterAddress,
    regions: Names | None,
    samples: Names | None,
    fields: Names | None,
    chunk_row_count: int | None,
    options: QueryOptions,
) -> xarray.Dataset:
    if options.get("shard") is not None:
        raise InvalidArgumentError("a dataset has chunks instead of shards")
    if chunk_row_count is not None and chunk_row_count < 1:
        raise InvalidArgumentError(f"chunk_row_count={chunk_row_count} is not positive")
    # An iterator could be neither read twice nor pickled.
    options["apply_filters"] = convert_names(options.get("apply_filters"))
    if not isinstance(info := options.get("info"), bool | str | None):
        options["info"] = convert_names(info) or []
    fields = convert_names(fields)
    if options.get("variants") is not None or options.get("variants_file") is not None:
        options["split_alleles"] = not options.get("merge_alleles")
    query = make_query(connection, regions, samples, fields, options)
    index = _native.index_rows(connection, query, chunk_row_count or 0)
    for message in index.warnings:
        warnings.warn(message, stacklevel=3)
    reader = make_reader(cluster, options, index)
    chunks = [RowChunk(*chunk) for chunk in index.chunks]
    groups = group_arrays(index, fields, options)
    is_mixed = measure_ploidy(connection, reader, groups, chunks)

    variables = {name: (dimensions, values) for name, dimensions, values in index.header_arrays}
    # xarray and Dask import further modules at their first use.
    with IMPORT_LOCK:
        lazy_arrays = dict(make_lazy_arrays(reader, groups, chunks))
        for name, dimensions, _ in index.empty_arrays:
            variables[name] = (dimensions, lazy_arrays[name])
        dataset = xarray.Dataset(
            {name: make_variable(name, *parts) for name, parts in variables.items()}
        )
        if "call_genotype" in dataset:
            genotypes = dataset["call_genotype"]
            genotypes.attrs["mixed_ploidy"] = (
                make_deferred_attribute(genotypes.data.min() == PADDING_ALLELE)
                if is_mixed is None
                else is_mixed
            )
        return set_zarr_encodings(dataset)


def measure_ploidy(
    connection: _native.Connection,
    reader: ChunkReader,
    groups: list[ArrayGroup],
    chunks: list[RowChunk],
) -> bool | None:
    """Reads GT, gives `reader` and `groups` its ploidy, and returns whether that is mixed.

    Returns None without GT. With more than MAX_MEASURED_CALL_COUNT calls, it also returns None at
    the first part that is not haploid, which is usually the first position.
    """
    group = next((group for group in groups if "call_genotype" in group.empty_arrays), None)
    if group is None:
        return None
    if not chunks:
        return False
    sample_count = group.empty_arrays["call_genotype"].shape[1]
    row_count = sum(chunk.row_count for chunk in chunks)
    is_large = row_count * (sample_count + ROW_OVERHEAD_CALL_COUNT) > MAX_MEASURED_CALL_COUNT
    ploidy, is_mixed = 1, False
    for regions in list_probe_regions(chunks) if is_large else [merge_regions(chunks)]:
        genotypes = reader.read_unpadded_array(connection, group, regions, "call_genotype")
        ploidy = genotypes.shape[2]
        if is_large and ploidy > 1:
            return None
        is_mixed |= has_mixed_ploidy(genotypes)
    key_extents = reader.extents[1]
    value_type, _, needs_mask = key_extents["call_genotype"]
    key_extents["call_genotype"] = (value_type, ploidy, needs_mask)
    for name in ("call_genotype", "call_genotype_mask"):
        group.empty_arrays[name] = group.empty_arrays[name][:, :, :ploidy]
    return is_mixed


def list_probe_regions(chunks: list[RowChunk]) -> list["_native.Ranges"]:
    """Returns the first position, and then the regions of each chunk."""
    contig, ranges = next(iter(chunks[0].regions.items()))
    start = ranges[0][0]
    return [{contig: [(start, start + 1)]}, *(chunk.regions for chunk in chunks)]


def merge_regions(chunks: list[RowChunk]) -> "_native.Ranges":
    regions: _native.Ranges = {}
    for chunk in chunks:
        for contig, ranges in chunk.regions.items():
            regions.setdefault(contig, []).extend(ranges)
    return regions


def make_variable(name: str, dimensions: list[str], values: NDArray[Any]) -> xarray.Variable:
    try:
        return xarray.Variable(dimensions, values)
    except UnicodeEncodeError as error:
        raise InvalidArgumentError(
            f"{name} has stored text that is not UTF-8, which pandas requires; use read() or "
            f"scan(): {error.object!r}"
        ) from error


def make_reader(
    cluster: ClusterAddress, options: QueryOptions, index: _native.RowIndex
) -> ChunkReader:
    pinned = cast(QueryOptions, {k: v for k, v in options.items() if k not in RESOLVED_OPTIONS})
    pinned["batches"] = index.batch_names
    samples = index.sample_names or None
    if options.get("exclude_samples") is not None:
        pinned["exclude_samples"], samples = samples, None
    return ChunkReader(cluster, samples, pinned, index.extents, index.plan)


def strip_name_affixes(key: str) -> str:
    """Only keys with equal results can affect each other's array names."""
    return re.sub("^(INFO_|FORMAT_)+", "", re.sub("(_mask)+$", "", key))


def group_arrays(
    index: _native.RowIndex, requested_fields: list[str] | None, options: QueryOptions
) -> list[ArrayGroup]:
    """Gives each array the query that reads the least."""
    # A query without GT refuses these, and they may decide which rows and INFO values it has.
    masks_calls = options.get("min_gq") is not None or options.get("min_dp") is not None
    key_names, computed_names = index.key_names, index.computed_array_names
    remaps_alleles = options.get("split_alleles") or options.get("merge_alleles")
    allele_fields = [
        key for name, key in key_names.items() if name.startswith("call_") and key in ALLELE_FIELDS
    ]
    groups: dict[str, ArrayGroup] = {}
    for name, _, empty_array in index.empty_arrays:
        values_name = name if name in key_names else name.removesuffix("_mask")
        key = "GT" if name == "call_genotype_phased" else key_names.get(values_name)
        prefix = name.partition("_")[0]
        keys = [] if key is None else [key]
        if key is not None and values_name != f"{prefix}_{key}" and (prefix, key) != ("call", "GT"):
            # The array was renamed, possibly because of another key.
            keys = [
                other
                for array, other in key_names.items()
                if array.startswith(prefix) and strip_name_affixes(other) == strip_name_affixes(key)
            ]
        fields, info_keys = (keys, []) if prefix == "call" else ([], keys)
        may_depend_on_alleles = key == "LGT" or (key != "GT" and empty_array.ndim > 2)
        if remaps_alleles and prefix == "call" and may_depend_on_alleles:
            fields = sorted({*fields, *allele_fields})
        if values_name in computed_names:
            info_keys = sorted(key_names[computed_name] for computed_name in computed_names)
        counts_alleles = values_name in computed_names
        # Naming a GT that the dataset lacks would convert LGT, which gives every row AC, AN and AF.
        if (masks_calls or counts_alleles) and "GT" in allele_fields:
            fields = sorted({*fields, "GT"})
        if options.get("info") is False:
            info_keys = []
        counts_local_genotypes = requested_fields is None and "GT" not in allele_fields
        group_fields = (
            None if (masks_calls or counts_alleles) and counts_local_genotypes else fields
        )
        group = groups.setdefault(
            repr((group_fields, info_keys)), ArrayGroup(group_fields, info_keys, {})
        )
        group.empty_arrays[name] = empty_array
    return list(groups.values())


def read_block(
    chunks: NDArray[np.object_], reader: ChunkReader, group: ArrayGroup
) -> dict[str, NDArray[Any]]:
    return reader.read_chunk(group, chunks[0])


def make_lazy_arrays(
    reader: ChunkReader, groups: list[ArrayGroup], chunks: list[RowChunk]
) -> Iterator[tuple[str, Any]]:
    """The graph has one task for each chunk and group, and one copy of `reader`."""
    if not chunks:
        for group in groups:
            yield from group.empty_arrays.items()
        return
    arrays: Any = dask.array
    token = uuid.uuid4().hex
    chunk_array = arrays.from_array(np.array(chunks, object), 1, name=f"fidelis-rows-{token}")
    shared_reader = delayed(reader, name=f"fidelis-query-{token}", traverse=False)
    row_counts = tuple(chunk.row_count for chunk in chunks)
    for group_index, group in enumerate(groups):
        shared_group = delayed(group, f"fidelis-group-{group_index}-{token}", traverse=False)
        blocks = chunk_array.map_blocks(
            read_block,
            shared_reader,
            shared_group,
            name=f"fidelis-read-{group_index}-{token}",
            meta=np.empty(0, object),
        )
        for name, empty_array in group.empty_arrays.items():
            axes = "ijk"[: empty_array.ndim]
            # to_zarr() would load a plain object array, and so lose its chunks.
            dtype = STRING_OBJECT_TYPE if empty_array.dtype == object else empty_array.dtype
            yield (
                name,
                arrays.blockwise(
                    operator.itemgetter(name),
                    axes,
                    blocks,
                    "i",
                    name=f"{name}-{token}",
                    new_axes=dict(zip(axes[1:], empty_array.shape[1:], strict=True)),
                    adjust_chunks={"i": row_counts},
                    meta=np.empty(empty_array.shape, dtype),
                ),
            )
