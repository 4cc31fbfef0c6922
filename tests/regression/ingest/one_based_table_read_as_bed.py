"""ANS24: for "regions (`-R`, `--callable`)", a file that is not `*.bed` and has no `track` line or
`chromStart` column is "1-based, inclusive", and a gene table "has the columns and coordinates of a
regions file" (docs/tables.md).

--callable reads every table as BED. `genes import` does so if the header begins with `#`, unless
the name ends with .tsv, .csv or .txt. Both lose the first base of each range, which -R selects from
the same file. The control gives the same range as a BED file.
"""

from common import Case, format_contig, run_cases

HEADER_LINES = [format_contig("chr1", 1000)]


def write_table(case: Case, name: str):
    if case.is_control:
        return case.write_text("table.bed", "chr1\t99\t200\tGENE1\n")
    return case.write_text(name, "#chrom\tstart\tend\tgene\nchr1\t100\t200\tGENE1\n")


def ingest_site(case: Case) -> None:
    case.ingest_batch(case.write_input("1.vcf", HEADER_LINES, ["chr1 100 . A C . . . GT 0/1 0/1"]))


def check_callable(case: Case) -> str | None:
    ingest_site(case)
    table = write_table(case, "targets.tsv")
    path = case.write_input(
        "2.vcf", HEADER_LINES, ["chr1 150 . A C . . . GT 0/1"], case.make_sample_names("T", 1)
    )
    if case.try_ingest(
        "--unlisted", "reference", "--callable", table, path, batch="week-2"
    ).returncode:
        return None
    actual = case.view_records("-R", table)[0]
    return (
        None if actual.endswith("0/0") else f"the first base of the callable range gives {actual!r}"
    )


def check_genes(case: Case) -> str | None:
    ingest_site(case)
    table = write_table(case, "genes.tab")
    if case.try_command("genes", "import", table).returncode != 0:
        return None
    expected, actual = case.view_positions("-R", table), case.view_positions("--gene", "GENE1")
    return (
        None if actual == expected else f"one file gives {expected} for -R and {actual} for --gene"
    )


run_cases(check_callable, check_genes)
