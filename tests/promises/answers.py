"""Computes the answer that the documents promise for a query."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator

from promises.batches import split_call
from promises.cells import OTHER_ROW_ORIGINS, UNDEFINED_ORIGINS, Cell, list_cells
from promises.queries import SAMPLE_SUMS, Query
from promises.rows import MatrixRow, list_rows
from promises.sample_sums import compute_sample_sums
from promises.selection import RefusalError, Selection
from promises.site_columns import compute_site_columns
from promises.tables import (
    CONSISTENT_AF,
    COUNT_COLUMNS,
    SITE_COLUMNS,
    Table,
    format_cell,
    format_pgen_call,
    has_site_columns,
)


class RowCells:
    """A row's cells by sample name, in the order of batch and input, and their tallies."""

    def __init__(self, row: MatrixRow, cells: dict[str, Cell], contig_samples: list[str]) -> None:
        """`contig_samples` are the names of those that have the row's contig."""
        self.contig_samples = contig_samples
        self.row, self.cells = row, cells
        self.identity = f"{row.span.contig} {row.span.start} {row.ref} {','.join(row.alts)}"
        self.call_counts = Counter((origin, fields["GT"]) for origin, fields in cells.values())
        self.origin_counts: Counter[str] = Counter()
        allele_counts: Counter[str] = Counter()
        for (origin, genotype), count in self.call_counts.items():
            self.origin_counts[origin] += count
            for allele in split_call(genotype):
                allele_counts[allele] += count
        self.alt_counts = [allele_counts[str(index + 1)] for index in range(len(row.alts))]
        self.allele_number = allele_counts.total() - allele_counts["."]
        self.unlisted_count = sum(self.origin_counts[o] for o in ("unlisted", *UNDEFINED_ORIGINS))
        self.other_row_count = sum(self.origin_counts[origin] for origin in OTHER_ROW_ORIGINS)
        omitted_counts = [int(f["OMITTED"]) for _, f in cells.values() if "OMITTED" in f]
        self.omitted_allele_count = sum(omitted_counts)
        self.bounds_frequency = not any(
            self.origin_counts[o] for o in (*UNDEFINED_ORIGINS, "untested")
        )
        self.defines_frequency = self.bounds_frequency and not omitted_counts

    def list_possible_values(self, name: str, *, is_minor: bool) -> list[float]:
        """Returns the two ends of the value's range, or nothing for an AF without AN."""
        if name == "max-missing-fraction":
            tested_samples = self.contig_samples or list(self.cells)
            total = len(tested_samples)
            missing_count = sum("." in self.cells[sample][1]["GT"] for sample in tested_samples)
            return [missing_count / total, max(0, missing_count - self.other_row_count) / total]
        copy_count = sum(self.alt_counts)
        if name.endswith("-ac") and not is_minor:
            return [copy_count, math.inf if self.origin_counts["other-row"] else copy_count]
        if name.endswith("-af") and not self.allele_number:
            return []
        totals = [self.allele_number, self.allele_number + self.omitted_allele_count]
        divisors = totals if name.endswith("-af") else [1, 1]
        if not is_minor:
            return [copy_count / divisor for divisor in divisors]
        alternates = [min(self.alt_counts) / divisor for divisor in divisors]
        references = [(n - copy_count) / d for n, d in zip(totals, divisors, strict=True)]
        limit = 0.5 if name.endswith("-af") else math.inf
        return [min(*alternates, *references), min(max(alternates), max(references), limit)]

    def judge_bound(self, name: str, text: str) -> set[bool]:
        """Returns the verdicts at the ends of the value's range."""
        limit, _, suffix = text.partition(":")
        values = self.list_possible_values(name, is_minor=suffix == "minor")
        is_minimum = name.startswith("min")
        return {v >= float(limit) if is_minimum else v <= float(limit) for v in values} or {False}

    def is_selected(self, query: Query) -> bool:
        """Raises RefusalError."""
        if sum(self.alt_counts) == 0 and (query.non_reference or query.command == "calls"):
            return False
        if query.bounds and self.row.is_block:
            return False
        refusal = RefusalError(f"{self.row.span.contig}:{self.row.span.start},")
        bounds = query.bounds.items()
        frequency_bounds = {(n, text) for n, text in bounds if n.endswith("-af") or ":" in text}
        verdicts = [self.judge_bound(*bound) for bound in bounds - frequency_bounds]
        if {False} in verdicts:
            return False
        if frequency_bounds and not self.bounds_frequency:
            raise refusal
        verdicts += [self.judge_bound(*bound) for bound in frequency_bounds]
        if {False} in verdicts:
            return False
        if {False, True} in verdicts or (query.output == "pgen" and self.other_row_count):
            raise refusal
        return True

    def get_tallies(self) -> dict[str, str]:
        tallies = {"AC": ",".join(map(str, self.alt_counts)), "AN": str(self.allele_number)}
        if self.allele_number and self.defines_frequency:
            tallies["AF"] = CONSISTENT_AF
        return {**tallies, "N_UNLISTED": str(self.unlisted_count)}

    def list_carriers(self) -> list[str]:
        return [name for name, (_, fields) in self.cells.items() if "1" in fields["GT"]]

    def format_count_columns(self) -> list[str]:
        counts: Counter[str] = Counter()
        for (origin, genotype), count in self.call_counts.items():
            called = "".join(sorted(split_call(genotype))).replace(".", "")
            names = {"": "N_MISSING", "1": "N_HEMI", "01": "N_HET", "11": "N_HOM"}
            is_unlisted = origin in ("unlisted", *UNDEFINED_ORIGINS)
            counts["N_UNLISTED" if is_unlisted else names.get(called, "N_NONCARRIER")] += count
        counts["N_DERIVED"] = self.origin_counts["derived"]
        counts["N_ASSUMED"] = self.origin_counts["assumed"]
        values = {"AF": ".", "END": str(self.row.span.end), **self.get_tallies()}
        values["CARRIERS"] = ",".join(self.list_carriers()) or "."
        return [values.get(name, str(counts[name])) for name in COUNT_COLUMNS]


