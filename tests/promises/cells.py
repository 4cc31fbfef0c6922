"""The reference model of docs/reference/matrix.md: absent cells, masks and remapped values."""

import re
from dataclasses import replace
from functools import cache, lru_cache

from promises.batches import Record, Region, split_call
from promises.queries import Query
from promises.rows import MatrixRow, normalize_allele, passes_filters
from promises.selection import RefusalError, SelectedBatch
from promises.shifts import find_haplotype_carriers

# The origin and the FORMAT values. The origin is "stored", "derived", "assumed", "missing",
# "unlisted", "untested" for a stored cell without an AF, or one of UNDEFINED_ORIGINS. The value
# OMITTED of a missing or unlisted cell counts the alleles that AN leaves out selectively.
Cell = tuple[str, dict[str, str]]

NO_CALL = {"GT": "./."}
MISSING: Cell = ("missing", NO_CALL)
UNLISTED: Cell = ("unlisted", NO_CALL)
UNDEFINED: Cell = ("undefined", NO_CALL)
# The batch has the row's allele, or only other alleles of its position, in another row.
OTHER_ROW_ORIGINS = ("other-row", "other-alleles")
# Of unlisted cells that refuse every bound of AF.
UNDEFINED_ORIGINS = ("undefined", *OTHER_ROW_ORIGINS)


class AbsentFieldError(RefusalError):
    """A query uses a call of `record`, which lacks the field of a mask."""

    def __init__(self, record: Record) -> None:
        super().__init__("give --absent-mask-field keep")
        self.record = record


def make_omitted_cell(origin: str, allele_count: int) -> Cell:
    return origin, {**NO_CALL, "OMITTED": str(allele_count)}


def get_masked_fields(record: Record, sample_index: int, query: Query) -> dict[str, str]:
    fields = record.get_fields(sample_index)
    for name, minimum in (("GQ", query.min_gq), ("DP", query.min_dp)):
        if not minimum or (name not in fields and query.absent_mask_field == "keep"):
            continue
        if name not in fields and not query.absent_mask_field and fields["GT"].strip("./"):
            raise AbsentFieldError(record)
        if fields.get(name, ".") == "." or int(fields[name]) < minimum:
            fields["GT"] = "/".join("." * len(split_call(fields["GT"])))
    return fields


@cache
def remap_call(genotype: str, row_indexes: tuple[int, ...]) -> str:
    return re.sub(r"\d+", lambda match: str(row_indexes[int(match[0])]), genotype)


def remap_fields(fields: dict[str, str], row_indexes: list[int], row: MatrixRow) -> dict[str, str]:
    if row_indexes == list(range(len(row.alts) + 1)):
        return fields
    fields["GT"] = remap_call(fields["GT"], tuple(row_indexes))
    # The record's index of each allele of the row.
    alleles = [row_indexes.index(i) if i in row_indexes else None for i in range(len(row.alts) + 1)]
    pairs = [
        None if a is None or b is None else max(a, b) * (max(a, b) + 1) // 2 + min(a, b)
        for index, b in enumerate(alleles)
        for a in alleles[: index + 1]
    ]
    is_haploid = len(split_call(fields["GT"])) == 1
    for name, indexes in (("AD", alleles), ("PL", alleles if is_haploid else pairs)):
        if fields.get(name, ".") != ".":
            values = fields[name].split(",")
            fields[name] = ",".join("." if index is None else values[index] for index in indexes)
    return fields


def has_zero_depth(record: Record, sample_index: int) -> bool:
    return record.get_fields(sample_index).get("DP") == "0"


def derive_non_carrier(
    records: list[Record], sample_index: int, query: Query, *, has_blocks: bool
) -> Cell:
    """Rule 2."""
    if has_blocks and any(has_zero_depth(record, sample_index) for record in records):
        return MISSING
    calls = [split_call(get_masked_fields(r, sample_index, query)["GT"]) for r in records]
    called_count = min(len(call) - call.count(".") for call in calls)
    call = "0" * called_count + "." * (len(calls[0]) - called_count)
    return ("derived", {"GT": "/".join(call)}) if called_count else MISSING


def is_called_in(record: Record, sample_index: int, query: Query) -> bool:
    if not passes_filters(record, query):
        return False
    return "." not in get_masked_fields(record, sample_index, query)["GT"]


