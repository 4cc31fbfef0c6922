"""The client of a cluster."""

import importlib.metadata
import json
import os
import reprlib
import warnings
from collections.abc import Generator, Iterable, Mapping
from typing import TYPE_CHECKING, Any, Literal, Self, Unpack, cast

from fidelis import _native
from fidelis.batch_scan import BatchRows, iterate_batch_rows
from fidelis.block_iterator import BlockIterator
from fidelis.chunk_reader import ClusterAddress
from fidelis.errors import FidelisError, InvalidArgumentError
from fidelis.import_lock import IMPORT_LOCK
from fidelis.query import (
    BatchScanOptions,
    CountOptions,
    FilePath,
    Groups,
    HalfCall,
    Names,
    QueryOptions,
    ScoreOptions,
    SelectionOptions,
    Unlisted,
    check_option_names,
    convert_names,
    convert_path,
    get_path_text,
    make_execution_options,
    make_group_table,
    make_matrix_options,
    make_query,
    make_selection,
)
from fidelis.results import (
    Arrays,
    Batch,
    Freeze,
    IngestResult,
    Withdrawal,
    make_count_table,
    mask_undefined_values,
)
from fidelis.tables import DataFrame, convert_withdrawn_names, format_frame, is_data_frame

if TYPE_CHECKING:
    import pyarrow
    import xarray


