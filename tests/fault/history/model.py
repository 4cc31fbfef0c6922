"""The matrix that the workload ingests, and the rows that any scan of it must return."""

import functools
import hashlib
import math
import random
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace

CONTIG = "chr17"
POSITION_STEP = 100
VCF_HEADER = f"""##fileformat=VCFv4.2
##contig=<ID={CONTIG},length=83257441>
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Read depth">
##FORMAT=<ID=XR,Number=1,Type=Integer,Description="Incompressible value">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"""
COUNT_DEFINITIONS = """##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">
##INFO=<ID=AN,Number=1,Type=Integer,Description="Allele number">
"""
GENOTYPES = ("0/0", "0/0", "0/0", "0/1", "0|1", "1|0", "1/1", "./.")
# The fewest samples for which a batch gets sparse chunks and counts chunks.
SPARSE_SAMPLE_COUNT = 128
# A sparse chunk holds the carriers only if they are few. At the other sites of such a batch, all
# but this fraction of the calls are 0/0.
COMMON_SITE_INTERVAL = 32
RARE_CALL_FRACTION = 1 / 32
# A batch's private records are this many sites apart, between the sites that the batches share.
PRIVATE_SITE_INTERVAL = 8
MISSING_CELL = re.compile(r"\t[./|:]+(?=\t|$)")
# Replaces an AF that agrees with the row's AC and AN, so that rounding does not matter.
CONSISTENT_AF = "AC/AN"

Region = tuple[int, int]


@dataclass(frozen=True)
class Matrix:
    """Each batch lists about 4 in 5 of the sites. Every cell follows from these fields."""

    seed: int
    samples_per_batch: int = 24
    site_count: int = 400
    # Whether the input has INFO/AC and INFO/AN.
    stores_counts: bool = False
    # Batch 1, and one in this many after it, has mostly rare alleles and at least
    # SPARSE_SAMPLE_COUNT samples. 0 for none.
    sparse_batch_interval: int = 5
    # Whether each batch also has records that only its first sample carries.
    has_private_records: bool = False
    # The first samples of these batches are withdrawn, so their private records form no row.
    withdrawn_batch_indexes: tuple[int, ...] = ()

    def __post_init__(self) -> None:
        # JSON has only lists, which cannot be hashed.
        object.__setattr__(self, "withdrawn_batch_indexes", tuple(self.withdrawn_batch_indexes))

    def is_sparse_batch(self, batch_index: int) -> bool:
        interval = self.sparse_batch_interval
        return interval > 0 and (batch_index - 1) % interval == 0

    def get_sample_count(self, batch_index: int) -> int:
        return max(self.samples_per_batch, SPARSE_SAMPLE_COUNT * self.is_sparse_batch(batch_index))

    def get_batch_name(self, batch_index: int) -> str:
        return f"history{self.seed}-{batch_index}"

    def get_sample_names(self, batch_index: int) -> list[str]:
        prefix = self.get_batch_name(batch_index)
        return [f"{prefix}-{index}" for index in range(self.get_sample_count(batch_index))]

    def parse_sample_name(self, name: str) -> tuple[int, int]:
        """Returns the batch index and the sample's index in it. Raises ValueError for others."""
        return parse_sample_name(self, name)

    def choose_region(self, generator: random.Random, max_site_count: int | None = None) -> Region:
        """`max_site_count` is by default a quarter of the sites."""
        start = generator.randrange(1, self.site_count * POSITION_STEP)
        max_length = (max_site_count or self.site_count / 4) * POSITION_STEP
        return start, start + generator.randrange(int(max_length))

    def list_private_positions(self, batch_index: int) -> range:
        """No other of the first 792 batches has a record there."""
        if not self.has_private_records:
            return range(0)
        site_index, offset = divmod(batch_index, POSITION_STEP - 1)
        start = (site_index + 1) * POSITION_STEP + offset + 1
        return range(start, self.site_count * POSITION_STEP, PRIVATE_SITE_INTERVAL * POSITION_STEP)

    def format_batch(self, batch_index: int) -> str:
        header = VCF_HEADER.replace("#CHROM", COUNT_DEFINITIONS * self.stores_counts + "#CHROM")
        lines = [header + "\t".join(self.get_sample_names(batch_index))]
        for position, cells in generate_cells(self, batch_index).items():
            text = "\t".join(cells)
            info = self.format_info(text, is_merged=False)
            lines.append(f"{CONTIG}\t{position}\t.\tA\tG\t.\tPASS\t{info}\tGT:DP:XR\t{text}")
        return "\n".join(lines) + "\n"

    def format_info(self, cells: str, is_merged: bool) -> str:
        """Returns the normalized INFO of a row with these tab-separated `cells`."""
        if not is_merged and not self.stores_counts:
            return "."
        text = f"\t{cells}"
        reference_count, allele_count = (
            sum(text.count(separator + allele) for separator in "\t/|") for allele in "01"
        )
        allele_number = reference_count + allele_count
        if not is_merged:
            return f"AC={allele_count};AN={allele_number}"
        unlisted_count = text.count("\t.") - text.count("\t./")
        frequency = f"AF={CONSISTENT_AF};" if allele_number and not unlisted_count else ""
        return f"AC={allele_count};{frequency}AN={allele_number};N_UNLISTED={unlisted_count}"

    def get_expected_rows(self, sample_names: Sequence[str], region: Region | None) -> list[str]:
        """Returns the rows of a scan of these samples, in the form of normalize_record."""
        columns = [self.parse_sample_name(name) for name in sample_names]
        batches = {batch_index: generate_cells(self, batch_index) for batch_index, _ in columns}
        missing_row = ["."] * max(self.samples_per_batch, SPARSE_SAMPLE_COUNT)
        rows = []
        for position in sorted(set().union(*batches.values())):
            if region is None or region[0] <= position <= region[1]:
                row = {index: cells.get(position, missing_row) for index, cells in batches.items()}
                cells = "\t".join([row[batch][sample] for batch, sample in columns])
                info = self.format_info(cells, is_merged=len(batches) > 1)
                rows.append(f"{CONTIG}\t{position}\tA\tG\t{info}\t{cells}")
        return rows