def carries_overlapping_allele(
    records: list[Record], span: Region, sample_index: int, *, is_indel_row: bool
) -> bool:
    """A SNP does not overlap an indel."""
    return any(
        record.position + len(ref) > span.start and not (is_indel_row and len(ref) == len(alt))
        for record in records
        for allele in split_call(record.get_fields(sample_index)["GT"])
        if allele not in ".0"
        for ref, alt in [normalize_allele(record.ref, record.alts[int(allele) - 1])]
    )


def has_indel(row: MatrixRow) -> bool:
    return any(len(alt) != len(row.ref) for alt in row.alts)


def derive_from_blocks(
    records: list[Record],
    span: Region,
    sample_index: int,
    query: Query,
    *,
    is_indel_row: bool = False,
    is_rule_2: bool = False,
) -> Cell:
    """Rules 3 and 4. Under rule 2, a carrier of an overlapping allele is a non-carrier too."""
    covered_end = span.start - 1
    called_records = [
        record
        for record in records
        if is_called_in(record, sample_index, query) and not has_zero_depth(record, sample_index)
    ]
    for record in called_records:
        if record.position <= covered_end + 1:
            covered_end = max(covered_end, record.end)
    if covered_end < span.end:
        return MISSING
    sources = [record.get_fields(sample_index) for record in called_records]
    ploidy = len(split_call(sources[0]["GT"]))
    if not is_rule_2 and carries_overlapping_allele(
        records, span, sample_index, is_indel_row=is_indel_row
    ):
        return make_omitted_cell("missing", ploidy)
    fields = {"GT": "/".join("0" * ploidy)}
    for name in ("GQ", "DP"):
        values = [source[name] for source in sources if source.get(name, ".") != "."]
        fields[name] = min(values, key=int, default=".")
    return "derived", fields


def covers_span(record: Record, span: Region) -> bool:
    return record.position <= span.start and span.end <= record.end


@lru_cache(maxsize=64)
def derive_inside_block(
    block: Record, contig: str, sample_indexes: tuple[int, ...], mask: tuple[int, int, str]
) -> list[Cell]:
    """These cells are the same for all rows inside `block`, so the cache saves most of the time."""
    span = Region(contig, block.position, block.end)
    query = Query("view", min_gq=mask[0], min_dp=mask[1], absent_mask_field=mask[2])
    return [derive_from_blocks([block], span, index, query) for index in sample_indexes]


def list_unlisted_cells(
    records: list[Record], row: MatrixRow, selected: SelectedBatch, query: Query
) -> list[Cell]:
    """Rule 5."""
    batch, contig, indexes = selected.batch, row.span.contig, selected.sample_indexes
    policy = query.unlisted or selected.state.unlisted
    if policy != "reference":
        return [UNLISTED if policy else UNDEFINED] * len(indexes)
    has_known_ploidy = contig != "chrY" or any(
        ploidy and name not in selected.state.withdrawn_samples
        for name, ploidy in zip(batch.sample_names, batch.y_ploidies, strict=True)
    )
    ploidies = [batch.get_ploidy(contig, index) or 0 for index in indexes]
    # Every batch has records on chr1, and only chrY can be callable without any.
    if not batch.records[contig] or not batch.is_callable(row.span):
        if not any(ploidies):
            return [UNLISTED] * len(indexes)
        return [make_omitted_cell("unlisted", ploidy) for ploidy in ploidies]
    if not has_known_ploidy:
        return [UNDEFINED] * len(indexes)
    if not records and contig != "chrY":
        return [("assumed", {"GT": "0/0"})] * len(indexes)
    if not all(passes_filters(record, query) for record in records):
        return [make_omitted_cell("missing", ploidy) for ploidy in ploidies]
    cells: list[Cell] = []
    for index, ploidy in zip(indexes, ploidies, strict=True):
        if not ploidy or not all(is_called_in(record, index, query) for record in records):
            cells.append(MISSING)
        elif carries_overlapping_allele(records, row.span, index, is_indel_row=has_indel(row)):
            cells.append(make_omitted_cell("missing", ploidy))
        else:
            cells.append(("assumed", {"GT": "/".join("0" * ploidy)}))
    return cells


