"""Tables of regions, genes and groups are read as written, or refused."""

import pytest

from harness import Cluster
from harness.command_results import get_error
from harness.ingest_cases import IngestCase, list_case_failures
from harness.modes import IS_CONTROL
from harness.small_vcf import write_small_vcf
from harness.vcf_text import format_contig, write_vcf

pytestmark = pytest.mark.timeout(900)


def check_query(case: IngestCase, *arguments: object) -> str | None:
    case.ingest_batch(
        case.write_input(
            "input.vcf", [format_contig("chr17")], ["chr17 150 . A C . . . GT 0/1 0/0"]
        )
    )
    result = case.try_command("view", *arguments)
    return None if "chr17\t150\t" in result.stdout else f"{arguments[0]}: {get_error(result)}"


def import_gtf(case: IngestCase, contig: str, attributes: str) -> None:
    path = case.write_text(
        "genes.gtf", f"{contig}\tsource\tgene\t100\t200\t.\t+\t.\t{attributes}\n"
    )
    case.cluster.run_command("genes", "import", path)


def check_ensembl_version(case: IngestCase) -> str | None:
    import_gtf(case, "17", 'gene_id "ENSG00000000001"; gene_version "5";')
    return check_query(case, "--gene", "ENSG00000000001" + ("" if IS_CONTROL else ".5"))


def check_refseq_gtf(case: IngestCase) -> str | None:
    import_gtf(case, "17" if IS_CONTROL else "NC_000017.11", 'gene_id "GENE1"; gene "GENE1";')
    return check_query(case, "--gene", "GENE1")


def check_separator_line(case: IngestCase) -> str | None:
    text = "sep=|\nchrom|start|end\nchr17|100|200\n".replace("|", ";" if IS_CONTROL else "|")
    return check_query(case, "-R", case.write_text("regions.csv", text))


def test_documented_forms_are_accepted(directory, cluster):
    """Regression test for D8. "Ensembl identifiers match with or without their version", "RefSeq
    accessions take the name of their chromosome" (docs/reference/querying.md), and a separator is
    also "what Excel's `sep=` line names" (docs/reference/tables.md).

    Each of these queries fails. The controls use the form that works.
    """
    assert not list_case_failures(
        cluster, directory, check_ensembl_version, check_refseq_gtf, check_separator_line
    )


def check_groups(case: IngestCase, name: str, separator: str, groups: list[str]) -> str | None:
    case.ingest_batch(
        case.write_input("input.vcf", [format_contig("chr1")], ["chr1 1 . A C . . . GT 1/1 0/0"])
    )
    separator = "\t" if IS_CONTROL else separator
    text = "".join(
        f"{sample}{separator}{group}\n" for sample, group in zip(case.samples, groups, strict=False)
    )
    result = case.try_command("count", "-H", "--groups", case.write_text(name, text))
    rows = [line.split("\t") for line in result.stdout.splitlines()]
    actual = [(row[-1], f"AC={row[4]}", f"AN={row[5]}") for row in rows]
    if (result.returncode != 0 and not IS_CONTROL) or [row[0] for row in actual] == groups:
        return None
    return f"--groups of {text!r} gives {actual}"


def check_group_with_space(case: IngestCase) -> str | None:
    return check_groups(case, "groups.txt", " ", ["Type 1", "Type 2"])


def check_three_columns(case: IngestCase) -> str | None:
    return check_groups(case, "groups.tsv", "\tEUR\t", ["case", "control"])


@pytest.mark.shares_cluster
def test_groups_table_keeps_all_cells(directory, cluster):
    """Regression test for W18. The file of --groups is "a table with two columns, sample and group,
    or a wider one whose header has the column `group`" (docs/reference/count.md), and ambiguity is
    refused (docs/reference/tables.md).

    Without a header, the cells after the second are dropped without a warning, so two groups are
    counted as one. The control has two tab-separated columns.
    """
    assert not list_case_failures(cluster, directory, check_group_with_space, check_three_columns)


