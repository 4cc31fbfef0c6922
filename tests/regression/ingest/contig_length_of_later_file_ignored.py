"""ING3, ING8, ING12: the files of a batch must have "the same length for each contig" and "may come
in any order" (docs/input.md); "another length for a contig" than the store's is refused
(docs/ingest.md); absent cells do not depend on which part ends first (docs/ingest-parts.md).

If the first file, or the part that begins first, declares a contig without a length, the lengths in
all later files are dropped. The control leaves that contig line out of the first file.
"""

from common import Case, format_contig, run_cases

GRCH37_LENGTH = 155270560
GRCH38_LENGTH = 156040895


def write_first_file(case: Case):
    contigs = ["chr1"] if case.is_control else ["chr1", "chrX"]
    return case.write_input(
        "chr1.vcf", list(map(format_contig, contigs)), ["chr1 1 . A C . . . GT 0/1 0/0"]
    )


def write_x_file(case: Case, length: int, position: int, samples=None):
    record = f"chrX {position} . A C . . . GT 0/1 0/1"
    return case.write_input(f"{position}.vcf", [format_contig("chrX", length)], [record], samples)


def ingest_other_batch(case: Case) -> None:
    path = write_x_file(case, GRCH38_LENGTH, 100_000, case.make_sample_names("T", 2))
    case.ingest_batch("--unlisted", "reference", path, batch="week-2")


def check_conflict_with_store(case: Case) -> str | None:
    ingest_other_batch(case)
    result = case.try_ingest(write_first_file(case), write_x_file(case, GRCH37_LENGTH, 50_000_000))
    return None if result.returncode else "a store of GRCh38 acknowledges a chrX file of GRCh37"


def check_conflict_between_files(case: Case) -> str | None:
    paths = [write_x_file(case, GRCH38_LENGTH, 100), write_x_file(case, GRCH37_LENGTH, 200)]
    result = case.try_ingest(write_first_file(case), *paths)
    return None if result.returncode else "one batch is acknowledged with two lengths of chrX"


def check_absent_cells_of_parts(case: Case) -> str | None:
    ingest_other_batch(case)
    paths = [write_first_file(case), write_x_file(case, GRCH38_LENGTH, 50_000_000)]
    for number, path in enumerate(paths, 1):
        case.ingest_batch("--unlisted", "reference", "--part", f"{number}/2", path)
    case.ingest_batch("--commit")
    actual = case.view_records("-r", "chrX:100000")[0]
    return None if actual.endswith("0/0 0/0") else f"expected 0/0 0/0 in PAR1, found {actual!r}"


run_cases(check_conflict_with_store, check_conflict_between_files, check_absent_cells_of_parts)
