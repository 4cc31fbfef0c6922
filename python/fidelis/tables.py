"""Converts the names, numbers and data frames that users pass."""

import csv
import io
import numbers
import re
from collections.abc import Iterable, Mapping, Sized
from typing import Any, Protocol, TypeGuard, cast

from fidelis import _native
from fidelis.errors import InvalidArgumentError


class DataFrame(Protocol):
    """Of pandas or Polars."""

    @property
    def columns(self) -> Any: ...
    def __getitem__(self, name: Any, /) -> Any: ...


# A comma-separated string, one name per element, or a frame with one column.
Names = str | int | Iterable[str | int] | DataFrame
Table = DataFrame | Mapping[str, Any]
SAMPLE_COLUMN = ("sample", "sampleid", "samplename", "iid", "id", "eid")


def is_data_frame(value: object) -> TypeGuard[DataFrame]:
    return hasattr(value, "columns")


def convert_integer(value: object, parameter_name: str) -> int:
    """R passes every number as a float."""
    if isinstance(value, numbers.Integral) and not isinstance(value, bool):
        return int(value)
    if isinstance(value, float) and value.is_integer() and abs(value) < 2**53:
        return int(value)
    raise InvalidArgumentError(f"{parameter_name}={value!r} is not an integer")


def convert_name(name: object) -> str:
    if isinstance(name, str):
        return name
    try:
        return str(convert_integer(name, "name"))
    except InvalidArgumentError:
        raise InvalidArgumentError(f"the name {name!r} is neither a str nor an integer") from None


def list_column_names(table: Table) -> list[Any]:
    return list(table if isinstance(table, Mapping) else table.columns)


def normalize_column_name(name: object) -> str:
    return re.sub(r"[\W_]", "", str(name)).lower()


def find_uncertain_column_name(names: Names | None) -> str | None:
    """Returns the name of a series, or of a frame's first column, if it may be a list's first line.

    pandas takes that line for the name unless it is told that the list has no header.
    """
    name = None
    if is_data_frame(names):
        name = next(iter(list_column_names(names)), None)
    elif hasattr(names, "dtype"):
        name = getattr(names, "name", None)
    # pandas and Polars generate these.
    if (
        name is None
        or name in ("", "column_0", "column_1")
        or (isinstance(name, numbers.Integral) and name == 0)
    ):
        return None
    return None if normalize_column_name(name) in SAMPLE_COLUMN else str(name)


def make_column_name_error(name: str) -> InvalidArgumentError:
    return InvalidArgumentError(
        f"the column name {name!r} may be the first name of a list without a header; read such"
        " a list with header=None, or pass a list of the column's values"
    )


def check_column_name(names: Names) -> None:
    """Refuses a column name with a digit, except R's V1 and those of tables of relatives."""
    name = find_uncertain_column_name(names)
    if name is None or re.fullmatch(r"v1|i?id[12]", normalize_column_name(name)):
        return
    if re.search(r"\d", name):
        raise make_column_name_error(name)


def find_column(table: Table, names: Iterable[str]) -> list[Any] | None:
    """Returns the first of `names` that the table has. Case and punctuation do not count."""
    columns = {normalize_column_name(key): key for key in list_column_names(table)}
    return next((list(table[columns[name]]) for name in names if name in columns), None)


def convert_names(names: Names | None) -> list[str] | None:
    if names is None:
        return None
    if isinstance(names, str):
        return _native.split_name_list(names)
    if is_data_frame(names):
        columns = list_column_names(names)
        if len(columns) != 1:
            raise InvalidArgumentError(
                f"the data frame has the columns {columns}; pass one of them"
            )
        check_column_name(names)
        return list(map(convert_name, names[columns[0]]))
    check_column_name(names)
    # Bytes would iterate as integers.
    if isinstance(names, Iterable) and not isinstance(names, bytes | bytearray):
        return list(map(convert_name, names))
    return [convert_name(names)]


def convert_withdrawn_names(samples: Names | None) -> list[str] | None:
    names = convert_names(samples)
    if (name := find_uncertain_column_name(samples)) is not None:
        raise make_column_name_error(name)
    return names


def format_cell(value: object) -> str:
    """A missing value and an array become an empty cell."""
    if isinstance(value, Iterable) and not isinstance(value, str):
        return ""
    if isinstance(value, float) and value.is_integer():
        value = int(value)
    text = str(value)
    if not isinstance(value, str) and text in ("None", "nan", "<NA>", "--"):
        return ""
    return text.replace("\n", " ").replace("\r", " ")


def format_frame(table: Table, parameter_name: str) -> str:
    """Returns the header and the rows with tabs, for the reader of files."""
    index_names = [
        name
        for name in getattr(getattr(table, "index", None), "names", ())
        # xarray numbers the rows of this dimension.
        if name not in (None, "variants", *list_column_names(table))
    ]
    if index_names:
        table = cast(Any, table).reset_index(index_names)
    names = list_column_names(table)
    if len(set(names)) < len(names):
        raise InvalidArgumentError(f"{parameter_name} has a repeated name in the columns {names}")
    columns = [table[name] for name in names]
    if any(isinstance(column, str) or not isinstance(column, Sized) for column in columns) or (
        len(set(map(len, columns))) > 1
    ):
        raise InvalidArgumentError(
            f"the columns {names} of {parameter_name} are not sequences of one length"
        )
    text = io.StringIO()
    writer = csv.writer(text, delimiter="\t", lineterminator="\n")
    writer.writerow(map(format_cell, names))
    writer.writerows(zip(*(map(format_cell, column) for column in columns), strict=True))
    return text.getvalue()


def list_group_rows(table: DataFrame, group_column: str | None) -> tuple[list[str], list[str]]:
    """Returns the sample and the group of each row."""
    columns = list_column_names(table)
    samples = find_column(table, SAMPLE_COLUMN)
    if group_column is not None:
        groups = list(table[group_column]) if group_column in columns else None
    else:
        groups = find_column(table, ["group"])
    if samples is None or groups is None:
        raise InvalidArgumentError(
            f"groups has the columns {columns}; expected sample_id or IID, and"
            f" {group_column or 'group, or one that group_column names'}"
        )
    labels = [str(group) if isinstance(group, bool) else convert_name(group) for group in groups]
    return list(map(convert_name, samples)), labels
