"""ING12, ING13: a batch in parts "has the rows, cells and absent cells that one ingest of the files
gives", and "an unfinished part starts again from its first record" (docs/ingest-parts.md).

The header lines of a part that was refused stay in the batch's shared dictionary. When that part is
run again with the corrected file, the batch gets the refused file's declarations, or can never be
committed. The control leaves the refused run out.
"""

from common import Case, format_contig, format_key, get_last_line, run_cases

CONTIG_LINES = [format_contig("chr1", 1000), format_contig("chr2", 2000)]


def ingest_parts(case: Case, header_lines, record, refused_header_lines, refused_records):
    """Ingests `record` on chr1 and chr2 in two parts. Returns the first refusal of a right file."""
    paths = [case.write_input(f"{n}.vcf", header_lines, [f"chr{n} {record}"]) for n in (1, 2)]
    case.ingest_batch("--part", "1/2", paths[0])
    if not case.is_control:
        refused_path = case.write_input("refused.vcf", refused_header_lines, refused_records)
        if case.try_ingest("--part", "2/2", refused_path).returncode == 0:
            raise RuntimeError("the unsorted part was not refused")
    for arguments in (["--part", "2/2", paths[1]], ["--commit"]):
        result = case.try_ingest(*arguments)
        if result.returncode != 0:
            return f"{arguments[0]} of the corrected files is refused: {get_last_line(result)}"
    return None


def make_unsorted_records(contig: str, cells: str = "GT 0/1 0/0") -> list[str]:
    return [f"{contig} {position} . A C . . . {cells}" for position in (200, 100)]


def check_number(case: Case) -> str | None:
    """Every stored file declares VAF as Number=A, so a split row has the value of its allele."""
    refusal = ingest_parts(
        case,
        [*CONTIG_LINES, format_key("FORMAT", "VAF", "A", "Float")],
        "100 . A C,G . . . GT:VAF 0/2:0,0.5 0/1:0.25,0",
        [*CONTIG_LINES, format_key("FORMAT", "VAF", "1", "Float")],
        make_unsorted_records("chr2"),
    )
    if refusal:
        return refusal
    actual = [row.split()[9] for row in case.view_records("-r", "chr1", "--split-alleles")]
    expected = ["0/0:0", "0/1:0.5"]
    return (
        None if actual == expected else f"split rows of part 1 have {actual}, expected {expected}"
    )


def check_undeclared_type(case: Case) -> str | None:
    """DP is undeclared in part 2, and only the refused file has a value that is no Integer."""
    case.ingest_batch(
        "--part", "1/2", case.write_input("1.vcf", CONTIG_LINES, ["chr1 1 . A C . . . GT 0/1 0/0"])
    )
    if not case.is_control:
        records = make_unsorted_records("chr2", "GT:DP 0/1:NA 0/0:5")
        case.try_ingest("--part", "2/2", case.write_input("2.vcf", CONTIG_LINES, records))
    records = ["chr2 100 . A C . . . GT:DP 0/1:30 0/0:5"]
    case.ingest_batch("--part", "2/2", case.write_input("2.vcf", CONTIG_LINES, records))
    case.ingest_batch("--commit")
    result = case.try_command("view", "-r", "chr2", "--min-dp", 10)
    if result.stdout.endswith("0/1:30\t./.:5\n"):
        return None
    return f"--min-dp 10 gives {get_last_line(result) or result.stdout.splitlines()[-1]!r}"


def check_contig_length(case: Case) -> str | None:
    """Each file declares only its own contig; the refused one is of another assembly."""
    record = "100 . A C . . . GT 0/1 0/0"
    case.ingest_batch(
        "--part", "1/2", case.write_input("1.vcf", CONTIG_LINES[:1], [f"chr1 {record}"])
    )
    if not case.is_control:
        path = case.write_input(
            "2.vcf", [format_contig("chr2", 2222)], make_unsorted_records("chr2")
        )
        case.try_ingest("--part", "2/2", path)
    path = case.write_input("2.vcf", CONTIG_LINES[1:], [f"chr2 {record}"])
    result = case.try_ingest("--part", "2/2", path)
    return f"the corrected part is refused: {get_last_line(result)}" if result.returncode else None


def check_unused_key(case: Case) -> str | None:
    """No stored file declares INFO/SCORE, so a later batch may give it any Type."""
    record = "100 . A C . . . GT 0/1 0/0"
    refused_lines = [*CONTIG_LINES, format_key("INFO", "SCORE", "1", "String")]
    refusal = ingest_parts(case, CONTIG_LINES, record, refused_lines, make_unsorted_records("chr2"))
    header_lines = [*CONTIG_LINES, format_key("INFO", "SCORE", "1", "Float")]
    path = case.write_input(
        "later.vcf", header_lines, [f"chr1 {record}"], case.make_sample_names("T", 2)
    )
    result = case.try_ingest(path, batch="week-2")
    return refusal or (
        f"a later batch is refused: {get_last_line(result)}" if result.returncode else None
    )


run_cases(check_number, check_undeclared_type, check_contig_length, check_unused_key)
