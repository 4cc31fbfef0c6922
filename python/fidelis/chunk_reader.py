"""What the tasks of a lazy dataset hold and run. All of it pickles, and none of it needs Dask."""

import os
import warnings
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fidelis import _native
from fidelis.errors import ConflictError
from fidelis.query import QueryOptions, make_query

REMEDY = "open the dataset again"


@dataclass(frozen=True)
class ClusterAddress:
    config_path: str
    thread_count: int

    def get_connection(self) -> _native.Connection:
        """Returns this process's connection. A host without `config_path` uses $FIDELIS_CONFIG."""
        path = self.config_path
        if not os.path.exists(path):
            path = os.environ.get("FIDELIS_CONFIG", path)
        change_time = os.stat(path).st_ctime_ns if os.path.exists(path) else None
        key = (os.getpid(), self)
        # No lock, which fork() could copy while it is held.
        entry = _connections.get(key)
        if entry is None or change_time not in (None, entry[0]):
            entry = _connections[key] = (
                change_time,
                _native.open_connection(path, self.thread_count),
            )
        return entry[1]


# Each with the time at which its configuration file was changed.
_connections: dict[tuple[int, ClusterAddress], tuple[int | None, _native.Connection]] = {}


@dataclass(frozen=True)
class RowChunk:
    """As RowChunk in src/query/output/arrays/row_index.h."""

    regions: "_native.Ranges"
    contig_index: int
    position: int
    skipped_row_count: int
    row_count: int

    def find_rows(self, arrays: dict[str, NDArray[Any]]) -> slice:
        """Returns the chunk's rows among those of its regions."""
        is_earlier = (arrays["variant_contig"] == self.contig_index) & (
            arrays["variant_position"] <= self.position
        )
        start = int(np.count_nonzero(is_earlier)) + self.skipped_row_count
        return slice(start, start + self.row_count)


@dataclass(frozen=True)
class ArrayGroup:
    """Arrays that one query returns together."""

    # None for all of them.
    fields: list[str] | None
    info_keys: list[str]
    # Each array without its rows.
    empty_arrays: dict[str, NDArray[Any]]


@dataclass(frozen=True)
class ChunkReader:
    """A pinned query, without its regions and fields."""

    cluster: ClusterAddress
    samples: list[str] | None
    options: QueryOptions
    extents: "_native.Extents"
    plan: "_native.DatasetPlan"

    def _read_arrays(
        self,
        connection: _native.Connection,
        group: ArrayGroup,
        regions: "_native.Ranges",
        extents: "_native.Extents",
    ) -> tuple[dict[str, NDArray[Any]], bool]:
        """Also returns whether a row left AF undefined."""
        options: QueryOptions = {**self.options, "info": group.info_keys or False}
        try:
            named_arrays, has_undeclared_cells = _native.read_row_chunk(
                connection,
                make_query(connection, None, self.samples, group.fields, options),
                regions,
                extents,
                self.plan,
                {*group.empty_arrays, "variant_contig", "variant_position"},
            )
        except ConflictError as error:
            cause = str(error).removesuffix("; run the query again")
            raise ConflictError(f"{cause}; {REMEDY}") from None
        return {name: values for name, _, values in named_arrays}, has_undeclared_cells

    def read_unpadded_array(
        self,
        connection: _native.Connection,
        group: ArrayGroup,
        regions: "_native.Ranges",
        name: str,
    ) -> NDArray[Any]:
        """Returns the array of `regions` in the shape that read() gives it."""
        return self._read_arrays(connection, group, regions, (1, {}))[0][name]

    def read_chunk(self, group: ArrayGroup, chunk: RowChunk) -> dict[str, NDArray[Any]]:
        arrays, has_undeclared_cells = self._read_arrays(
            self.cluster.get_connection(), group, chunk.regions, self.extents
        )
        if has_undeclared_cells:
            warnings.warn(_native.UNDECLARED_BATCH_WARNING, stacklevel=2)
        rows = chunk.find_rows(arrays)
        result = {}
        for name, empty_array in group.empty_arrays.items():
            if name not in arrays:
                raise ConflictError(f"a withdrawal has removed {name}; {REMEDY}")
            result[name] = values = arrays[name][rows]
            expected_shape = (chunk.row_count, *empty_array.shape[1:])
            if (values.shape, values.dtype) != (expected_shape, empty_array.dtype):
                raise ConflictError(
                    f"{name} at {next(iter(chunk.regions))}:{chunk.position + 1} has"
                    f" shape={values.shape} dtype={values.dtype}, expected {expected_shape} and"
                    f" {empty_array.dtype}"
                )
        return result
