"""The reference model of docs/reference/matrix.md, "Shifted indels".

The alleles of promises.inputs are left-aligned and not complex, so only an indel together with a
SNP can spell another indel.
"""

from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

from promises.batches import Batch, Record, Region, split_call
from promises.rows import MatrixRow, normalize_allele

CONTEXT_LENGTH = 200
# Over this many bases, each batch has a record that ends any repeat.
MAX_DISTANCE = 5000


class Allele(NamedTuple):
    position: int
    ref: str
    alt: str

    def get_bases(self) -> str:
        """Returns the padding base, and the inserted or deleted ones."""
        return max(self.ref, self.alt, key=len)

    def get_repeat_base(self, position: int) -> str:
        bases = self.get_bases()[1:]
        return bases[(position - self.position - 1) % len(bases)]


def list_alleles(record: Record) -> list[Allele]:
    alts = record.alts * (not record.is_block)
    return [Allele(record.position, *normalize_allele(record.ref, alt)) for alt in alts]


def fits_shift(earlier: Allele, later: Allele) -> bool:
    return earlier.position < later.position and all(
        earlier.get_repeat_base(position) == base
        for position, base in enumerate(later.get_bases()[:-1], later.position)
    )


def is_ruled_out(earlier: Allele, later: Allele, records: list[Record], is_row_later: bool) -> bool:
    start = earlier.position + len(earlier.ref)
    is_distant = later.position >= start + CONTEXT_LENGTH
    for record in (record for record in records if start <= record.position < later.position):
        has_indel = any(len(allele.ref) != len(allele.alt) for allele in list_alleles(record))
        if is_row_later and not is_distant and not has_indel:
            continue
        bases = record.ref[: later.position - record.position if is_distant else 1]
        if any(earlier.get_repeat_base(p) != b for p, b in enumerate(bases, record.position)):
            return True
    return False


def list_parts(row_allele: Allele, records: list[Record]) -> Iterator[tuple[Allele, Allele]]:
    """Yields each indel of `records` with the SNP that may complete it to `row_allele`."""
    is_insertion = len(row_allele.ref) == 1
    indel_records = (record for record in records if len(record.ref) > 1)
    for other in (allele for record in indel_records for allele in list_alleles(record)):
        if (len(other.ref), len(other.alt)) != (len(row_allele.ref), len(row_allele.alt)):
            continue
        is_row_later = other.position < row_allele.position
        earlier, later = sorted([row_allele, other])
        if not fits_shift(earlier, later) or is_ruled_out(earlier, later, records, is_row_later):
            continue
        bases = later.get_bases()
        if is_row_later and not is_insertion:
            yield other, Allele(later.position + len(bases) - 1, bases[-1], bases[0])
        elif is_row_later or not is_insertion:
            yield other, Allele(later.position, bases[0], bases[-1])


@cache
def find_indel_carriers(batch: Batch, contig: str, row_allele: Allele) -> set[int]:
    start = row_allele.position
    records = batch.find_records(Region(contig, start - MAX_DISTANCE, start + MAX_DISTANCE))

    def find_carriers(allele: Allele) -> set[int]:
        return {
            sample_index
            for record in records
            if record.position == allele.position and allele in list_alleles(record)
            for sample_index in range(len(batch.sample_names))
            if str(list_alleles(record).index(allele) + 1)
            in split_call(record.get_fields(sample_index)["GT"])
        }

    return {
        sample_index
        for indel, snp in list_parts(row_allele, records)
        for sample_index in find_carriers(snp) & find_carriers(indel)
    }


def find_haplotype_carriers(row: MatrixRow, batch: Batch) -> set[int]:
    """Returns the indexes of the samples whose indel and SNP may together be an indel of `row`."""
    alleles = (Allele(row.span.start, *normalize_allele(row.ref, alt)) for alt in row.alts)
    indels = (allele for allele in alleles if len(allele.ref) != len(allele.alt))
    return {
        index for indel in indels for index in find_indel_carriers(batch, row.span.contig, indel)
    }
