"""ANS9, ANS23: "Ensembl identifiers match with or without their version", "RefSeq accessions take
the name of their chromosome" (docs/querying.md), and a separator is also "what Excel's `sep=` line
names" (docs/tables.md).

Each of these queries fails. The controls use the form that works.
"""

from common import Case, format_contig, get_last_line, run_cases


def check_query(case: Case, *arguments: object) -> str | None:
    case.ingest_batch(
        case.write_input(
            "input.vcf", [format_contig("chr17")], ["chr17 150 . A C . . . GT 0/1 0/0"]
        )
    )
    result = case.try_command("view", *arguments)
    return None if "chr17\t150\t" in result.stdout else f"{arguments[0]}: {get_last_line(result)}"


def import_gtf(case: Case, contig: str, attributes: str) -> None:
    path = case.write_text(
        "genes.gtf", f"{contig}\tsource\tgene\t100\t200\t.\t+\t.\t{attributes}\n"
    )
    case.cluster.run_command("genes", "import", path)


def check_ensembl_version(case: Case) -> str | None:
    import_gtf(case, "17", 'gene_id "ENSG00000000001"; gene_version "5";')
    return check_query(case, "--gene", "ENSG00000000001" + ("" if case.is_control else ".5"))


def check_refseq_gtf(case: Case) -> str | None:
    import_gtf(case, "17" if case.is_control else "NC_000017.11", 'gene_id "GENE1"; gene "GENE1";')
    return check_query(case, "--gene", "GENE1")


def check_separator_line(case: Case) -> str | None:
    text = "sep=|\nchrom|start|end\nchr17|100|200\n".replace("|", ";" if case.is_control else "|")
    return check_query(case, "-R", case.write_text("regions.csv", text))


run_cases(check_ensembl_version, check_refseq_gtf, check_separator_line)
