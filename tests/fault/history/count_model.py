"""The rows that `fidelis count` must return."""

import math
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from history.model import Matrix, Region, generate_cells

GENOTYPE_COLUMNS = {
    "0/0": "N_NONCARRIER",
    "0/1": "N_HET",
    "0|1": "N_HET",
    "1|0": "N_HET",
    "1/1": "N_HOM",
    "./.": "N_MISSING",
}
SAMPLE_COLUMNS = ("N_HET", "N_HOM", "N_HEMI", "N_NONCARRIER", "N_MISSING", "N_UNLISTED")
RECORDED_COLUMNS = ("POS", "AC", "AN", "AF", *SAMPLE_COLUMNS)


class CountRow(NamedTuple):
    position: int
    # The number of samples in each of SAMPLE_COLUMNS.
    tally: Counter[str]
    # Whether AC, AN and AF follow from `tally`.
    is_consistent: bool


def select_recorded_columns(lines: list[str]) -> list[str]:
    """`lines` are the header and the rows."""
    header, *rows = (line.split("\t") for line in lines or [""])
    return [" ".join(row[header.index(name)] for name in RECORDED_COLUMNS) for row in rows]


def parse_count_row(row: str) -> CountRow:
    position, allele_count, allele_number, frequency, *sample_counts = row.split()
    tally = Counter(dict(zip(SAMPLE_COLUMNS, map(int, sample_counts), strict=True)))
    expected_count = tally["N_HET"] + 2 * tally["N_HOM"]
    expected_number = 2 * (tally["N_HET"] + tally["N_HOM"] + tally["N_NONCARRIER"])
    is_consistent = (int(allele_count), int(allele_number)) == (expected_count, expected_number)
    if tally["N_UNLISTED"] or not expected_number:
        is_consistent &= frequency == "."
    else:
        is_consistent &= frequency != "." and math.isclose(
            float(frequency), expected_count / expected_number, rel_tol=1e-5
        )
    return CountRow(int(position), tally, is_consistent)


def tally_genotypes(
    matrix: Matrix, sample_names: Iterable[str], region: Region | None
) -> dict[int, Counter[str]]:
    """Returns a tally for each position that a batch of `sample_names` lists, in order."""
    columns = [matrix.parse_sample_name(name) for name in sample_names]
    batches = {batch_index: generate_cells(matrix, batch_index) for batch_index, _ in columns}
    return {
        position: Counter(
            GENOTYPE_COLUMNS[batches[batch][position][sample][:3]]
            if position in batches[batch]
            else "N_UNLISTED"
            for batch, sample in columns
        )
        for position in sorted(set().union(*batches.values()))
        if region is None or region[0] <= position <= region[1]
    }