@functools.cache
def parse_sample_name(matrix: Matrix, name: str) -> tuple[int, int]:
    match = re.fullmatch(rf"history{matrix.seed}-(\d+)-(\d+)", name)
    if not match or int(match[2]) >= matrix.get_sample_count(int(match[1])):
        raise ValueError(f"sample={name} was never ingested")
    return int(match[1]), int(match[2])


@functools.lru_cache(maxsize=1024)
def generate_cells(matrix: Matrix, batch_index: int) -> dict[int, list[str]]:
    """Returns the batch's cells by position."""
    if matrix.withdrawn_batch_indexes:
        stored = generate_cells(replace(matrix, withdrawn_batch_indexes=()), batch_index)
        if batch_index not in matrix.withdrawn_batch_indexes:
            return stored
        hidden_positions = matrix.list_private_positions(batch_index)
        return {key: cells for key, cells in stored.items() if key not in hidden_positions}
    generator = random.Random(f"{matrix.seed}/{batch_index}")

    def draw_cells(site_index: int) -> list[str]:
        cell_bits = [generator.getrandbits(39) for _ in range(matrix.get_sample_count(batch_index))]
        if matrix.is_sparse_batch(batch_index) and site_index % COMMON_SITE_INTERVAL:
            cell_bits = [
                b if generator.random() < RARE_CALL_FRACTION else b & ~7 for b in cell_bits
            ]
            # Otherwise the withdrawal of the first sample could remove the row (S58).
            if not any("1" in GENOTYPES[bits & 7] for bits in cell_bits[1:]):
                cell_bits[0] &= ~7
        return [f"{GENOTYPES[bits & 7]}:{bits >> 3 & 63}:{bits >> 9}" for bits in cell_bits]

    cells = {
        (site_index + 1) * POSITION_STEP: draw_cells(site_index)
        for site_index in range(matrix.site_count)
        if generator.random() < 0.8
    }
    for position in matrix.list_private_positions(batch_index):
        genotypes = ["0/1", *["0/0"] * (matrix.get_sample_count(batch_index) - 1)]
        cells[position] = [f"{text}:30:{generator.getrandbits(30)}" for text in genotypes]
    return dict(sorted(cells.items()))


def normalize_info(info: str) -> str:
    """Sorts the keys, and writes an AF that equals AC / AN as CONSISTENT_AF."""
    info = ";".join(sorted(info.split(";")))
    match = re.match(r"AC=(\d+);AF=(\d[\d.e-]*);AN=([1-9]\d*)", info)
    if match and math.isclose(float(match[2]), int(match[1]) / int(match[3]), rel_tol=1e-5):
        return info.replace(f"AF={match[2]}", f"AF={CONSISTENT_AF}")
    return info


def normalize_record(line: str) -> str:
    """Keeps CHROM, POS, REF, ALT, INFO and the cells, and writes a wholly missing cell as "."."""
    columns = line.split("\t", 9)
    site_columns = [*columns[:2], *columns[3:5], *map(normalize_info, columns[7:8])]
    return MISSING_CELL.sub("\t.", "\t".join(site_columns + columns[9:]))


def compute_rows_digest(rows: Iterable[str]) -> str:
    return hashlib.sha256("\n".join(rows).encode()).hexdigest()
