"""Tables that a caller gives as a file or as a data frame."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from typing import TYPE_CHECKING, TypeAlias

from fidelis.errors import InvalidArgumentError
from fidelis.query import FilePath, get_path_text

if TYPE_CHECKING:
    import pandas

Table: TypeAlias = "FilePath | pandas.DataFrame"


@contextlib.contextmanager
def open_table_path(table: Table, parameter_name: str) -> Iterator[str]:
    """Yields the path of `table`, which is temporary for a data frame of pandas or Polars."""
    if isinstance(table, str | os.PathLike):
        yield get_path_text(table)
        return
    with tempfile.TemporaryDirectory() as directory:
        path = os.path.join(directory, f"{parameter_name}.tsv")
        if hasattr(table, "to_csv"):
            table.to_csv(path, sep="\t", index=any(table.index.names))
        elif hasattr(table, "write_csv"):
            table.write_csv(path, separator="\t")
        else:
            raise InvalidArgumentError(
                f"{parameter_name} has type {type(table).__name__}, not a path or a data frame"
            )
        yield path
