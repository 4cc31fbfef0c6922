"""ING3, ING14: "another length or spelling for a contig" is refused (docs/ingest-parts.md).

Between batches, chrM and MT are one contig, and letter case does not count. Between the files or
parts of one batch only the prefix "chr" is compared, so the store gets both spellings. It then
accepts either from later batches, and a query of one spelling omits the other's carriers. The
control spells the contig chrM in both parts.
"""

from common import Case, format_contig, run_cases


def check_spellings(case: Case) -> str | None:
    contigs = ["chrM", "chrM" if case.is_control else "MT"]
    for number, contig in enumerate(contigs, 1):
        record = f"{contig} {number}000 . A C . . . GT 1 0"
        path = case.write_input(f"{number}.vcf", [format_contig(contig, 16569)], [record])
        if case.try_ingest("--part", f"{number}/2", path).returncode != 0:
            return None
    if case.try_ingest("--commit").returncode != 0:
        return None
    positions = case.view_positions("-r", "chrM")
    return (
        None if len(positions) == 2 else f"chrM and MT are both stored; -r chrM gives {positions}"
    )


run_cases(check_spellings)
