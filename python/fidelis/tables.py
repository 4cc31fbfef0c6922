"""Converts the names, numbers and data frames that users pass."""

import numbers
import re
from collections.abc import Iterable, Mapping
from typing import Any, Protocol, TypeGuard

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
ALLELE_COLUMNS = (("chrom", "chr", "chromosome"), ("pos", "position", "bp"), ("ref",), ("alt",))
ID_COLUMN = ("variant", "variantid", "snp", "id", "rsid")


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


def find_column(table: Table, names: Iterable[str]) -> list[Any] | None:
    """Returns the first of `names` that the table has. Case and punctuation do not count."""
    columns = {re.sub(r"[\W_]", "", str(key)).lower(): key for key in list_column_names(table)}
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
        return list(map(convert_name, names[columns[0]]))
    # Bytes would iterate as integers.
    if isinstance(names, Iterable) and not isinstance(names, bytes | bytearray):
        return list(map(convert_name, names))
    return [convert_name(names)]


def convert_variants(variants: Names | Table | None) -> list[str] | None:
    if not isinstance(variants, Mapping) and not is_data_frame(variants):
        return convert_names(variants)
    columns = [column for names in ALLELE_COLUMNS if (column := find_column(variants, names))]
    if len(columns) == len(ALLELE_COLUMNS):
        return [":".join(map(convert_name, row)) for row in zip(*columns, strict=True)]
    if (ids := find_column(variants, ID_COLUMN)) is not None:
        return convert_names(ids)
    raise InvalidArgumentError(
        f"variants has the columns {list_column_names(variants)}; expected a row with CHROM, POS,"
        " REF and ALT, or with ID"
    )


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