HEADER_LINES = [format_contig("chr1", 1000)]


def write_table(case: IngestCase, name: str):
    if IS_CONTROL:
        return case.write_text("table.bed", "chr1\t99\t200\tGENE1\n")
    return case.write_text(name, "#chrom\tstart\tend\tgene\nchr1\t100\t200\tGENE1\n")


def ingest_site(case: IngestCase) -> None:
    case.ingest_batch(case.write_input("1.vcf", HEADER_LINES, ["chr1 100 . A C . . . GT 0/1 0/1"]))


def check_callable(case: IngestCase) -> str | None:
    ingest_site(case)
    table = write_table(case, "targets.tsv")
    path = case.write_input(
        "2.vcf", HEADER_LINES, ["chr1 150 . A C . . . GT 0/1"], case.make_sample_names("T", 1)
    )
    if case.try_ingest(
        "--unlisted", "reference", "--callable", table, path, batch="week-2"
    ).returncode:
        return None
    actual = case.view_records("-R", table)[0]
    return (
        None if actual.endswith("0/0") else f"the first base of the callable range gives {actual!r}"
    )


def check_genes(case: IngestCase) -> str | None:
    ingest_site(case)
    table = write_table(case, "genes.tab")
    if case.try_command("genes", "import", table).returncode != 0:
        return None
    expected, actual = case.view_positions("-R", table), case.view_positions("--gene", "GENE1")
    return (
        None if actual == expected else f"one file gives {expected} for -R and {actual} for --gene"
    )


def test_one_based_table_is_not_read_as_bed(directory, cluster):
    """Regression test for W33. For "regions (`-R`, `--callable`)", a file that is not `*.bed` and
    has no `track` line or `chromStart` column is "1-based, inclusive", and a gene table "has the
    columns and coordinates of a regions file" (docs/reference/tables.md).

    --callable reads every table as BED. `genes import` does so if the header begins with `#`,
    unless the name ends with .tsv, .csv or .txt. Both lose the first base of each range, which -R
    selects from the same file. The control gives the same range as a BED file.
    """
    assert not list_case_failures(cluster, directory, check_callable, check_genes)


def check_other_assembly(case: IngestCase) -> str | None:
    records = [f"chr17 {position} . A C . . . GT 0/1 0/0" for position in (41_200_000, 43_100_000)]
    case.ingest_batch(case.write_input("input.vcf", [format_contig("chr17", 83_257_441)], records))
    name = "17" if IS_CONTROL else "NC_000017.10"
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


def test_refseq_annotation_of_other_assembly_is_refused(directory, cluster):
    """Regression test for W19. "RefSeq accessions take the name of their chromosome. A
    `##sequence-region` line with another length than the store's contig is refused"
    (docs/reference/querying.md).

    A RefSeq GFF3 file of GRCh37 is imported into a store of GRCh38: its genes are renamed to the
    store's contigs, but its lengths are not. `--gene` then returns the records of another locus.
    The control names the sequence 17 instead of by its accession, and is refused.
    """
    assert not list_case_failures(cluster, directory, check_other_assembly)


POSITIONS = (1, 50, 100, 150, 200, 1000, 5000)
RANGE = ["1:100", "1:150", "1:200"]


def check_table(case: IngestCase, name: str, text: str, expected: list[str]) -> str | None:
    records = [f"{contig} {n} . A C . . . GT 0/1 0/0" for contig in "12" for n in POSITIONS]
    case.ingest_batch(case.write_input("input.vcf", list(map(format_contig, "12")), records))
    if IS_CONTROL:
        text = f"chrom\tstart\tend\n1\t100\t{expected[-1][2:]}\n"
    path = case.write_text(name, text)
    if case.try_command("view", "-R", path).returncode != 0 and not IS_CONTROL:
        return None
    actual = case.view_positions("-R", path)
    return None if actual == expected else f"-R of {text!r} returns {actual}, expected {expected}"


