"""The keyword arguments that select rows, samples and fields."""

import os
from collections.abc import Iterable, Mapping
from typing import Literal, TypedDict, cast

from fidelis import _native
from fidelis.errors import InvalidArgumentError
from fidelis.tables import (
    DataFrame,
    Table,
    convert_integer,
    find_uncertain_column_name,
    format_frame,
    is_data_frame,
    list_group_rows,
    make_column_name_error,
)
from fidelis.tables import Names as Names
from fidelis.tables import convert_names as convert_names

FilePath = str | os.PathLike[str]
# A table of samples and groups, or the samples of each group.
Groups = FilePath | DataFrame | Mapping[str, Iterable[str | int]]
Unlisted = Literal["missing", "reference"]
HalfCall = Literal["error", "haploid", "missing", "reference"]
# A number, or a text such as "0.01:minor".
Bound = float | str
BOUND_NAMES = ("min_af", "max_af", "min_ac", "max_ac", "max_missing_fraction")


class SelectionOptions(TypedDict, total=False):
    """None selects everything; an empty value is an error."""

    regions_file: FilePath | None
    regions_format: Literal["bed", "table"] | None
    genes: Names | None
    samples_file: FilePath | None
    exclude_samples: Names | None
    force_samples: bool
    batches: Names | None
    freeze: str | None
    # (I, N) or "I/N", with I from 1 to N.
    shard: tuple[int, int] | str | None


class ScoreOptions(SelectionOptions, total=False):
    force_variants: bool
    unlisted: Unlisted | None
    apply_filters: Names | None
    min_gq: int | None
    min_dp: int | None
    absent_mask_field: Literal["keep", "mask"] | None
    min_af: Bound | None
    max_af: Bound | None
    min_ac: Bound | None
    max_ac: Bound | None
    max_missing_fraction: float | None
    layout: Literal["auto", "position", "sample"]
    memory_limit_bytes: int | None


class CountOptions(ScoreOptions, total=False):
    # Each is CHROM:POS:REF:ALT or an ID. A table has the columns of a variants file.
    variants: Names | Table | None
    variants_file: FilePath | None
    all_sites: bool


class QueryOptions(CountOptions, total=False):
    # The INFO keys, or whether to return all of them. END, SVLEN and SVTYPE are always returned.
    info: bool | Names
    non_reference: bool
    merge_alleles: bool
    split_alleles: bool
    set_id: str | None


class BatchScanOptions(SelectionOptions, total=False):
    """Those of QueryOptions that apply to the stored records of one batch."""

    info: bool | Names
    non_reference: bool
    apply_filters: Names | None
    layout: Literal["auto", "position", "sample"]
    memory_limit_bytes: int | None


def get_path_text(path: FilePath) -> str:
    """Refuses a NUL, at which the system calls would end the path."""
    text = os.fspath(path)
    if "\0" in os.fsdecode(text):
        raise InvalidArgumentError(f"path={text!r} contains a NUL character")
    return text


def convert_path(path: FilePath | None) -> str | None:
    return None if path is None else get_path_text(path)


def check_option_names(options: Iterable[str], known_names: Iterable[str]) -> None:
    # A misspelled option that was ignored would select the whole matrix.
    if unknown_names := sorted(set(options).difference(known_names)):
        raise TypeError(f"unexpected keyword argument {unknown_names[0]!r}")


def convert_samples(connection: _native.Connection, samples: Names | None) -> list[str] | None:
    """Refuses a series or a frame that is named like a stored sample, which it would omit."""
    names = convert_names(samples)
    column_name = find_uncertain_column_name(samples)
    if column_name is not None and _native.has_sample(connection, column_name):
        raise make_column_name_error(column_name)
    return names