class Client:
    """Connections and caches for many calls. Thread-safe; calls release the GIL."""

    def __init__(self, config: FilePath | None = None, *, thread_count: int = 0) -> None:
        """`config` is a client.toml, by default $FIDELIS_CONFIG. 0 threads means one per CPU."""
        self._connection: _native.Connection | None = _native.open_connection(
            get_path_text(config or ""), thread_count
        )
        self._process_id = os.getpid()
        self._config_path = os.path.abspath(config or os.environ["FIDELIS_CONFIG"])
        self._thread_count = thread_count

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Frees the connections and threads once the running calls and iterators have ended."""
        self._connection = None

    def read(
        self,
        regions: Names | None = None,
        samples: Names | None = None,
        fields: Names | None = None,
        **options: Unpack[QueryOptions],
    ) -> Arrays:
        """Returns the selected rows as arrays in memory.

        `regions` is as "chr17:43.0M-43.2M", `samples` gives the order of the samples, and `fields`
        names FORMAT keys such as "GT". None selects everything.
        """
        cursor = self._open_cursor(regions, samples, fields, options)
        arrays = Arrays([*cursor.read_header_arrays(), *cursor.read_all_rows()], cursor.get_shard())
        arrays.stats = _finish_scan(cursor)
        return arrays

    def scan(
        self,
        regions: Names | None = None,
        samples: Names | None = None,
        fields: Names | None = None,
        **options: Unpack[QueryOptions],
    ) -> Generator[Arrays, None, None]:
        """As read(), in consecutive blocks of rows and in bounded memory.

        The call pins the catalog snapshot. Closing or dropping the iterator cancels the scan.
        """
        return BlockIterator(_iterate_blocks(self._open_cursor(regions, samples, fields, options)))

    def scan_batches(
        self,
        regions: Names | None = None,
        samples: Names | None = None,
        fields: Names | None = None,
        **options: Unpack[BatchScanOptions],
    ) -> Generator[BatchRows, None, None]:
        """As scan(), but each result has only the records and the samples of one batch.

        No cell is padded or widened: each FORMAT key is a RaggedArray over the decoded buffers.
        """
        query = make_query(
            self._get_connection(), regions, samples, fields, cast(QueryOptions, options)
        )
        return BlockIterator(iterate_batch_rows(_native.BatchCursor(self._get_connection(), query)))

    def open_dataset(
        self,
        regions: Names | None = None,
        samples: Names | None = None,
        fields: Names | None = None,
        *,
        chunk_row_count: int | None = None,
        **options: Unpack[QueryOptions],
    ) -> "xarray.Dataset":
        """As read().to_xarray(), with Dask arrays whose chunks each worker reads from the nodes.

        The call scans the selected sites to find the shapes, and pins the current batches. Once a
        withdrawal changes a chunk, reading it raises ConflictError.
        """
        with IMPORT_LOCK:
            from fidelis import dataset

        cluster = ClusterAddress(self._config_path, self._thread_count)
        return dataset.open_dataset(
            self._get_connection(), cluster, regions, samples, fields, chunk_row_count, options
        )

    def export(
        self,
        path: FilePath,
        regions: Names | None = None,
        samples: Names | None = None,
        fields: Names | None = None,
        *,
        output_type: str = "",
        half_call: HalfCall | None = None,
        allow_ploidy_conflicts: bool = False,
        write_index: bool | Literal["csi", "tbi"] = False,
        no_version: bool = False,
        **options: Unpack[QueryOptions],
    ) -> None:
        """Writes VCF, BCF or PGEN, as `fidelis view -o path -O output_type` does.

        `half_call` decides what a call such as 0/. becomes in PGEN; by default it is an error.
        So are calls that plink2 counts with another ploidy, without `allow_ploidy_conflicts`.
        """
        input_files = CountOptions(
            samples_file=options.get("samples_file"),
            regions_file=options.get("regions_file"),
            variants_file=options.get("variants_file"),
        )
        _native.check_export_path(
            get_path_text(path),
            output_type,
            make_selection(self._get_connection(), None, None, input_files),
        )
        query = make_query(self._get_connection(), regions, samples, fields, options)
        arguments = {"regions": regions, "samples": samples, "fields": fields, **options}
        command = "" if no_version else _format_export_call(arguments)
        version = importlib.metadata.version("fidelis")
        query.configure_export(get_path_text(path), output_type, half_call, command, version)
        cursor = _native.open_cursor(self._get_connection(), query)
        index_type = "csi" if write_index is True else write_index or ""
        cursor.write_file(get_path_text(path), output_type, allow_ploidy_conflicts, index_type)
        _finish_scan(cursor)

    def estimate(
        self,
        regions: Names | None = None,
        samples: Names | None = None,
        fields: Names | None = None,
        *,
        suffix: Literal[".bcf", ".vcf", ".pgen"] = ".bcf",
        **options: Unpack[QueryOptions],
    ) -> dict[str, int]:
        """Returns the keys of `fidelis view --dry-run` for an export to a file with `suffix`."""
        query = make_query(self._get_connection(), regions, samples, fields, options)
        query.configure_export(f"output{suffix}", "", None, "", "")
        text = _native.estimate_query(self._get_connection(), query, f"output{suffix}")
        return cast(dict[str, int], json.loads(text))

    def count(
        self,
        regions: Names | None = None,
        samples: Names | None = None,
        *,
        carriers: bool = False,
        non_reference: bool = False,
        groups: Groups | None = None,
        group_column: str | None = None,
        **options: Unpack[CountOptions],
    ) -> Arrays:
        """Returns the columns of `fidelis count`, which the nodes compute, with a row per allele.

        AF is masked where it is undefined. With `carriers`, CARRIERS holds arrays of sample names.
        `groups` is a file or a data frame, or maps each group to its samples; it gives a row per
        allele and GROUP. `group_column` names the table's column of groups.
        """
        arrays, shard = _native.count_alleles(
            *self._make_count_arguments(
                regions, samples, carriers, non_reference, groups, group_column, options
            )
        )
        return make_count_table(arrays, carriers, shard)

    def scan_counts(
        self,
        regions: Names | None = None,
        samples: Names | None = None,
        *,
        carriers: bool = False,
        non_reference: bool = False,
        groups: Groups | None = None,
        group_column: str | None = None,
        **options: Unpack[CountOptions],
    ) -> "pyarrow.RecordBatchReader":
        """As count(), as Arrow record batches and in bounded memory."""
        with IMPORT_LOCK:
            from fidelis import arrow

        stream = _native.stream_counts(
            *self._make_count_arguments(
                regions, samples, carriers, non_reference, groups, group_column, options
            )
        )
        return arrow.read_counts(stream, carriers)

    def count_samples(
        self,
        regions: Names | None = None,
        samples: Names | None = None,
        **options: Unpack[CountOptions],
    ) -> Arrays:
        """Returns the columns of `fidelis count --per-sample`, with a row per sample.

        MEAN_DP is masked for a sample without any DP.
        """
        check_option_names(options, CountOptions.__optional_keys__)
        table = Arrays(
            *_native.count_samples(
                self._get_connection(),
                make_selection(self._get_connection(), regions, samples, options),
                make_matrix_options(options),
                make_execution_options(options),
            )
        )
        table["MEAN_DP"] = mask_undefined_values(table["MEAN_DP"])
        return table

    def score(
        self,
        weights: FilePath | DataFrame,
        regions: Names | None = None,
        samples: Names | None = None,
        **options: Unpack[ScoreOptions],
    ) -> Arrays:
        """Returns the columns of `fidelis score`, with a row per sample.

        `weights` is a file, or a data frame with the same columns. The result's `stats` has
        `weight_count` and `scored_weight_count`.
        """
        check_option_names(options, ScoreOptions.__optional_keys__)
        selection = make_selection(self._get_connection(), regions, samples, options)
        if isinstance(weights, str | os.PathLike):
            selection.variants_file = get_path_text(weights)
        elif is_data_frame(weights):
            selection.variants_frame = format_frame(weights, "weights")
        else:
            raise InvalidArgumentError(
                f"weights has type {type(weights).__name__}, not a path or a data frame"
            )
        columns, stats_text = _native.compute_scores(
            self._get_connection(),
            selection,
            make_matrix_options(options),
            make_execution_options(options),
        )
        table = Arrays(*columns)
        table.stats = json.loads(stats_text)
        return table

    def calls(
        self,
        regions: Names | None = None,
        samples: Names | None = None,
        fields: Names | None = None,
        **options: Unpack[CountOptions],
    ) -> "pyarrow.RecordBatchReader":
        """Returns the rows of `fidelis calls` as Arrow record batches, in bounded memory.

        The call pins the catalog snapshot. Dropping the reader cancels the query.
        """
        with IMPORT_LOCK:
            from fidelis import arrow

        check_option_names(options, CountOptions.__optional_keys__)
        stream = _native.stream_calls(
            self._get_connection(),
            make_selection(self._get_connection(), regions, samples, options),
            convert_names(fields),
            make_matrix_options(options),
            make_execution_options(options),
        )
        return arrow.read_calls(stream)

    def list_samples(self, *, batch: str | None = None, freeze: str | None = None) -> list[str]:
        """Returns the samples in the order of a read without `samples`."""
        options = SelectionOptions(batches=None if batch is None else [batch], freeze=freeze)
        return _native.list_samples(
            self._get_connection(), make_selection(self._get_connection(), None, None, options)
        )

    def list_batches(self, *, freeze: str | None = None) -> list[Batch]:
        selection = make_selection(self._get_connection(), None, None, {"freeze": freeze})
        return [Batch(*row) for row in _native.list_batches(self._get_connection(), selection)]

    def ingest(
        self,
        batch: str,
        paths: FilePath | Iterable[FilePath],
        *,
        position_fields: Names | None = None,
        allow_reused_names: bool = False,
        unlisted: Unlisted | None = None,
        callable: FilePath | None = None,
        part: tuple[int, int] | None = None,
        commit_at_eof: bool = False,
    ) -> IngestResult:
        """Stores VCF or BCF files as one batch. The return is the acknowledgment.

        `unlisted` declares what the samples are at a site that the files lack, and the BED file
        `callable` limits "reference". `part=(i, n)` stores the files as part i of n, counted from
        1, which is invisible until `commit_ingest`. A pipe must be a part, unless `commit_at_eof`
        commits whatever it delivers.
        """
        files = [paths] if isinstance(paths, str | os.PathLike) else paths
        file_names = [get_path_text(path) for path in files]
        fields = convert_names(position_fields)
        return IngestResult(
            *_native.ingest_batch(
                self._get_connection(),
                batch,
                file_names,
                fields,
                allow_reused_names,
                unlisted,
                convert_path(callable),
                part,
                commit_at_eof,
            )
        )

    def commit_ingest(self, batch: str) -> IngestResult:
        """Makes a batch visible whose parts are all finished. The return is the acknowledgment."""
        return IngestResult(*_native.commit_ingest(self._get_connection(), batch))

    def abort_ingest(self, batch: str) -> bool:
        """Discards the parts of an uncommitted batch, and returns whether it had any."""
        return _native.abort_ingest(self._get_connection(), batch)

    def create_freeze(self, name: str) -> Freeze:
        """Names the current set of batches."""
        return Freeze(*_native.create_freeze(self._get_connection(), name))

    def list_freezes(self) -> list[Freeze]:
        return [Freeze(*row) for row in _native.list_freezes(self._get_connection())]

    def import_genes(self, path: FilePath) -> int:
        """Replaces the gene annotation with a GFF3, GTF or BED file, and returns the gene count."""
        return _native.import_genes(self._get_connection(), get_path_text(path))

    def withdraw(
        self,
        samples: Names | None = None,
        *,
        batch: str | None = None,
        keep_info: Names | None = None,
        allow_reused_names: bool = False,
        confirm: bool,
    ) -> Withdrawal:
        """Removes samples or a batch for good. `confirm=False` only reports what that would be.

        `keep_info` names the hidden INFO keys to return again, and erases the others. "none"
        erases all of them. An empty list or string is an error.
        """
        if confirm not in (True, False):
            raise InvalidArgumentError(f"confirm={confirm!r} is neither True nor False")
        if isinstance(samples, str) and "," in samples and samples in self.list_samples():
            raise InvalidArgumentError(f'samples="{samples}" is one name or several; pass a list')
        keeps_no_keys = isinstance(keep_info, str) and keep_info == "none"
        kept_keys = None if keeps_no_keys else convert_names(keep_info)
        connection = self._get_connection()
        return Withdrawal(
            *_native.withdraw_data(
                connection,
                convert_withdrawn_names(samples),
                batch,
                not confirm,
                kept_keys,
                keeps_no_keys,
                allow_reused_names,
            )
        )

    def _get_connection(self) -> _native.Connection:
        if self._connection is None:
            raise FidelisError("the client is closed")
        if os.getpid() != self._process_id:
            raise FidelisError("a client does not survive fork(); call connect() in each process")
        return self._connection

    def _make_count_arguments(
        self,
        regions: Names | None,
        samples: Names | None,
        carriers: bool,
        non_reference: bool,
        groups: Groups | None,
        group_column: str | None,
        options: CountOptions,
    ) -> tuple[
        _native.Connection, _native.Selection, _native.CountOptions, _native.ExecutionOptions
    ]:
        check_option_names(options, CountOptions.__optional_keys__)
        connection = self._get_connection()
        freeze = options.get("freeze")
        if group_column is not None and (groups is None or isinstance(groups, Mapping)):
            raise InvalidArgumentError("group_column needs a file or a data frame as groups")
        table = (
            None if groups is None else make_group_table(connection, groups, group_column, freeze)
        )
        return (
            connection,
            make_selection(connection, regions, samples, options),
            _native.CountOptions(carriers, non_reference, make_matrix_options(options), table),
            make_execution_options(options),
        )

    def _open_cursor(
        self,
        regions: Names | None,
        samples: Names | None,
        fields: Names | None,
        options: QueryOptions,
    ) -> _native.Cursor:
        query = make_query(self._get_connection(), regions, samples, fields, options)
        return _native.open_cursor(self._get_connection(), query)


def _format_export_call(arguments: Mapping[str, object]) -> str:
    """Shortens long values, and omits the arguments that do not change the records."""
    shortener = reprlib.Repr()
    shortener.maxstring = shortener.maxother = 200
    texts = [
        f"{name}={shortener.repr(value)}"
        for name, value in arguments.items()
        if value is not None and name not in ("layout", "memory_limit_bytes")
    ]
    return f"export({', '.join(texts)})"


def _finish_scan(cursor: _native.Cursor, stack_level: int = 3) -> dict[str, Any]:
    """Returns the statistics of a scan that has ended, and warns the client method's caller."""
    stats: dict[str, Any] = json.loads(cursor.format_stats())
    for message in cursor.list_warnings():
        warnings.warn(message, stacklevel=stack_level)
    return stats


