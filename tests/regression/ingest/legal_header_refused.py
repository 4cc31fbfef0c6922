"""ING4, MEM5: VCF up to 4.5 is accepted, with a header of up to 256 MiB (docs/input.md).

Ingest refuses a FILTER name with "<", which GATK's VariantFiltration writes as its user gives it; a
Description with the text ", idx -1"; and every header above 64 MiB. The controls have the name QD2,
the word "index" and a header of 1 MiB.
"""

from common import Case, format_contig, get_last_line, run_cases


def check_header(case: Case, header_lines: list[str], filter_name: str = "PASS") -> str | None:
    record = f"chr1 100 . A C . {filter_name} . GT 0/1 0/0"
    result = case.try_ingest(
        case.write_input("input.vcf", [format_contig("chr1"), *header_lines], [record])
    )
    if result.returncode != 0:
        return f"refused: {get_last_line(result)}"
    actual = case.view_records()
    return None if actual == [record] else f"the record returns as {actual}"


def check_filter_name(case: Case) -> str | None:
    name = "QD2" if case.is_control else "QD<2"
    return check_header(case, [f'##FILTER=<ID={name},Description="Low quality by depth">'], name)


def check_description(case: Case) -> str | None:
    word = "index" if case.is_control else "idx"
    line = (
        f'##INFO=<ID=AI,Number=1,Type=Integer,Description="Ancestral allele, {word} -1 if unknown">'
    )
    return check_header(case, [line])


def check_header_size(case: Case) -> str | None:
    line_count = 1 if case.is_control else 66
    return check_header(case, [f"##command{index}={'a' * 2**20}" for index in range(line_count)])


run_cases(check_filter_name, check_description, check_header_size)