def list_sample_names(selection: Selection) -> list[str]:
    return [name for selected in selection for name in selected.list_sample_names()]


def compute_row_cells(row: MatrixRow, query: Query, selection: Selection) -> RowCells:
    cells = [c for index, part in enumerate(selection) for c in list_cells(row, index, part, query)]
    has_contig = [
        part.batch.get_ploidy(row.span.contig, index) is not None
        for part in selection
        for index in part.sample_indexes
    ]
    names = list_sample_names(selection)
    return RowCells(
        row, dict(zip(names, cells, strict=True)), list(itertools.compress(names, has_contig))
    )


def find_refusal(query: Query, selection: Selection) -> RefusalError | None:
    """Returns the error of the first row that fails."""
    try:
        for _ in iterate_rows(query, selection, is_failed=False):
            pass
    except RefusalError as error:
        return error
    return None


def lacks_required_carrier(row: MatrixRow, query: Query, selection: Selection) -> bool:
    """Such a row is dropped whatever a mask does to its absent cells, so none is refused."""
    if not query.non_reference:
        return False
    calls = (
        fields["GT"]
        for index in row.sources
        for _, fields in list_cells(row, index, selection[index], query)
    )
    return not any(call.strip("0./|") for call in calls)


def iterate_rows(query: Query, selection: Selection, is_failed: bool) -> Iterator[RowCells]:
    try:
        for row in list_rows(query, selection):
            if lacks_required_carrier(row, query, selection):
                continue
            row_cells = compute_row_cells(row, query, selection)
            if row_cells.is_selected(query):
                yield row_cells
    except RefusalError:
        if not is_failed:
            raise


def list_view_columns(query: Query, selection: Selection) -> list[str]:
    samples = query.samples or list_sample_names(selection)
    return [*SITE_COLUMNS * has_site_columns(query), *samples]


def compute_view(query: Query, selection: Selection, rows: Iterator[RowCells]) -> Table:
    table = Table(list_view_columns(query, selection))
    samples, field_names = query.samples or list_sample_names(selection), query.list_fields()
    for row in rows:
        cells = [row.cells[name][1] for name in samples]
        if query.output == "pgen":
            values = [format_pgen_call(fields["GT"]) for fields in cells]
        else:
            values = [format_cell(fields, field_names) for fields in cells]
        if has_site_columns(query):
            values[:0] = compute_site_columns(row.row, selection, query, row.get_tallies())
        table.rows.append((row.identity, values))
    return table


def compute_batch_listing(selection: Selection) -> Table:
    table = Table(["samples", "sites", "withdrawn"])
    for selected in selection:
        site_count = sum(map(len, selected.batch.records.values()))
        counts = (len(selected.sample_indexes), site_count, len(selected.state.withdrawn_samples))
        table.rows.append((selected.state.name, list(map(str, counts))))
    return table


def compute_answer(query: Query, selection: Selection, is_failed: bool = False) -> Table:
    """Raises RefusalError, or with `is_failed` returns the rows before the refused one."""
    if query.command == "samples":
        return Table([], [(name, []) for name in list_sample_names(selection)])
    if query.command == "batches":
        return compute_batch_listing(selection)
    if query.command == "admin list-damage":
        return Table([])
    rows = iterate_rows(query, selection, is_failed)
    if query.command in SAMPLE_SUMS:
        samples = query.samples or list_sample_names(selection)
        return compute_sample_sums(query, samples, ((row.row, row.cells) for row in rows))
    if query.command == "view":
        return compute_view(query, selection, rows)
    if query.command == "count":
        return Table(list(COUNT_COLUMNS), [(r.identity, r.format_count_columns()) for r in rows])
    table = Table(query.list_fields())
    for row in rows:
        for name in row.list_carriers():
            values = [row.cells[name][1].get(field_name, ".") for field_name in table.columns]
            table.rows.append((f"{row.identity} {name}", values))
    return table