def _iterate_blocks(cursor: _native.Cursor) -> Generator[Arrays, None, None]:
    stream = cursor.start_stream()
    try:
        header_arrays = cursor.read_header_arrays()
        header_values = {name: values for name, _, values in header_arrays}
        shard = cursor.get_shard()
        # Creating the names of each block would take longer than a worker needs for its share.
        previous_layout = None
        dimensions: dict[str, list[str]] = {}
        while (block := stream.read_deferred_block()) is not None:
            layout, row_arrays = block
            if layout != previous_layout:
                previous_layout = layout
                dimensions = {array.get_name(): array.get_dimensions() for array in row_arrays}
                names = list(dimensions)
                dimensions = {name: axes for name, axes, _ in header_arrays} | dimensions
            arrays = Arrays(shard=shard)
            arrays.update(header_values)
            arrays.update(zip(names, row_arrays, strict=True))  # type: ignore[arg-type]
            arrays.dimensions.update(dimensions)
            del block, row_arrays
            yield arrays
            del arrays
        # BlockIterator adds a frame.
        _finish_scan(cursor, stack_level=4)
    finally:
        # A traceback would keep the scan running through this frame.
        del stream


def connect(config: FilePath | None = None, *, thread_count: int = 0) -> Client:
    """Returns a client for the cluster of a client.toml, by default $FIDELIS_CONFIG."""
    return Client(config, thread_count=thread_count)
