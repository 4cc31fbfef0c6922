"""The matrix that the workload ingests, and the rows that any scan of it must return."""

import functools
import hashlib
import random
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

CONTIG = "chr17"
POSITION_STEP = 100
# Of a normalized row.
SITE_COLUMN_COUNT = 4
VCF_HEADER = f"""##fileformat=VCFv4.2
##contig=<ID={CONTIG},length=83257441>
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Read depth">
##FORMAT=<ID=XR,Number=1,Type=Integer,Description="Incompressible value">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"""
GENOTYPES = ("0/0", "0/0", "0/0", "0/1", "0|1", "1|0", "1/1", "./.")
MISSING_CELL = re.compile(r"\t[./|:]+(?=\t|$)")

Region = tuple[int, int]


@dataclass(frozen=True)
class Matrix:
    """Each batch lists about 4 in 5 of the sites. Every cell follows from these fields."""

    seed: int
    samples_per_batch: int = 24
    site_count: int = 400

    def get_batch_name(self, batch_index: int) -> str:
        return f"history{self.seed}-{batch_index}"

    def get_sample_names(self, batch_index: int) -> list[str]:
        prefix = self.get_batch_name(batch_index)
        return [f"{prefix}-{index}" for index in range(self.samples_per_batch)]

    def parse_sample_name(self, name: str) -> tuple[int, int]:
        """Returns the batch index and the sample's index in it. Raises ValueError for others."""
        return parse_sample_name(self.seed, self.samples_per_batch, name)

    def choose_region(self, generator: random.Random, max_site_count: int | None = None) -> Region:
        """`max_site_count` is by default a quarter of the sites."""
        start = generator.randrange(1, self.site_count * POSITION_STEP)
        max_length = (max_site_count or self.site_count / 4) * POSITION_STEP
        return start, start + generator.randrange(int(max_length))

    def list_positions(self, region: Region | None) -> list[int]:
        positions = range(POSITION_STEP, (self.site_count + 1) * POSITION_STEP, POSITION_STEP)
        return [item for item in positions if region is None or region[0] <= item <= region[1]]

    def format_batch(self, batch_index: int) -> str:
        lines = [VCF_HEADER + "\t".join(self.get_sample_names(batch_index))]
        for position, cells in generate_cells(self, batch_index).items():
            lines.append(
                f"{CONTIG}\t{position}\t.\tA\tG\t.\tPASS\t.\tGT:DP:XR\t" + "\t".join(cells)
            )
        return "\n".join(lines) + "\n"

    def get_expected_rows(self, sample_names: Sequence[str], region: Region | None) -> list[str]:
        """Returns the rows of a scan of these samples, in the form of normalize_record."""
        columns = [self.parse_sample_name(name) for name in sample_names]
        batches = {batch_index: generate_cells(self, batch_index) for batch_index, _ in columns}
        missing_row = ["."] * self.samples_per_batch
        rows = []
        for position in sorted(set().union(*batches.values())):
            if region is None or region[0] <= position <= region[1]:
                row = {index: cells.get(position, missing_row) for index, cells in batches.items()}
                cells = "\t".join([row[batch][sample] for batch, sample in columns])
                rows.append(f"{CONTIG}\t{position}\tA\tG\t{cells}")
        return rows


@functools.cache
def parse_sample_name(seed: int, samples_per_batch: int, name: str) -> tuple[int, int]:
    match = re.fullmatch(rf"history{seed}-(\d+)-(\d+)", name)
    if not match or int(match[2]) >= samples_per_batch:
        raise ValueError(f"sample={name} was never ingested")
    return int(match[1]), int(match[2])


@functools.lru_cache(maxsize=1024)
def generate_cells(matrix: Matrix, batch_index: int) -> dict[int, list[str]]:
    """Returns the batch's cells by position."""
    generator = random.Random(f"{matrix.seed}/{batch_index}")
    return {
        (site_index + 1) * POSITION_STEP: [
            f"{GENOTYPES[bits & 7]}:{bits >> 3 & 63}:{bits >> 9}"
            for bits in map(generator.getrandbits, [39] * matrix.samples_per_batch)
        ]
        for site_index in range(matrix.site_count)
        if generator.random() < 0.8
    }


def normalize_record(line: str) -> str:
    """Keeps CHROM, POS, REF, ALT and the cells, and writes a wholly missing cell as "."."""
    columns = line.split("\t", 9)
    return MISSING_CELL.sub("\t.", "\t".join(columns[:2] + columns[3:5] + columns[9:]))


def compute_rows_digest(rows: Iterable[str]) -> str:
    return hashlib.sha256("\n".join(rows).encode()).hexdigest()


def find_erased_rows(sample_names: Sequence[str], rows: Sequence[str]) -> dict[str, list[int]]:
    """Returns, for each batch's first sample, the rows in which only it lacks its cell.

    The workload withdraws no other samples.
    """
    indexes = [index for index, name in enumerate(sample_names[:-1]) if name.endswith("-0")]
    erased_rows: dict[str, list[int]] = {}
    for row_index, row in enumerate(rows):
        cells = row.split("\t")[SITE_COLUMN_COUNT:]
        for index in indexes:
            if cells[index : index + 1] == ["."] != cells[index + 1 : index + 2]:
                erased_rows.setdefault(sample_names[index], []).append(row_index)
    return erased_rows


def find_call_positions(rows: Iterable[str]) -> dict[str, list[int]]:
    """Returns, for each batch's first sample, its positions in the `rows` of `fidelis calls`."""
    positions: dict[str, list[int]] = {}
    for row in rows:
        _, position, _, _, name, _ = row.split("\t", 5)
        if name.endswith("-0"):
            positions.setdefault(name, []).append(int(position))
    return positions


def erase_cells(rows: list[str], sample_index: int, row_indexes: Iterable[int]) -> None:
    for row_index in set(row_indexes).intersection(range(len(rows))):
        columns = rows[row_index].split("\t")
        columns[SITE_COLUMN_COUNT + sample_index] = "."
        rows[row_index] = "\t".join(columns)
