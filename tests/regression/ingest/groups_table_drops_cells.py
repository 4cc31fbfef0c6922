"""ANS18, ANS23: the file of --groups is "a table with two columns, sample and group, or a wider one
whose header has the column `group`" (docs/count.md), and ambiguity is refused (docs/tables.md).

Without a header, the cells after the second are dropped without a warning, so two groups are
counted as one. The control has two tab-separated columns.
"""

from common import Case, format_contig, run_cases


def check_groups(case: Case, name: str, separator: str, groups: list[str]) -> str | None:
    case.ingest_batch(
        case.write_input("input.vcf", [format_contig("chr1")], ["chr1 1 . A C . . . GT 1/1 0/0"])
    )
    separator = "\t" if case.is_control else separator
    text = "".join(
        f"{sample}{separator}{group}\n" for sample, group in zip(case.samples, groups, strict=False)
    )
    result = case.try_command("count", "-H", "--groups", case.write_text(name, text))
    rows = [line.split("\t") for line in result.stdout.splitlines()]
    actual = [(row[-1], f"AC={row[4]}", f"AN={row[5]}") for row in rows]
    if (result.returncode != 0 and not case.is_control) or [row[0] for row in actual] == groups:
        return None
    return f"--groups of {text!r} gives {actual}"


def check_group_with_space(case: Case) -> str | None:
    return check_groups(case, "groups.txt", " ", ["Type 1", "Type 2"])


def check_three_columns(case: Case) -> str | None:
    return check_groups(case, "groups.tsv", "\tEUR\t", ["case", "control"])


run_cases(check_group_with_space, check_three_columns)