def check_title_read_as_header(case: IngestCase) -> str | None:
    """The title becomes a one-column header, and each row selects its whole contig."""
    records = [f"chr1 {position} . A C . . . GT 0/1 0/0" for position in POSITIONS]
    case.ingest_batch(case.write_input("input.vcf", [format_contig("chr1")], records))
    path = case.write_text("regions.csv", ("#" if IS_CONTROL else "") + "Regions,,\nchr1,100,200\n")
    if case.try_command("view", "-R", path).returncode != 0 and not IS_CONTROL:
        return None
    actual = case.view_positions("-R", path)
    return None if len(actual) == 3 else f"chr1,100,200 under the title Regions returns {actual}"


def check_label_with_space(case: IngestCase) -> str | None:
    return check_table(case, "regions.txt", "name chrom start end\nexon 2 1 100 200\n", RANGE)


def check_spaces_around_dash(case: IngestCase) -> str | None:
    return check_table(case, "regions.txt", "region\n1:100 - 200\n", RANGE)


def check_two_regions_in_one_cell(case: IngestCase) -> str | None:
    return check_table(case, "regions.txt", "region\n1:100-120; 1:140-200\n", RANGE)


def check_header_after_hash_and_space(case: IngestCase) -> str | None:
    """numpy.savetxt() writes its header in this form."""
    return check_table(case, "sites.csv", "# chrom,pos,depth\n1,100,1000\n", RANGE[:1])


def check_bcftools_query_header(case: IngestCase) -> str | None:
    return check_table(case, "sites.tsv", "# [1]CHROM\t[2]POS\t[3]AN\n1\t100\t5008\n", RANGE[:1])


def check_second_header(case: IngestCase) -> str | None:
    text = "#chrom\tpos\n1\t100\n#chrom\tstart\tend\n1\t150\t200\n"
    return check_table(case, "concatenated.tsv", text, RANGE)


@pytest.mark.shares_cluster
def test_region_table_is_exact_or_refused(directory, cluster):
    """Regression test for W17. What the reader "cannot read unambiguously is refused", as are
    "extra cells that could have shifted a row's values"; a header "may begin with `#`"
    (docs/reference/tables.md).

    Each of these -R files selects other records than it names, with exit code 0 and no warning. The
    control is a plain table of the same region.
    """
    assert not list_case_failures(
        cluster,
        directory,
        check_title_read_as_header,
        check_label_with_space,
        check_spaces_around_dash,
        check_two_regions_in_one_cell,
        check_header_after_hash_and_space,
        check_bcftools_query_header,
        check_second_header,
    )


def check_table_with_timestamps(case: IngestCase) -> str | None:
    samples = case.make_sample_names("S", 4)
    record = "chr1 100 . A C . . . GT 0/0 0/1 1/1 ./."
    case.ingest_batch(case.write_input("input.vcf", [format_contig("chr1")], [record], samples))
    date = "2026-03-02" if IS_CONTROL else "2026-03-02 09:15:00"
    lines = ['"sample_id" "duplicate_of" "decided"']
    lines += [f'"{samples[index]}" "{samples[index + 2]}" {date}' for index in (0, 1)]
    path = case.write_text("duplicates.txt", "\n".join(lines) + "\n")
    result = case.try_command("withdraw", "--yes", "-S", path)
    remaining = case.cluster.view_records()[0].split("\t")[9:]
    if remaining == (samples[2:] if result.returncode == 0 else samples):
        return None
    return f"sample_id lists {samples[:2]}; after {get_error(result)!r} the store has {remaining}"


def test_withdrawal_table_columns_do_not_shift(directory, cluster):
    """Regression test for L3. "extra cells that could have shifted a row's values" are refused
    (docs/reference/tables.md).

    R's write.table(row.names=FALSE) separates by spaces, and quotes text but not a date with a
    time. The reader sees one cell more than the header has, takes the first for a row name, and
    reads the samples from the second column. `withdraw -S` erases those, and keeps the listed ones.
    The control has dates without times.
    """
    assert not list_case_failures(cluster, directory, check_table_with_timestamps)


