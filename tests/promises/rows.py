"""The reference model of docs/reference/matrix.md, "Rows"."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from promises.batches import Record, Region
from promises.inputs import CONTIG_LENGTHS
from promises.queries import Query
from promises.selection import Selection


@dataclass
class MatrixRow:
    span: Region
    ref: str
    alts: list[str]
    is_block: bool
    # By index in the selection: the batch's record, and the row's index of each of its alleles.
    sources: dict[int, tuple[Record, list[int]]] = field(default_factory=dict)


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


def list_rows(query: Query, selection: Selection) -> Iterator[MatrixRow]:
    for contig in CONTIG_LENGTHS:
        regions = [region for region in query.list_regions() if region.contig == contig]
        regions.sort(key=lambda region: region.start)
        rows: dict[object, MatrixRow] = {}
        for batch_index, selected in enumerate(selection):
            found = (r for region in regions for r in selected.batch.find_records(region))
            for record in dict.fromkeys(found):
                if passes_filters(record, query):
                    add_record(rows, query.form, contig, batch_index, record)
        for row in sorted(rows.values(), key=lambda row: row.span.start):
            if any(r.start <= row.span.end and row.span.start <= r.end for r in regions):
                yield row
