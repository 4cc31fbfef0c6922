"""ING12: a batch in parts "has the rows, cells and absent cells that one ingest of the files gives"
(docs/ingest-parts.md).

Each file declares only its own contig, and the exome's BED file has no range on chrM. One ingest of
the files is accepted. The chrM part is refused with --callable, and also without it. The control
ingests the files in one command.
"""

from common import Case, format_contig, get_last_line, run_cases


def check_part_without_callable_range(case: Case) -> str | None:
    paths = [
        case.write_input(
            f"{name}.vcf", [format_contig(name, 16569)], [f"{name} 100 . A C . . . GT 0/1 0/0"]
        )
        for name in ("chr1", "chrM")
    ]
    options = [
        "--unlisted",
        "reference",
        "--callable",
        case.write_text("exome.bed", "chr1\t50\t150\n"),
    ]
    if case.is_control:
        case.ingest_batch(*options, *paths)
        return None
    case.ingest_batch(*options, "--part", "1/2", paths[0])
    result = case.try_ingest(*options, "--part", "2/2", paths[1])
    if result.returncode == 0:
        case.ingest_batch("--commit")
        return None
    fallback = case.try_ingest(*options[:2], "--part", "2/2", paths[1])
    return f"with --callable: {get_last_line(result)!r}; without: {get_last_line(fallback)!r}"


run_cases(check_part_without_callable_range)
