"""Reads the files that a client sent to `fidelis ingest`."""

import bisect
import copy
import re
from collections import Counter
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path

from promises.inputs import CONTIG_LENGTHS


@dataclass(frozen=True)
class Region:
    """1-based and inclusive."""

    contig: str
    start: int
    end: int


@dataclass(frozen=True, eq=False)
class Record:
    position: int
    end: int
    identifier: str
    ref: str
    alts: tuple[str, ...]
    quality: str
    filter_name: str
    info: tuple[str, ...]
    field_names: tuple[str, ...]
    cells: list[str]
    is_block: bool
    # Whether it had carriers, and all of them are withdrawn.
    is_private: bool = False

    def get_fields(self, sample_index: int) -> dict[str, str]:
        return dict(zip(self.field_names, self.cells[sample_index].split(":"), strict=True))


@cache
def split_call(genotype: str) -> tuple[str, ...]:
    return tuple(re.split("[/|]", genotype))


def parse_record(columns: list[str]) -> Record:
    _, position, identifier, ref, alts, quality, filter_name, info, field_names = columns[:9]
    is_block = info.startswith("END=")
    end = int(info.removeprefix("END=")) if is_block else int(position) + len(ref) - 1
    return Record(
        *(int(position), end, identifier, ref, tuple(alts.split(",")), quality, filter_name),
        *(tuple(info.split(";")), tuple(field_names.split(":")), columns[9:], is_block),
    )


def remove_unused_fields(record: Record, sample_indexes: list[int]) -> Record:
    """Returns `record` itself if each field but GT has a value in one of `sample_indexes`."""
    names = ("GT",) + tuple(
        name
        for name in record.field_names[1:]
        if any(record.get_fields(index)[name] != "." for index in sample_indexes)
    )
    if names == record.field_names:
        return record
    fields = map(record.get_fields, range(len(record.cells)))
    cells = [":".join(values[name] for name in names) for values in fields]
    return replace(record, field_names=names, cells=cells)


def mark_private_record(record: Record, sample_indexes: list[int]) -> Record:
    """`sample_indexes` are the remaining samples."""
    carriers = {i for i, cell in enumerate(record.cells) if cell.partition(":")[0].strip("0./|")}
    is_private = bool(carriers) and carriers.isdisjoint(sample_indexes) and not record.is_block
    return replace(record, is_private=True) if is_private else record


class Batch:
    def __init__(self, directory: Path) -> None:
        self.records: dict[str, list[Record]] = {contig: [] for contig in CONTIG_LENGTHS}
        self.sample_names: list[str] = []
        for path in sorted(directory.glob("*.vcf")):
            for line in path.read_text().splitlines():
                columns = line.split("\t")
                if line.startswith("#CHROM"):
                    self.sample_names = columns[9:]
                elif not line.startswith("#"):
                    self.records[columns[0]].append(parse_record(columns))
        all_records = [record for records in self.records.values() for record in records]
        self.has_blocks = any(record.is_block for record in all_records)
        self.sample_separators = [
            {call[1] for call in calls if call[1:2] in ("/", "|") and "." not in call}
            for cells in zip(*(record.cells for record in all_records), strict=True)
            for calls in [{cell[:3] for cell in cells}]
        ]
        self.is_fully_phased = set().union(*self.sample_separators) == {"|"}
        self.field_names = {name for record in all_records for name in record.field_names}
        self.max_span = max(record.end - record.position for record in all_records)
        self.positions = {
            contig: [record.position for record in records]
            for contig, records in self.records.items()
        }
        self.y_ploidies = [self.find_y_ploidy(index) for index in range(len(self.sample_names))]
        self.callable_regions: list[Region] | None = None
        if (bed_path := directory / "callable.bed").exists():
            rows = map(str.split, bed_path.read_text().splitlines())
            self.callable_regions = [Region(row[0], int(row[1]) + 1, int(row[2])) for row in rows]

    def find_y_ploidy(self, sample_index: int) -> int | None:
        calls = [split_call(r.get_fields(sample_index)["GT"]) for r in self.records["chrY"]]
        ploidy_counts = Counter(len(call) for call in calls if set(call) != {"."})
        if not ploidy_counts or 2 * ploidy_counts.total() < len(calls):
            return None
        ploidy, count = ploidy_counts.most_common(1)[0]
        return ploidy if count >= 0.9 * ploidy_counts.total() else None

    def get_ploidy(self, contig: str, sample_index: int) -> int | None:
        return self.y_ploidies[sample_index] if contig == "chrY" else 2

    def find_records(self, region: Region) -> list[Record]:
        """Returns the records whose span overlaps `region`, in input order."""
        positions = self.positions[region.contig]
        first = bisect.bisect_left(positions, region.start - self.max_span)
        last = bisect.bisect_right(positions, region.end)
        return [r for r in self.records[region.contig][first:last] if r.end >= region.start]

    def is_callable(self, region: Region) -> bool:
        return self.callable_regions is None or any(
            other.contig == region.contig
            and other.start <= region.start
            and region.end <= other.end
            for other in self.callable_regions
        )


@cache
def load_batch(directory: Path) -> Batch:
    return Batch(directory)


@cache
def apply_withdrawals(original: Batch, withdrawn_samples: frozenset[str]) -> Batch:
    """The FORMAT keys, the carriers and the phase are those of the remaining samples."""
    if not withdrawn_samples:
        return original
    batch = copy.copy(original)
    indexes = [i for i, name in enumerate(batch.sample_names) if name not in withdrawn_samples]
    batch.is_fully_phased = set().union(*(batch.sample_separators[i] for i in indexes)) == {"|"}
    batch.records = {
        contig: [
            mark_private_record(remove_unused_fields(record, indexes), indexes)
            for record in records
        ]
        for contig, records in original.records.items()
    }
    return batch