def make_selection(
    connection: _native.Connection,
    regions: Names | None,
    samples: Names | None,
    options: SelectionOptions,
) -> _native.Selection:
    excluded_samples = options.get("exclude_samples")
    if excluded_samples is not None and samples is not None:
        raise InvalidArgumentError("samples and exclude_samples exclude each other")
    selection = _native.Selection()
    if regions is not None:
        # The space keeps a contig such as "100" apart from the preceding position.
        selection.regions = (
            regions if isinstance(regions, str) else ", ".join(convert_names(regions) or [])
        )
    selection.regions_file = convert_path(options.get("regions_file"))
    selection.regions_format = options.get("regions_format")
    selection.gene_names = convert_names(options.get("genes"))
    selection.sample_names = convert_samples(
        connection, excluded_samples if samples is None else samples
    )
    selection.samples_file = convert_path(options.get("samples_file"))
    selection.excludes_samples = excluded_samples is not None
    selection.ignores_unknown_samples = options.get("force_samples", False)
    selection.batch_names = convert_names(options.get("batches"))
    selection.freeze_name = options.get("freeze")
    row_options = cast(CountOptions, options)
    variants = row_options.get("variants")
    if isinstance(variants, Mapping) or is_data_frame(variants):
        selection.variants_frame = format_frame(variants, "variants")
    else:
        selection.variant_names = convert_names(variants)
    selection.variants_file = convert_path(row_options.get("variants_file"))
    selection.ignores_unknown_variants = row_options.get("force_variants", False)
    selection.includes_all_sites = row_options.get("all_sites", False)
    if (shard := options.get("shard")) is not None:
        selection.shard = shard if isinstance(shard, str) else "/".join(convert_names(shard) or [])
    return selection


def convert_unsigned(value: object, parameter_name: str, bit_count: int = 32) -> int | None:
    if value is None:
        return None
    if not 0 <= (number := convert_integer(value, parameter_name)) < 2**bit_count:
        raise InvalidArgumentError(f"{parameter_name}={value} is not from 0 to {2**bit_count - 1}")
    return number


def make_matrix_options(options: ScoreOptions) -> _native.MatrixOptions:
    return _native.MatrixOptions(
        unlisted=options.get("unlisted"),
        filter_names=convert_names(options.get("apply_filters")),
        min_quality=convert_unsigned(options.get("min_gq"), "min_gq"),
        min_depth=convert_unsigned(options.get("min_dp"), "min_dp"),
        absent_mask_field=options.get("absent_mask_field"),
        frequency_bounds={
            name.replace("_", "-"): str(value)
            for name, value in options.items()
            if name in BOUND_NAMES and value is not None
        },
    )


def make_execution_options(options: ScoreOptions) -> _native.ExecutionOptions:
    return _native.ExecutionOptions(
        layout=options.get("layout", "auto"),
        memory_limit_bytes=convert_unsigned(
            options.get("memory_limit_bytes"), "memory_limit_bytes", 64
        ),
    )


def make_group_table(
    connection: _native.Connection, groups: Groups, group_column: str | None, freeze: str | None
) -> _native.GroupTable:
    if isinstance(groups, str | os.PathLike):
        return _native.load_group_table(
            connection, get_path_text(groups), freeze or "", group_column or ""
        )
    if is_data_frame(groups):
        return _native.GroupTable(*list_group_rows(groups, group_column))
    if not isinstance(groups, Mapping):
        raise InvalidArgumentError("groups is not a file, a data frame or a mapping")
    sample_names: list[str] = []
    group_names: list[str] = []
    for group, samples in groups.items():
        if isinstance(samples, str) or not (names := convert_samples(connection, samples)):
            raise InvalidArgumentError(f"groups[{group!r}] is not a list of at least one sample")
        sample_names += names
        group_names += [str(group)] * len(names)
    return _native.GroupTable(sample_names, group_names)


def choose_row_form(options: QueryOptions) -> _native.RowForm:
    if options.get("merge_alleles") and options.get("split_alleles"):
        raise InvalidArgumentError("merge_alleles and split_alleles exclude each other")
    if options.get("split_alleles"):
        return _native.RowForm.SPLIT
    return _native.RowForm.MERGED if options.get("merge_alleles") else _native.RowForm.STORED


def make_query(
    connection: _native.Connection,
    regions: Names | None,
    samples: Names | None,
    fields: Names | None,
    options: QueryOptions,
) -> _native.Query:
    check_option_names(options, QueryOptions.__optional_keys__)
    info = options.get("info", True)
    view_options = _native.ViewOptions(
        field_names=convert_names(fields),
        includes_info=info is not False,
        is_non_reference_only=options.get("non_reference", False),
        row_form=choose_row_form(options),
        matrix=make_matrix_options(options),
    )
    view_options.returns_arrays = True
    view_options.id_format = options.get("set_id")
    if not isinstance(info, bool):
        view_options.info_key_names = convert_names(info)
    return _native.Query(
        selection=make_selection(connection, regions, samples, options),
        options=view_options,
        execution=make_execution_options(options),
    )
