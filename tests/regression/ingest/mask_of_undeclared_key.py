"""ANS14: `--min-dp N` makes "a stored call missing if its GQ or DP is lower than N, or missing.
MIN_DP replaces DP in a call that has it" (docs/matrix.md).

Ingest makes an undeclared DP a String if one value is no number, and an undeclared MIN_DP always.
The mask reads every String as missing, without a warning. The controls declare the keys as
Integers.
"""

from common import Case, format_contig, format_key, run_cases


def check_allele_count(case: Case, declared_keys: list[str], cells: str) -> str | None:
    """Of the two heterozygous calls in `cells`, only the first has a depth of 10 or more."""
    keys = ["DP", "MIN_DP"] if case.is_control else declared_keys
    header_lines = [
        format_contig("chr1"),
        *(format_key("FORMAT", key, "1", "Integer") for key in keys),
    ]
    result = case.try_ingest(
        case.write_input("input.vcf", header_lines, [f"chr1 100 . A C . . . {cells}"])
    )
    if result.returncode == 0:
        result = case.try_command("count", "-H", "--min-dp", 10)
    actual = result.stdout.split("\t")[4:6]
    if (result.returncode != 0 and not case.is_control) or actual == ["1", "2"]:
        return None
    return f"count --min-dp 10 of {cells!r} gives AC and AN {actual}, expected ['1', '2']"


def check_depth_as_string(case: Case) -> str | None:
    return check_allele_count(case, [], "GT:DP 0/1:30 0/1:" + ("." if case.is_control else "NA"))


def check_undeclared_minimum_depth(case: Case) -> str | None:
    return check_allele_count(case, ["DP"], "GT:DP:MIN_DP 0/1:30:25 0/1:30:2")


run_cases(check_depth_as_string, check_undeclared_minimum_depth)
