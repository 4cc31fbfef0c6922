"""Calls and counts as Arrow record batches. Only this module needs pyarrow."""

import itertools
import warnings
from collections.abc import Iterator

import numpy as np

from fidelis import _native
from fidelis.block_iterator import BlockIterator
from fidelis.errors import InvalidArgumentError
from fidelis.results import NamedArray, make_count_table

try:
    import pyarrow as pa
except ImportError as error:
    raise ImportError("calls() and scan_counts() need the package pyarrow") from error

FIXED_CALL_COLUMNS = [
    ("CHROM", "string", False),
    ("POS", "int64", False),
    ("REF", "string", False),
    ("ALT", "string", False),
    ("SAMPLE", "string", False),
]


def iterate_blocks(stream: _native.TableStream) -> Iterator[list[NamedArray]]:
    try:
        while (block := stream.blocks.read_next_block()) is not None:
            yield block
        for message in stream.list_warnings():
            warnings.warn(message, stacklevel=4)
    finally:
        # A traceback would keep the query running through this frame.
        del stream


def make_metadata(stream: _native.TableStream) -> dict[str, str]:
    return {} if stream.shard is None else {"snapshot_digest": stream.shard.digest}


def take_array(data_type: pa.DataType, length: int, buffers: Iterator[pa.Buffer]) -> pa.Array:
    own_buffers = list(itertools.islice(buffers, data_type.num_buffers))
    children = None
    if pa.types.is_list(data_type):
        value_count = int(np.frombuffer(own_buffers[1], np.int32)[-1])
        children = [take_array(data_type.value_type, value_count, buffers)]
    return pa.Array.from_buffers(data_type, length, own_buffers, children=children)


def make_encoding_error(column_name: str, cause: Exception) -> InvalidArgumentError:
    return InvalidArgumentError(
        f"column {column_name} has stored text that is not UTF-8, which Arrow requires; "
        f"use read(), count() or the command line: {cause}"
    )


def convert_calls(schema: pa.Schema, block: list[NamedArray]) -> pa.RecordBatch:
    # The second buffer has the offsets of CHROM.
    row_count = len(block[1][2].view(np.int32)) - 1
    buffers = (pa.py_buffer(values) for _, _, values in block)
    columns = [take_array(field.type, row_count, buffers) for field in schema]
    for name, column in zip(schema.names, columns, strict=True):
        try:
            column.validate(full=True)
        except pa.ArrowInvalid as error:
            raise make_encoding_error(name, error) from error
    return pa.RecordBatch.from_arrays(columns, schema=schema)


def read_calls(stream: _native.TableStream) -> pa.RecordBatchReader:
    fields = []
    for name, alias, is_list in FIXED_CALL_COLUMNS + stream.fields:
        data_type = pa.type_for_alias(alias)
        fields.append((name, pa.list_(data_type) if is_list else data_type))
    schema = pa.schema(fields, make_metadata(stream))
    batches = BlockIterator(convert_calls(schema, block) for block in iterate_blocks(stream))
    return pa.RecordBatchReader.from_batches(schema, batches)


def convert_counts(block: list[NamedArray], has_carriers: bool) -> pa.RecordBatch:
    columns = {}
    for name, values in make_count_table(block, has_carriers).items():
        text_type = pa.list_(pa.string()) if name == "CARRIERS" else pa.string()
        try:
            columns[name] = pa.array(values, text_type if values.dtype == object else None)
        except UnicodeEncodeError as error:
            raise make_encoding_error(name, error) from error
    return pa.RecordBatch.from_pydict(columns)


def read_counts(stream: _native.TableStream, has_carriers: bool) -> pa.RecordBatchReader:
    batches = BlockIterator(convert_counts(block, has_carriers) for block in iterate_blocks(stream))
    # The first block is empty, and gives the schema.
    schema = next(batches).schema.with_metadata(make_metadata(stream))
    return pa.RecordBatchReader.from_batches(schema, batches)
