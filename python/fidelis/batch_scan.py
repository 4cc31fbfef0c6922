"""The results of Client.scan_batches()."""

import warnings
from collections.abc import Generator
from typing import TYPE_CHECKING, Any

from fidelis import _native
from fidelis.deferred_arrays import DeferredArrayDict
from fidelis.ragged_array import RaggedArray


class BatchRows(DeferredArrayDict):
    """Consecutive records of one batch, by VCF Zarr names. Each `call_` value is a RaggedArray."""

    def __init__(self, batch_name: str, snapshot_digest: str | None = None) -> None:
        super().__init__()
        self.batch_name = batch_name
        self.snapshot_digest = snapshot_digest
        """With `shard=`, a value that is equal for shards that fit together."""

    if TYPE_CHECKING:

        def __getitem__(self, name: str) -> Any: ...


class _RowsFactory:
    """Creates the header arrays once, for all results of their batch."""

    def __init__(self, cursor: _native.BatchCursor) -> None:
        self._cursor = cursor
        self._contig_arrays = cursor.read_contig_arrays()
        shard = cursor.get_shard()
        self._snapshot_digest = None if shard is None else shard.digest
        self._headers: dict[int, tuple[str, dict[str, Any]]] = {}

    def make_rows(
        self, batch_index: int, sites: list[tuple[str, Any]], fields: "list[_native.RaggedParts]"
    ) -> BatchRows:
        if batch_index not in self._headers:
            batch_name, batch_arrays = self._cursor.read_batch_header(batch_index)
            header = {name: values for name, _, values in batch_arrays + self._contig_arrays}
            self._headers[batch_index] = batch_name, header
        batch_name, header = self._headers[batch_index]
        arrays: dict[str, Any] = header | dict(sites)
        for name, is_scalar, buffers, layouts in fields:
            arrays[name] = RaggedArray(buffers, layouts, len(header["sample_id"]), is_scalar)
        rows = BatchRows(batch_name, self._snapshot_digest)
        rows.update(arrays)
        return rows


def iterate_batch_rows(cursor: _native.BatchCursor) -> Generator[BatchRows, None, None]:
    stream = cursor.start_stream()
    try:
        factory = _RowsFactory(cursor)
        while (block := stream.read_batch_rows()) is not None:
            yield factory.make_rows(*block)
            del block
        for message in cursor.list_warnings():
            # BlockIterator adds a frame.
            warnings.warn(message, stacklevel=3)
    finally:
        # A traceback would keep the scan running through this frame.
        del stream
