"""ING8, ING12: "The files of one batch may come in any order" (docs/input.md), and on a chrX of
another length a sample with "up to three runs of one ploidy" has that of the run (docs/matrix.md).

If two files of one zone are given in descending order, as a shell sorts chunk10 before chunk2, the
runs are dropped and the sample's unlisted cells are missing. The control gives them in order.
"""

from common import Case, format_contig, run_cases

HEADER_LINES = [format_contig("chrX", 139_009_144)]


def check_descending_files(case: Case) -> str | None:
    paths = [
        case.write_input(
            name, HEADER_LINES, [f"chrX {start + n} . A C . . . GT {call} 0/1" for n in (0, 1000)]
        )
        for name, start, call in (
            ("chunk2.vcf", 20_000_000, "1"),
            ("chunk10.vcf", 135_000_000, "0/1"),
        )
    ]
    case.ingest_batch("--unlisted", "reference", *(paths if case.is_control else paths[::-1]))
    record = "chrX 20000500 . G T . . . GT 0/1"
    other_path = case.write_input(
        "other.vcf", HEADER_LINES, [record], case.make_sample_names("T", 1)
    )
    case.ingest_batch("--unlisted", "reference", other_path, batch="week-2")
    actual = case.view_records("-r", "chrX:20000500")[0]
    return None if actual.endswith("GT 0 0/0 0/1") else f"expected GT 0 0/0 0/1, found {actual!r}"


run_cases(check_descending_files)
