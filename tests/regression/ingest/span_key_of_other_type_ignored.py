"""ING10, ANS2: "A record's span, by which regions find it, ends at `END`. Without `END`, a `<DEL>`
... ends at POS + |SVLEN|" (docs/input.md).

If END or SVLEN is not declared as an Integer, the batch is acknowledged without a warning, and a
region inside a deletion does not find it. The controls declare the key as an Integer.
"""

from common import Case, format_contig, format_key, run_cases


def check_region(case: Case, key: str, value_type: str, value: int) -> str | None:
    key_line = format_key("INFO", key, "1", "Integer" if case.is_control else value_type)
    record = f"chr1 100 . A <DEL> . . {key}={value} GT 0/1 0/0"
    result = case.try_ingest(
        case.write_input("input.vcf", [format_contig("chr1"), key_line], [record])
    )
    if (result.returncode != 0 and not case.is_control) or case.view_records("-r", "chr1:300"):
        return None
    return f"with {key} as {value_type}, -r chr1:300 does not find {record!r}"


def check_end_as_string(case: Case) -> str | None:
    return check_region(case, "END", "String", 500)


def check_end_as_float(case: Case) -> str | None:
    return check_region(case, "END", "Float", 500)


def check_length_as_string(case: Case) -> str | None:
    return check_region(case, "SVLEN", "String", -400)


run_cases(check_end_as_string, check_end_as_float, check_length_as_string)
