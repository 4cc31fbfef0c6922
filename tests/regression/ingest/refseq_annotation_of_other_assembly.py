"""ANS9: "RefSeq accessions take the name of their chromosome. A `##sequence-region` line with
another length than the store's contig is refused" (docs/querying.md).

A RefSeq GFF3 file of GRCh37 is imported into a store of GRCh38: its genes are renamed to the
store's contigs, but its lengths are not. `--gene` then returns the records of another locus. The
control names the sequence 17 instead of by its accession, and is refused.
"""

from common import Case, format_contig, run_cases


def check_other_assembly(case: Case) -> str | None:
    records = [f"chr17 {position} . A C . . . GT 0/1 0/0" for position in (41_200_000, 43_100_000)]
    case.ingest_batch(case.write_input("input.vcf", [format_contig("chr17", 83_257_441)], records))
    name = "17" if case.is_control else "NC_000017.10"
    lines = [
        "##gff-version 3",
        f"##sequence-region {name} 1 81195210",
        f"{name}\tRefSeq\tregion\t1\t81195210\t.\t+\t.\tID=r1;Name=17;chromosome=17;genome=chromosome",
        f"{name}\tRefSeq\tgene\t41196000\t41278000\t.\t-\t.\tID=g1;Name=BRCA1;gene=BRCA1",
    ]
    path = case.write_text("grch37.gff", "\n".join(lines) + "\n")
    if case.try_command("genes", "import", path).returncode != 0:
        return None
    positions = case.view_positions("--gene", "BRCA1")
    return f"length=81195210 is accepted beside 83257441, and --gene BRCA1 returns {positions}"


run_cases(check_other_assembly)
