"""The reference model of docs/reference/matrix.md, "Rows"."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from promises.batches import Record, Region
from promises.inputs import CONTIG_LENGTHS
from promises.queries import Query, list_entry_regions
from promises.selection import RefusalError, Selection


@dataclass
class MatrixRow:
    span: Region
    ref: str
    alts: list[str]
    is_block: bool
    # By index in the selection: the batch's record, and the row's index of each of its alleles.
    sources: dict[int, tuple[Record, list[int]]] = field(default_factory=dict)
    # Of a merged row: the alleles that only private records list, and the batches of those records
    # that list no other.
    private_alts: list[str] = field(default_factory=list)
    hidden_batch_indexes: set[int] = field(default_factory=set)


def normalize_allele(ref: str, alt: str) -> tuple[str, str]:
    """The alleles of promises.inputs differ at their first or second base, so POS stays."""
    while min(len(ref), len(alt)) > 1 and ref[-1] == alt[-1]:
        ref, alt = ref[:-1], alt[:-1]
    return ref, alt


def passes_filters(record: Record, query: Query) -> bool:
    return not query.apply_filters or record.filter_name in query.apply_filters.split(",")


def add_record(
    rows: dict[object, MatrixRow], form: str, contig: str, batch_index: int, record: Record
) -> None:
    position = record.position
    if form == "split":
        for alt_index, stored_alt in enumerate([] if record.is_block else record.alts, 1):
            ref, alt = normalize_allele(record.ref, stored_alt)
            row = MatrixRow(Region(contig, position, position + len(ref) - 1), ref, [alt], False)
            indexes = [int(index == alt_index) for index in range(len(record.alts) + 1)]
            rows.setdefault((position, ref, alt), row).sources[batch_index] = record, indexes
        return
    # At one position, promises.inputs has one REF for all SNPs and one for all indels.
    alts = record.alts if form == "stored" or record.is_block else ()
    row = MatrixRow(Region(contig, position, record.end), record.ref, [], record.is_block)
    row = rows.setdefault((position, record.end, record.ref, alts), row)
    row.alts += [alt for alt in record.alts if alt not in row.alts]
    row.sources[batch_index] = record, [0, *(row.alts.index(alt) + 1 for alt in record.alts)]


def format_alleles(contig: str, record: Record) -> list[str]:
    """Returns the normalized CHROM:POS:REF:ALT of each ALT allele."""
    alleles = (normalize_allele(record.ref, alt) for alt in record.alts * (not record.is_block))
    return [f"{contig}:{record.position}:{ref}:{alt}" for ref, alt in alleles]


def format_row_allele(row: MatrixRow) -> str:
    return f"{row.span.contig}:{row.span.start}:{row.ref}:{row.alts[0]}"


def list_shown_alleles(
    records: Iterable[tuple[int, Record]], contig: str, selection: Selection
) -> set[str]:
    """`records` have their batch's index in `selection`."""
    return {
        allele
        for batch_index, record in records
        if not selection[batch_index].is_hidden(record)
        for allele in format_alleles(contig, record)
    }


def find_records(regions: list[Region], selection: Selection) -> list[tuple[int, Record]]:
    return [
        (batch_index, record)
        for batch_index, selected in enumerate(selection)
        for record in dict.fromkeys(r for x in regions for r in selected.batch.find_records(x))
    ]


def match_variants(query: Query, selection: Selection) -> set[str]:
    """Returns the alleles that `query.variants` select. Raises RefusalError."""
    alleles: set[str] = set()
    for entry in query.variants:
        name = entry.split()[0]
        matches = {
            allele
            for region in list_entry_regions(entry)
            for records in [find_records([region], selection)]
            for shown_alleles in [list_shown_alleles(records, region.contig, selection)]
            for _, record in records
            for allele in format_alleles(region.contig, record)
            if name in (allele, record.identifier) and allele in shown_alleles
        }
        if not matches and not query.force_variants:
            raise RefusalError("listed variants are in no batch")
        alleles |= matches
    return alleles


def hide_private_alleles(row: MatrixRow, selection: Selection) -> None:
    records = {index: record for index, (record, _) in row.sources.items()}
    shown = {alt for i, r in records.items() if not selection[i].is_hidden(r) for alt in r.alts}
    row.private_alts = [alt for alt in row.alts if alt not in shown]
    row.alts = [alt for alt in row.alts if alt in shown]
    for index, record in records.items():
        indexes = [row.alts.index(alt) + 1 if alt in shown else 0 for alt in record.alts]
        row.sources[index] = record, [0, *indexes]
        if selection[index].is_hidden(record) and shown.isdisjoint(record.alts):
            row.hidden_batch_indexes.add(index)


def list_rows(query: Query, selection: Selection) -> Iterator[MatrixRow]:
    alleles = match_variants(query, selection)
    for contig in CONTIG_LENGTHS:
        regions = [region for region in query.list_regions() if region.contig == contig]
        regions.sort(key=lambda region: region.start)
        rows: dict[object, MatrixRow] = {}
        records = [r for r in find_records(regions, selection) if passes_filters(r[1], query)]
        for batch_index, record in records:
            add_record(rows, query.form, contig, batch_index, record)
        for row in sorted(rows.values(), key=lambda row: row.span.start):
            if all(selection[i].is_hidden(record) for i, (record, _) in row.sources.items()):
                continue
            if query.form == "merge":
                hide_private_alleles(row, selection)
            if query.variants and format_row_allele(row) not in alleles:
                continue
            if any(r.start <= row.span.end and row.span.start <= r.end for r in regions):
                yield row
