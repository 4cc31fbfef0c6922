"""ANS2, ANS23, ANS24: what the reader "cannot read unambiguously is refused", as are "extra cells
that could have shifted a row's values"; a header "may begin with `#`" (docs/tables.md).

Each of these -R files selects other records than it names, with exit code 0 and no warning. The
control is a plain table of the same region.
"""

from common import Case, format_contig, run_cases

POSITIONS = (1, 50, 100, 150, 200, 1000, 5000)
RANGE = ["1:100", "1:150", "1:200"]


def check_table(case: Case, name: str, text: str, expected: list[str]) -> str | None:
    records = [f"{contig} {n} . A C . . . GT 0/1 0/0" for contig in "12" for n in POSITIONS]
    case.ingest_batch(case.write_input("input.vcf", list(map(format_contig, "12")), records))
    if case.is_control:
        text = f"chrom\tstart\tend\n1\t100\t{expected[-1][2:]}\n"
    path = case.write_text(name, text)
    if case.try_command("view", "-R", path).returncode != 0 and not case.is_control:
        return None
    actual = case.view_positions("-R", path)
    return None if actual == expected else f"-R of {text!r} returns {actual}, expected {expected}"


def check_title_read_as_header(case: Case) -> str | None:
    """The title becomes a one-column header, and each row selects its whole contig."""
    records = [f"chr1 {position} . A C . . . GT 0/1 0/0" for position in POSITIONS]
    case.ingest_batch(case.write_input("input.vcf", [format_contig("chr1")], records))
    path = case.write_text(
        "regions.csv", ("#" if case.is_control else "") + "Regions,,\nchr1,100,200\n"
    )
    if case.try_command("view", "-R", path).returncode != 0 and not case.is_control:
        return None
    actual = case.view_positions("-R", path)
    return None if len(actual) == 3 else f"chr1,100,200 under the title Regions returns {actual}"


def check_label_with_space(case: Case) -> str | None:
    return check_table(case, "regions.txt", "name chrom start end\nexon 2 1 100 200\n", RANGE)


def check_spaces_around_dash(case: Case) -> str | None:
    return check_table(case, "regions.txt", "region\n1:100 - 200\n", RANGE)


def check_two_regions_in_one_cell(case: Case) -> str | None:
    return check_table(case, "regions.txt", "region\n1:100-120; 1:140-200\n", RANGE)


def check_header_after_hash_and_space(case: Case) -> str | None:
    """numpy.savetxt() writes its header in this form."""
    return check_table(case, "sites.csv", "# chrom,pos,depth\n1,100,1000\n", RANGE[:1])


def check_bcftools_query_header(case: Case) -> str | None:
    return check_table(case, "sites.tsv", "# [1]CHROM\t[2]POS\t[3]AN\n1\t100\t5008\n", RANGE[:1])


def check_second_header(case: Case) -> str | None:
    text = "#chrom\tpos\n1\t100\n#chrom\tstart\tend\n1\t150\t200\n"
    return check_table(case, "concatenated.tsv", text, RANGE)


run_cases(
    check_title_read_as_header,
    check_label_with_space,
    check_spaces_around_dash,
    check_two_regions_in_one_cell,
    check_header_after_hash_and_space,
    check_bcftools_query_header,
    check_second_header,
)