def list_absent_cells(row: MatrixRow, selected: SelectedBatch, query: Query) -> list[Cell]:
    indexes = selected.sample_indexes
    if row.is_block:
        return [UNDEFINED] * len(indexes)
    records = selected.batch.find_records(row.span)
    variants = [r for r in records if r.position == row.span.start and not r.is_block]
    alleles = {normalize_allele(row.ref, alt) for alt in row.alts}
    sources = [r for r in variants if any(normalize_allele(r.ref, a) in alleles for a in r.alts)]
    if sources or (variants and selected.state.unlisted != "missing"):
        passing_variants = [record for record in variants if passes_filters(record, query)]
        if any(record not in passing_variants for record in sources):
            return [MISSING] * len(indexes)
        batch = selected.batch
        is_short = all(record.end < row.span.end for record in passing_variants)
        later_records = [r for r in records if r.position > row.span.start]
        if not is_short or batch.has_blocks or query.form == "stored":
            later_records = []
        if not passing_variants or not all(passes_filters(r, query) for r in later_records):
            if batch.has_blocks or (query.unlisted or selected.state.unlisted) != "reference":
                return [MISSING] * len(indexes)
            ploidies = (batch.get_ploidy(row.span.contig, index) or 0 for index in indexes)
            return [make_omitted_cell("missing", ploidy) for ploidy in ploidies]
        if query.form == "stored":
            return [("other-row" if sources else "other-alleles", NO_CALL)] * len(indexes)
        if batch.has_blocks and is_short:
            return [
                derive_from_blocks(records, row.span, i, query, is_rule_2=True) for i in indexes
            ]
        return [
            derive_non_carrier(
                passing_variants + later_records, index, query, has_blocks=batch.has_blocks
            )
            for index in indexes
        ]
    if len(records) == 1 and records[0].is_block and covers_span(records[0], row.span):
        mask = query.min_gq, query.min_dp, query.absent_mask_field
        return derive_inside_block(records[0], row.span.contig, indexes, mask)
    if selected.batch.has_blocks:
        return [
            derive_from_blocks(records, row.span, index, query, is_indel_row=has_indel(row))
            for index in indexes
        ]
    return list_unlisted_cells(records, row, selected, query)


def omit_haplotype_carriers(
    row: MatrixRow, selected: SelectedBatch, cells: list[Cell]
) -> list[Cell]:
    if row.is_block or not (carriers := find_haplotype_carriers(row, selected.batch)):
        return cells
    return [
        make_omitted_cell("missing", fields["GT"].count("0"))
        if index in carriers and origin in ("derived", "assumed")
        else (origin, fields)
        for index, (origin, fields) in zip(selected.sample_indexes, cells, strict=True)
    ]


def list_cells(
    row: MatrixRow, batch_index: int, selected: SelectedBatch, query: Query
) -> list[Cell]:
    """Returns the cells of the selected samples of one batch."""
    if not selected.sample_indexes:
        return []
    if selected.state.withdrawn_samples and not query.absent_mask_field:
        query = replace(query, absent_mask_field="mask")
    if batch_index in row.sources:
        record, row_indexes = row.sources[batch_index]
        has_fixed_sites = selected.state.unlisted == "missing" and not selected.batch.has_blocks
        lacks_allele = query.form == "merge" and not {*row.alts, *row.private_alts} <= set(
            record.alts
        )
        origin = "untested" if has_fixed_sites and lacks_allele else "stored"
        cells = [
            (origin, remap_fields(get_masked_fields(record, index, query), row_indexes, row))
            for index in selected.sample_indexes
        ]
        if lacks_allele and selected.batch.has_blocks:
            cells = [
                ("untested", fields | {"GT": fields["GT"].replace("0", ".")})
                if "0" in fields["GT"] and has_zero_depth(record, index)
                else (origin, fields)
                for index, (_, fields) in zip(selected.sample_indexes, cells, strict=True)
            ]
    else:
        # An absent cell is no carrier, so `calls` uses its evidence only for a bound.
        if query.command == "calls" and not query.bounds:
            query = replace(query, absent_mask_field=query.absent_mask_field or "mask")
        row = replace(row, alts=row.alts + row.private_alts)
        cells = omit_haplotype_carriers(row, selected, list_absent_cells(row, selected, query))
        if selected.batch.is_fully_phased:
            cells = [
                (origin, fields | {"GT": "0|0"} if fields["GT"] == "0/0" else fields)
                for origin, fields in cells
            ]
    if row.span.contig == "chrY":
        cells = [
            (origin, fields | {"GT": "."} if fields["GT"] == "./." else fields)
            for origin, fields in cells
        ]
    return cells