def test_locus_number_selects_no_chromosome(directory):
    """Regression test for W91. A regions table with two readings is refused.

    An association table numbers its rows in the column "Locus", and has the column "Chr". Its
    position column has an unknown name, so "Locus" is read as the region, and loci 1 and 2 select
    all of chromosomes 1 and 2. In the control the position column has a known name.
    """
    column_name = "Position" if IS_CONTROL else "Position (hg19)"
    table_path = directory / "loci.csv"
    table_path.write_text(f"Locus,SNP,Chr,{column_name}\n1,rs1,2,100\n2,rs2,17,200\n")
    batch_paths = [
        write_small_vcf(directory / f"{contig}.vcf", ["S1"], site_count=2, contig=contig)
        for contig in ("1", "2", "17")
    ]
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("batch", *batch_paths)
        result = cluster.run_command("view", "-H", "-R", table_path, check=False)
    if result.returncode != 0:
        assert table_path.name in result.stderr, result.stderr
        return
    sites = [":".join(line.split("\t")[:2]) for line in result.stdout.splitlines()]
    expected = ["2:100", "17:200"]
    assert sites == expected, f"{sites=} {expected=}"


GRCH37_ANNOTATION = """##gff-version 3
##sequence-region chr17 1 81195210
chr17\tHAVANA\tgene\t41196312\t41277500\t.\t-\t.\tID=ENSG00000012048;gene_name=BRCA1
"""


def test_annotation_before_first_batch_is_checked(directory, cluster):
    """Regression test for W64. An annotation of another assembly is used if it was imported before
    the first batch.

    `--gene BRCA1` then returns the GRCh37 locus from a GRCh38 store. The control imports it later.
    """
    annotation_path = directory / "genes.gff3"
    annotation_path.write_text(GRCH37_ANNOTATION)
    records = ["chr17 41200000 other A G . . . GT 0/1", "chr17 43100000 BRCA1 A G . . . GT 0/1"]
    contig_lines = ["##contig=<ID=chr17,length=83257441>"]
    path = write_vcf(directory / "a.vcf", ["A1"], records, contig_lines, contig_names=[])
    commands = [("genes", "import", annotation_path), ("ingest", "--batch=a", path)]
    if IS_CONTROL:
        commands.reverse()
    for command in (*commands, ("view", "-H", "--gene=BRCA1")):
        result = cluster.run_command(*command, check=False)
        if result.returncode != 0 and "length" in result.stderr:
            return
        result.check_returncode()
    pytest.fail(f"no command failed, and --gene=BRCA1 returned {result.stdout.split()[:3]}")


@pytest.mark.shares_cluster
def test_header_with_trailing_tab_is_accepted(directory, cluster):
    """Regression test for D41. A table whose header ends with a tab is refused, although 727122b
    read it.

    The panel files of 1000 Genomes have such a header. Every named column has its cell, so the
    table has one reading. The control has no trailing tab.
    """
    records = ["chr1 100 . A C . . . GT 0/1 1/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1", "S2"], records))
    suffix = "" if IS_CONTROL else "\t"
    path = directory / "table.tsv"
    failures = []
    for option, header, row in (
        ("-S", "FID\tIID\tage", "F1\tS1\t40"),
        ("--groups", "sample\tpop\tgroup", "S1\tGBR\tEUR"),
        ("-R", "SNP\tCHR\tBP", "rs1\tchr1\t100"),
    ):
        path.write_text(f"{header}{suffix}\n{row}\n")
        result = cluster.run_command("count", option, path, check=False)
        if result.returncode != 0:
            failures.append(f"{option}: {result.stderr.strip()}")
    assert not failures, f"failure_count={len(failures)} {failures[:1]}"
