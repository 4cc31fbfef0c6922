"""The extension module, whose source is in python/native/."""

import enum
from typing import Any

from numpy.typing import NDArray

from fidelis.results import NamedArray

UNDECLARED_BATCH_WARNING: str

class Connection: ...

class Selection:
    regions: str | None
    regions_file: str | None
    regions_format: str | None
    gene_names: list[str] | None
    sample_names: list[str] | None
    samples_file: str | None
    excludes_samples: bool
    ignores_unknown_samples: bool
    batch_names: list[str] | None
    freeze_name: str | None
    shard: str | None
    variant_names: list[str] | None
    variants_file: str | None
    variants_frame: str | None
    ignores_unknown_variants: bool
    includes_all_sites: bool

class Shard:
    digest: str

class MatrixOptions:
    def __init__(
        self,
        unlisted: str | None,
        filter_names: list[str] | None,
        min_quality: int | None,
        min_depth: int | None,
        absent_mask_field: str | None,
        frequency_bounds: dict[str, str],
    ) -> None: ...

class RowForm(enum.Enum):
    STORED = 0
    MERGED = 1
    SPLIT = 2

class ViewOptions:
    info_key_names: list[str] | None
    id_format: str | None
    returns_arrays: bool
    def __init__(
        self,
        field_names: list[str] | None,
        includes_info: bool,
        is_non_reference_only: bool,
        row_form: RowForm,
        matrix: MatrixOptions,
    ) -> None: ...

class ExecutionOptions:
    def __init__(self, layout: str, memory_limit_bytes: int | None) -> None: ...

class Query:
    def __init__(
        self,
        selection: Selection,
        options: ViewOptions,
        execution: ExecutionOptions,
    ) -> None: ...
    def configure_export(
        self, path: str, output_type: str, half_call: str | None, command: str, version: str
    ) -> None: ...

class DeferredArray:
    def get_name(self) -> str: ...
    def get_dimensions(self) -> list[str]: ...
    def convert_array(self) -> NDArray[Any]: ...

class BlockStream:
    def read_next_block(self) -> list[NamedArray] | None: ...
    def read_deferred_block(self) -> tuple[bytes, list[DeferredArray]] | None: ...

# The name, whether a cell has one value, the buffers, and the fields of RowLayout for each row.
RaggedParts = tuple[str, bool, list[NDArray[Any]], NDArray[Any]]

class BatchStream:
    def read_batch_rows(
        self,
    ) -> tuple[int, list[tuple[str, DeferredArray]], list[RaggedParts]] | None: ...

class BatchCursor:
    def __init__(self, connection: Connection, query: Query, /) -> None: ...
    def read_contig_arrays(self) -> list[NamedArray]: ...
    def read_batch_header(self, batch_index: int, /) -> tuple[str, list[NamedArray]]: ...
    def start_stream(self) -> BatchStream: ...
    def list_warnings(self) -> list[str]: ...
    def get_shard(self) -> Shard | None: ...

class TableStream:
    blocks: BlockStream
    fields: list[tuple[str, str, bool]]
    shard: Shard | None
    def list_warnings(self) -> list[str]: ...

class GroupTable:
    def __init__(self, sample_names: list[str], group_names: list[str], /) -> None: ...

class CountOptions:
    def __init__(
        self,
        lists_carriers: bool,
        is_non_reference_only: bool,
        matrix: MatrixOptions,
        groups: GroupTable | None,
    ) -> None: ...

class Cursor:
    def read_header_arrays(self) -> list[NamedArray]: ...
    def read_all_rows(self) -> list[tuple[str, list[str], DeferredArray]]: ...
    def start_stream(self) -> BlockStream: ...
    def write_file(
        self, path: str, output_type: str, allows_ploidy_conflicts: bool, index_type: str, /
    ) -> None: ...
    def list_warnings(self) -> list[str]: ...
    def get_shard(self) -> Shard | None: ...
    def format_stats(self) -> str: ...

# The allele count, and each array's value type, vector length and need of a mask.
Extents = tuple[int, dict[str, tuple[int, int, bool]]]
# Zero-based, half-open ranges by contig.
Ranges = dict[str, list[tuple[int, int]]]

