"""ING1, ING13, P1: "different content under the same name is refused" (docs/ingest.md), as is
"other content for a finished part" (docs/ingest-parts.md).

A corrected input exits with 0 and "already saved with the same content", although the store keeps
answering from the uncorrected one. The control ingests the corrected input both times.
"""

from common import Case, format_contig, format_key, get_last_line, run_cases

CONTIG_LINES = [format_contig(f"chr{number}") for number in (1, 2, 3)]


def check_renamed_contig_in_part(case: Case) -> str | None:
    """The part's second file gets another contig name, as from `annotate --rename-chrs`."""
    first_path = case.write_input("1.bcf", CONTIG_LINES, ["chr1 100 . A C . . . GT 0/1 0/0"])
    for contig in ("chr3" if case.is_control else "chr2", "chr3"):
        path = case.write_input(
            "2.bcf", [format_contig(contig)], [f"{contig} 500 . G T . . . GT 1/1 0/1"]
        )
        result = case.try_ingest("--part", "1/1", first_path, path)
    if result.returncode != 0:
        return None
    case.ingest_batch("--commit")
    actual = case.view_positions()
    if actual == ["chr1:100", "chr3:500"]:
        return None
    return (
        f"files with chr1:100 and chr3:500 give {get_last_line(result)!r}; the batch has {actual}"
    )


def check_corrected_number(case: Case) -> str | None:
    for number in ("A" if case.is_control else ".", "A"):
        header_lines = [*CONTIG_LINES, format_key("FORMAT", "VAF", number, "Float")]
        record = "chr1 100 . A C,G . . . GT:VAF 0/2:0,0.5 0/1:0.25,0"
        result = case.try_ingest(case.write_input("input.vcf", header_lines, [record]))
    actual = [row.split()[9] for row in case.view_records("--split-alleles")]
    if result.returncode != 0 or actual == ["0/0:0", "0/1:0.5"]:
        return None
    return f"VAF as Number=A gives {get_last_line(result)!r}; split rows still have {actual}"


def check_corrected_contig_length(case: Case) -> str | None:
    """The length of chrX places the pseudoautosomal regions, in which the ploidy is 2."""
    record = "chrX 100000 . A C . . . GT 0/1"
    other_path = case.write_input(
        "other.vcf", [format_contig("chrX")], [record], case.make_sample_names("T", 1)
    )
    case.ingest_batch(other_path, batch="week-2")
    for length in (156040895 if case.is_control else None, 156040895):
        path = case.write_input(
            "input.vcf", [format_contig("chrX", length)], ["chrX 50000000 . A C . . . GT 1 0/1"]
        )
        result = case.try_ingest("--unlisted", "reference", path)
    actual = case.view_records("-r", "chrX:100000")[0].split()[10:]
    if result.returncode != 0 or actual == ["0/0", "0/0"]:
        return None
    return f"chrX with its length gives {get_last_line(result)!r}; PAR1 cells are still {actual}"


run_cases(check_renamed_contig_in_part, check_corrected_number, check_corrected_contig_length)
