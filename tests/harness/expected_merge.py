"""The expected output of `view --merge-alleles`."""

import re
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from harness.cohort import read_bcftools_records, split_records
from harness.commands import run_program
from harness.split_cohort import trim_allele


def list_alleles(row: list[str]) -> set[tuple[int, str, str]]:
    alternates = set(row[4].split(",")) - {".", "<NON_REF>"}
    return {trim_allele(int(row[1]), row[3], alternate) for alternate in alternates}


def is_fully_phased(rows: list[list[str]]) -> bool:
    """Returns whether `rows` have calls with two called alleles, and all of them are phased."""
    calls = {cell.partition(":")[0] for row in rows for cell in row[9:]}
    complete_calls = [call for call in calls if len(re.findall(r"\d+", call)) > 1]
    return bool(complete_calls) and not any("/" in call for call in complete_calls)


def make_non_carrier_call(cell: str, is_phased: bool) -> str:
    alleles = re.split("[/|]", cell.partition(":")[0])
    separator = "|" if is_phased and "." not in alleles else "/"
    return separator.join(
        sorted(("." if allele == "." else "0" for allele in alleles), reverse=True)
    )


def add_derived_calls(
    merged_records: list[str],
    paths: Sequence[Path],
    contained_alleles: Mapping[str, Collection[str]] | None = None,
) -> list[str]:
    """Completes the #CHROM line and the records of `bcftools merge PATHS`.

    Where a file has only records of other alleles at a row's position, its samples are non-carriers
    as far as they are called in all of those. `contained_alleles` maps "REF ALT" of a record
    whose samples are all carriers to the trimmed alleles for which they are missing instead.
    """

    def list_contained_alleles(row: list[str]) -> set[tuple[int, str, str]]:
        texts = (contained_alleles or {}).get(f"{row[3]} {row[4]}", ())
        return {trim_allele(int(row[1]), *text.split()) for text in texts}

    stored_rows = defaultdict(list)
    sample_columns = []
    is_phased = {}
    for path in paths:
        names, *rows = (record.split("\t") for record in read_bcftools_records(path))
        sample_columns += [(path, column) for column in range(9, len(names))]
        is_phased[path] = is_fully_phased(rows)
        for row in rows:
            stored_rows[path, row[0], row[1]].append(row)
    # The two merges differ in exactly the cells of the files that lack a row.
    filled = split_records(run_program("bcftools", "merge", "--missing-to-ref", *paths).stdout)
    records = []
    for merged_record, filled_record in zip(merged_records, filled, strict=True):
        row, filled_row = merged_record.split("\t"), filled_record.split("\t")
        genotypes = {}
        for index, (path, column) in enumerate(sample_columns, start=9):
            if row[index] == filled_row[index]:
                continue
            others = stored_rows[path, row[0], row[1]]
            if any(
                list_alleles(row) & (list_alleles(other) | list_contained_alleles(other))
                for other in others
            ):
                others = []
            calls = [make_non_carrier_call(other[column], is_phased[path]) for other in others]
            genotypes[index] = min(calls, key=lambda call: call.count("0"), default="")
        longest_call = max(genotypes.values(), key=len, default="")
        for index, genotype in genotypes.items():
            # A missing call has the largest ploidy of its row.
            missing_call, *values = row[index].split(":")
            missing_call = max(
                missing_call, longest_call.replace("0", ".").replace("|", "/"), key=len
            )
            row[index] = ":".join([genotype or missing_call, *values])
        records.append("\t".join(row))
    return records