KeyVersions = dict[str, tuple[int, bool]]
# As DatasetPlan in src/query/output/arrays/dataset_plan.h.
DatasetPlan = tuple[
    bytes,
    list[str],
    list[str],
    KeyVersions,
    list[float],
    bool,
    bytes | None,
    set[int],
    list[str],
    dict[str, bytes],
    list[str],
]

class RowIndex:
    # The fields of fidelis.dataset.RowChunk.
    chunks: list[tuple[Ranges, int, int, int, int]]
    extents: Extents
    warnings: list[str]
    header_arrays: list[NamedArray]
    empty_arrays: list[NamedArray]
    key_names: dict[str, str]
    computed_array_names: set[str]
    batch_names: list[str]
    plan: DatasetPlan
    sample_names: list[str]

def index_rows(connection: Connection, query: Query, chunk_row_count: int, /) -> RowIndex: ...
def read_row_chunk(
    connection: Connection,
    query: Query,
    regions: Ranges,
    extents: Extents,
    plan: DatasetPlan,
    array_names: set[str],
    /,
) -> tuple[list[NamedArray], bool]: ...
def open_connection(config_path: str, thread_count: int, /) -> Connection: ...
def estimate_query(connection: Connection, query: Query, path: str, /) -> str: ...
def open_cursor(connection: Connection, query: Query, /) -> Cursor: ...
def split_name_list(text: str, /) -> list[str]: ...
def ingest_batch(
    connection: Connection,
    batch_name: str,
    paths: list[str],
    position_fields: list[str] | None,
    allows_reused_names: bool,
    unlisted: str | None,
    callable_path: str | None,
    part: tuple[int, int] | None,
    commits_at_eof: bool,
    /,
) -> tuple[int, int, bool]: ...
def commit_ingest(connection: Connection, batch_name: str, /) -> tuple[int, int, bool]: ...
def abort_ingest(connection: Connection, batch_name: str, /) -> bool: ...
def list_samples(connection: Connection, selection: Selection, /) -> list[str]: ...
def has_sample(connection: Connection, name: str, /) -> bool: ...
def list_batches(
    connection: Connection, selection: Selection, /
) -> list[tuple[str, int, int, int, list[str], str | None, int]]: ...
def create_freeze(connection: Connection, name: str, /) -> tuple[str, list[str], int]: ...
def list_freezes(connection: Connection, /) -> list[tuple[str, list[str], int]]: ...
def withdraw_data(
    connection: Connection,
    sample_names: list[str] | None,
    batch_name: str | None,
    is_dry_run: bool,
    kept_info_keys: list[str] | None,
    keeps_no_info_keys: bool,
    allows_reused_names: bool,
    /,
) -> tuple[int, list[str], list[str], list[str]]: ...
def check_export_path(path: str, output_type: str, selection: Selection, /) -> None: ...
def import_genes(connection: Connection, path: str, /) -> int: ...
def load_group_table(
    connection: Connection, path: str, freeze_name: str, group_column: str, /
) -> GroupTable: ...
def stream_calls(
    connection: Connection,
    selection: Selection,
    field_names: list[str] | None,
    matrix: MatrixOptions,
    execution: ExecutionOptions,
    /,
) -> TableStream: ...
def stream_counts(
    connection: Connection,
    selection: Selection,
    options: CountOptions,
    execution: ExecutionOptions,
    /,
) -> TableStream: ...
def count_alleles(
    connection: Connection,
    selection: Selection,
    options: CountOptions,
    execution: ExecutionOptions,
    /,
) -> tuple[list[NamedArray], Shard | None]: ...
def count_samples(
    connection: Connection,
    selection: Selection,
    matrix: MatrixOptions,
    execution: ExecutionOptions,
    /,
) -> tuple[list[NamedArray], Shard | None]: ...
def compute_scores(
    connection: Connection,
    selection: Selection,
    matrix: MatrixOptions,
    execution: ExecutionOptions,
    /,
) -> tuple[tuple[list[NamedArray], Shard | None], str]: ...
