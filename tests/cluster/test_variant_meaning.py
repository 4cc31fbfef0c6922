"""A listed variant or weight selects what its producer meant, or is refused."""

import pytest

from harness.sample_sums import assert_scores, parse_sample_table, run_plink2_score
from harness.vcf_text import define_key, write_vcf

HEADER_LINES = [define_key("INFO", "END", 1, "Integer")]
CONTIGS = ["chr1", "chr2", "chrX"]
# CHROM, POS, ID, REF, ALT, INFO and the calls. They are also the joint call of plink2.
JOINT_RECORDS = [
    "chr1 100 rs1 A G . 0/0 0/1 1/1 0/0",
    "chr1 200 rs2 C T . 0/0 0/0 0/0 0/1",
    "chr1 300 rs3 CAA C,CA . 0/0 0/2 2/2 1/1",
    "chr1 400 rs4 AT A,GT . 0/1 0/2 2/2 ./.",
    "chr1 500 rs5 CAA C,CAT . 0/1 1/2 2/2 0/0",
    "chr1 600 rs6 A G,T . 0/1 1/2 2/2 ./.",
    "chr1 700 rs7 A G,<DEL> END=710 0/1 0/2 2/2 0/0",
    "chr1 800 rs8;rs80 A G . 0/0 0/1 1/1 0/0",
    "chr1 900 rs9 CA C . 0/0 0/1 1/1 0/0",
    "chr1 1000 rs10 CATG C . 1/1 0/0 0/0 0/0",
    "chr1 1100 rs11 AC GT . 0/1 0/0 0/0 0/0",
    "chr1 1100 rs12 A AGT . 0/0 0/1 0/0 0/0",
    "chr1 1200 1:100:A:G A G . 1/1 0/0 0/0 0/0",
    "chr1 1300 1:1300:G:A A G . 0/0 0/0 0/1 1/1",
    "chr1 1400 sv1 A <DEL> END=1410 0/1 0/0 0/0 0/0",
    "chr1 1400 sv2 A <DEL> END=1490 0/0 0/1 0/0 0/0",
    "chr1 1500 rs15 A G . 0/0 0/1 1/1 0/0",
    "chr1 1550 rs16 A G . 0/0 0/1 1/1 0/0",
    "chr1 1560 chr1_1560_A_G;chr1_1560_A_T A G,T . 0/0 0/1 1/2 2/2",
    "chr1 1570 chr1:1570:A:G A G,T . 0/0 0/1 1/2 2/2",
    "chr1 1580 rs18 CA C,CAA . 0/0 0/1 1/2 2/2",
    "chr1 1600 twice A G . 0/1 0/0 0/0 0/0",
    "chr2 100 twice A G . 0/1 0/0 0/0 0/0",
    "chr2 200 rs22 A G . 0/0 0/1 1/1 0/0",
]
OTHER_RECORDS = [
    "chr1 1500 . A T . 0/1 1/1",
    "chr1 1550 rs17 A AT . 0/1 1/1",
    "chr2 200 rs22 A G . 0/0 0/0",
]


def write_records(path, prefix, records):
    rows = [record.split() for record in records]
    samples = [f"{prefix}{index}" for index in range(len(rows[0]) - 6)]
    lines = [" ".join([*row[:5], ". .", row[5], "GT", *row[6:]]) for row in rows]
    return write_vcf(path, samples, lines, HEADER_LINES, CONTIGS)


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    directory = tmp_path_factory.mktemp("input")
    for name, records in (("a", JOINT_RECORDS), ("b", OTHER_RECORDS)):
        path = write_records(directory / "batch.vcf", name, records)
        cluster.ingest_batch(name, "--unlisted=reference", path)
    cluster.run_command("freeze", "create", "all")
    (directory / "genes.bed").write_text("chr1\t1000\t1050\tFIRST\nchr1\t1002\t1050\tLATER\n")
    cluster.run_command("genes", "import", directory / "genes.bed")
    return cluster


@pytest.fixture
def run_with_text(store, tmp_path):
    """In `text`, | stands for a tab."""

    def run_command(*arguments, text):
        (tmp_path / "table.txt").write_text(text.replace("|", "\t"))
        return store.run_command(*arguments, tmp_path / "table.txt", check=False)

    return run_command


@pytest.fixture
def compute_scores(run_with_text):
    """Returns the SCORE_SUM of each sample, by default of batch a, or the error."""

    def compute(text, *options):
        result = run_with_text("score", "-H", *(options or ["--batch=a"]), "--weights", text=text)
        if result.returncode != 0:
            return result.stderr
        return [float(line.split()[2]) for line in result.stdout.splitlines()]

    return compute


@pytest.fixture
def list_rows(run_with_text):
    """Returns the ID of each selected row, or the error."""

    def list_ids(text, *options):
        result = run_with_text("view", "-H", *options, "--variants-file", text=text)
        if result.returncode != 0:
            return result.stderr
        return [line.split()[2] for line in result.stdout.splitlines()]

    return list_ids


@pytest.fixture
def assert_equals_plink2(run_with_text, tmp_path):
    def assert_equal(text):
        result = run_with_text("score", "--batch=a", "--weights", text=text)
        assert result.returncode == 0, result.stderr
        records = [record for record in JOINT_RECORDS if " twice " not in record]
        vcf_path = write_records(tmp_path / "joint.vcf", "a", records)
        expected = run_plink2_score(vcf_path, tmp_path / "table.txt")
        assert_scores(parse_sample_table(result.stdout), expected)

    return assert_equal


@pytest.mark.parametrize(
    "text",
    [
        "rs3 CA 1\nrs4 GT 10\nrs5 CAT 100\n",
        "rs3 CAA 1\nrs4 AT 10\nrs5 CAA 100\nrs7 A 1000\n",
        "rs3 C 1\nrs4 A 10\nrs5 C 100\n",
    ],
)
def test_effect_allele_is_spelled_as_in_its_record(assert_equals_plink2, text):
    """Regression test for W107. Trimming changes the alleles of a multiallelic indel."""
    assert_equals_plink2(text)


def test_effect_allele_at_a_position_is_spelled_as_in_its_record(compute_scores, list_rows):
    """Regression test for W107."""
    assert compute_scores("chr pos A1 beta\n1 300 CA 1\n1 500 CAT 10\n") == [0, 11, 22, 0]
    assert compute_scores("chr pos A1 beta\n1 300 CAA 1\n") == [2, 1, 0, 0]
    assert list_rows("rsid effect_allele\nrs3 C\n") == ["rs3"]


def test_numbered_alleles_follow_their_producer(compute_scores):
    """Regression test for W108. SAIGE's weights refer to Allele2, and METAL's to Allele1."""
    saige = "CHR POS MarkerID Allele1 Allele2 AC_Allele2 BETA\n1 100 rs1 A G 9 1\n"
    metal = "MarkerName Allele1 Allele2 Effect Direction\nrs1 g a 1 +\n"
    regenie = "CHROM GENPOS ID ALLELE0 ALLELE1 TEST BETA\n1 100 rs1 A G ADD 1\n"
    bolt = "SNP CHR BP GENPOS ALLELE1 ALLELE0 BETA\nrs1 1 100 0.01 G A 1\n"
    for text in (saige, metal, regenie, bolt):
        assert compute_scores(text) == [0, 1, 2, 0], text
    assert "effect allele is ambiguous" in compute_scores("SNP Allele1 Allele2 BETA\nrs1 A G 1\n")


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("AX-1|G|1\nrsid|A1|beta\nrs2|T|1\n", "precedes the header"),
        ("rsid|A1|eaf|beta|se\nrs1|G|-0.5|0.125\n", "the row has 4 columns"),
        ("rsid|A1|beta|se\nrs1|G|0.125\nrs2|T|1|0.5\n", "from the next column"),
        ("rsid,A1,beta,note\nrs1,G,0,75,\n", "the row has 5 columns"),
        ("#rsid|risk_allele|odds_ratio\nrs1|G|0.5\n", "names no effect allele"),
        ("# SNP A1 OR\nrs1 G 0.5\n", "logarithm"),
        ("rs1|G|0.5\n#rsid|A1|OR\n", "rows above this header"),
        ("#SNP A2 BETA\nrs1 G 0.5\n", "names no effect allele"),
        ("locus,rsid,A1,beta\nx,rs2,T,1\n#2,rs1,G,1\n", "may be a comment"),
        ("rsid;A1;beta\nrs2;T;1\n#NV;G;1\n", "names no variant"),
    ],
)
def test_no_weight_is_lost_or_shifted(compute_scores, text, cause):
    """Regression test for L69, W128, W129, W130 and W132."""
    assert cause in compute_scores(text)


@pytest.mark.parametrize(
    "text",
    [
        "gene;rsid;A1;beta\n#NV;rs1;G;0.25\n",
        "rsid;A1;beta\nrs1;G;0,25\n",
        "rs1,G,0.25,\n",
        "Hits of March 2026\nrsid|A1|beta\nrs1|G|0.25\n",
        "Lead SNPs for height\nExported today\nrsid|A1|beta\nrs1|G|0.25\n",
        "# SNP A1 BETA\nrs1 G 0.25\n#rs2 T 1\n",
        "# Height SNP weights\nrs1 G 0.25\n",
        "# SNP weights height\nrs1 G 0.25\n",
        "# variants for height\nrs1 G 0.25\n",
    ],
)
def test_weights_as_users_save_them(compute_scores, text):
    """Regression test for W132, W199, D80 and D82."""
    assert compute_scores(text) == [0, 0.25, 0.5, 0]


@pytest.mark.parametrize(
    "text",
    [
        "rs1 rs2 rs3\n",
        "rs1,rs2\n",
        "sv1 sv2\n",
        "1:200:C:T|1:900:CA:C\n",
        "Lead SNPs\nrs1|rs2\n",
        "# Lead SNP\nrs1 rs2\n",
        "Variant list\nrs1,rs2\n",
        "SNP list\nrs1 rs2\n",
    ],
)
def test_list_with_several_variants_per_line_is_refused(list_rows, text):
    """Regression test for W131 and D80."""
    assert "table.txt" in list_rows(text)


@pytest.mark.parametrize(
    "text",
    [
        "rs1 BRCA1 LoF\nrs2 GAA LoF\n",
        "rs1 CAT LoF\nrs2 TG LoF\n",
        "chr1|100|A|G|SNP\nchr1|200|C|T|SNP\n",
        "Variant list\nchrom|pos|ref|alt\nchr1|100|A|G\nchr1|200|C|T\n",
        "# chrom pos alt ref\n1 100 G A\n1 200 T C\n",
        "# BRCA1 variants\nrs1 benign\nrs2 benign\n",
        "#CHROM|POS|ID|REF|ALT\n1|100|.|A|G\n#1|900|rs9|CA|C\n1|200|.|C|T\n",
        "#lead rsid\nrs3 rs1\nrs3 rs2\n",
    ],
)
def test_lists_as_users_save_them(list_rows, text):
    """Regression test for W199, W130, D80 and D81."""
    assert list_rows(text) == ["rs1", "rs2"]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("rsid A1 beta effect_type\nrs1 G 1 recessive\n", "only additive"),
        ("#CHROM POS ID REF ALT A1 TEST BETA\n1 100 rs1 A G G DOM 1\n", "only additive"),
        ("rsid A1 effect_weight dosage_1_weight dosage_2_weight\nrs1 G 1 0 1\n", "only additive"),
        ("#weight_type=OR\nrsid A1 effect_weight\nrs1 G 1.5\n", "logarithm"),
        ("MarkerName Allele1 Allele2 Weight Zscore Direction\nrs1 a g 900 -5 -\n", "sample size"),
    ],
)
def test_weight_that_is_no_additive_effect_is_refused(compute_scores, text, cause):
    """Regression test for W134 and W135."""
    assert cause in compute_scores(text)


def test_harmonized_columns_are_used_together(compute_scores):
    """Regression test for W136. The study reported the other allele."""
    text = (
        "hm_chrom hm_pos hm_other_allele hm_effect_allele hm_beta chromosome effect_allele beta\n"
    )
    text += "1 100 A G 0.5 1 A 0.7\nNA NA NA NA NA 1 C 0.3\n"
    assert "1 of 2 listed variants are in no batch" in compute_scores(text)
    assert compute_scores(text, "--batch=a", "--force-variants") == [0, 0.5, 1, 0]


def test_weight_matches_only_its_inferred_alleles(compute_scores):
    """Regression test for W137. The store has CA>C at 900, and no SNP."""
    header = "effect_allele effect_weight hm_chr hm_pos hm_inferOtherAllele\n"
    assert "in no batch" in compute_scores(header + "C 1 1 900 A/T\n")
    assert compute_scores(header + "A 1 1 600 G/T\nG 10 1 100 A/C\n") == [1, 10, 20, 0]


def test_id_tells_an_insertion_from_a_deletion(compute_scores, list_rows):
    """Regression test for W138. The insertion C>CA is not stored."""
    header = "rsID chr_name chr_position effect_allele other_allele effect_weight\n"
    assert "in no batch" in compute_scores(header + "rs90 1 900 CA C 1\n")
    assert compute_scores(header + "rs9 1 900 CA C 1\n") == [2, 1, 0, 2]
    assert "in no batch" in list_rows("1 rs90 0 900 CA C\n")


def test_bim_row_of_a_repeat_prefers_its_second_allele_as_reference(run_with_text):
    """Regression test for D95. The deletion and the insertion have one ID."""
    for alleles, expected in (("C CA", ["CA", "C"]), ("CA C", ["C", "CA"])):
        result = run_with_text("count", "-H", "--variants-file", text=f"1 rs18 0 1580 {alleles}\n")
        assert [line.split()[2:4] for line in result.stdout.splitlines()] == [expected]


@pytest.mark.parametrize(
    "text",
    ["rs15 A 1\n", "SNP A1 A2 BETA\nrs15 A G 1\n", "SNP CHR BP A1 A2 BETA\nrs15 1 1500 A G 1\n"],
)
def test_reference_weight_omits_the_alleles_of_other_batches(run_with_text, text):
    """Regression test for W139. Batch b has A>T there, without the ID."""
    lines = run_with_text("score", "-H", "--weights", text=text).stdout.splitlines()
    assert [line.split()[1:] for line in lines] == [["2", copies] for copies in "210210"]


@pytest.mark.parametrize(
    "text", ["rs6 G 1\nrs6 T 10\nrs1 G 100\n", "rs6 A 1\nrs6 T 10\n", "rs5 C 1\nrs5 CAT 10\n"]
)
def test_multiallelic_record_counts_once(assert_equals_plink2, text):
    """Regression test for W140."""
    assert_equals_plink2(text)


def test_insertion_of_another_batch_is_another_variant(compute_scores):
    """Regression test for W197. Batch b has A>AT at the SNP rs16."""
    assert compute_scores("rs16 A 1\n", "--batch=b") == [2, 2]
    assert compute_scores("rs16 A 1\nrs17 A 10\n", "--batch=b") == [12, 2]


def test_alleles_of_one_record_add_up(run_with_text):
    """Regression test for W140 and W141. The alleles of each record change different bases."""
    text = "rsid chr pos A1 beta\nrs4 1 NA A 1\nrs4 1 NA GT 10\n"
    text += ". 1 500 C 100\n. 1 500 CAT 1000\n. 1 600 G 0.5\n"

    def list_values(*options):
        result = run_with_text("score", "-H", "--freeze=all", *options, "--weights", text=text)
        result.check_returncode()
        return [float(cell) for line in result.stdout.splitlines() for cell in line.split()[1:]]

    options = [f"--regions=chr1:{span}" for span in ("1-400", "401-501", "502-")]
    assert add_scores(map(list_values, options)) == list_values()
    # The shards are cut after the listed positions.
    text = "chr pos A1 beta\n1 100 G 1\n1 500 C 100\n1 500 CAT 1000\n1 600 G 0.5\n"
    assert add_scores(list_values(f"--shard={number}/6") for number in range(1, 7)) == list_values()


def add_scores(results):
    return [sum(scores) for scores in zip(*results, strict=True)]


def test_shards_and_regions_add_up(compute_scores):
    """Regression test for W141, W142 and D84. The ID "twice" is on both contigs."""
    text = "twice G 100\nrs1 G 1\nrs10 C 0.5\nrs22 G 10\n"
    options = ["--freeze=all", "--force-variants"]
    expected = compute_scores(text, *options)
    assert expected == [1, 11, 22, 0, 0, 0]
    # A freeze does not resolve so few sites, so the regions put the boundaries among them.
    shard_options = [*options, "-r", "chr1:1-1700,chr2:1-300"]
    shards = [compute_scores(text, *shard_options, f"--shard={rank}/20") for rank in range(1, 21)]
    assert add_scores(shards) == expected
    regions = ["chr1:1-1000", "chr1:1001-1001", "chr1:1002-", "chr2"]
    assert (
        add_scores(compute_scores(text, *options, "-r", region) for region in regions) == expected
    )
    assert compute_scores("rs1 G 1\nrs22 G 10\n", "--batch=a", "-r", "chr2") == [0, 10, 20, 0]
    assert "1 of 2 listed" in compute_scores("rs0 G 1\nrs22 G 10\n", "-r", "chr2")


def test_shard_reports_a_variant_on_a_contig_without_records(list_rows):
    """Regression test for W141."""
    assert "chrX:50:A:G" in list_rows("1:200:C:T\nchrX:50:A:G\n", "--freeze=all", "--shard=1/2")


@pytest.mark.parametrize("entry", ["1:1000:CATG:C", "rs10"])
def test_listed_deletion_is_in_each_gene_that_it_overlaps(compute_scores, list_rows, entry):
    """Regression test for W142."""
    for gene in ("FIRST", "LATER"):
        assert list_rows(f"{entry}\nrs1\n", "--gene", gene) == ["rs10"]
        assert compute_scores(f"{entry} C 1\n", "--batch=a", "--gene", gene) == [2, 0, 0, 0]


def test_id_with_the_form_of_an_allele(compute_scores, list_rows):
    """Regression test for W143. One such ID is at another position, and one has swapped alleles."""
    assert "two readings" in list_rows("1:100:A:G\n")
    assert "match several variants" in compute_scores("1:100:A:G G 1\n")
    assert list_rows("chrom pos ref alt\n1 100 A G\n") == ["rs1"]
    assert list_rows("1:1300:G:A\n") == ["1:1300:G:A"]
    assert compute_scores("1:1300:G:A G 1\n") == [0, 0, 1, 2]


def test_vep_row_selects_its_own_allele(list_rows):
    """Regression test for W144. The last table is from --most_severe."""
    header = "#Uploaded_variation|Location|Allele|Feature_type\n"
    for name in ("rs11", "rs12"):
        assert list_rows(header + f"{name}|1:1100-1101|GT|Transcript\n") == [name]
    assert "two readings" in list_rows(header + "mine|1:1100-1101|GT|Transcript\n")
    assert list_rows(header + "rs9|1:901|-|Transcript\n") == ["rs9"]
    assert "--most_severe" in list_rows(header + "1_901_A/T|1:901|-|-\n")


def test_end_tells_structural_variants_apart(list_rows):
    """Regression test for W145."""
    assert list_rows("chrom pos ref alt end\n1 1400 A <DEL> 1490\n") == ["sv2"]
    assert list_rows("##fileformat=VCFv4.2\n1|1400|.|A|<DEL>|.|.|END=1410\n") == ["sv1"]
    assert list_rows("1:1400:A:<DEL>\n") == ["sv1", "sv2"]


def test_results_of_plink2_and_catalog_rows_are_scored(assert_equals_plink2, compute_scores):
    """Regression test for D83."""
    assert_equals_plink2("rs8;rs80 G 1\nchr1_1560_A_G;chr1_1560_A_T G 10\nchr1:1570:A:G T 100\n")
    header = "#CHROM|POS|ID|REF|ALT|A1|TEST|BETA\n"
    assert compute_scores(header + "1|600|rs6|A|G,T|T|ADD|1\n") == [0, 1, 2, 0]
    assert compute_scores(header + "1|600|rs6|A|G,T|A|ADD|1\n") == [1, 0, 0, 0]
    text = "rsID|chr_name|chr_position|effect_allele|effect_weight\nrs1|1|100|G|1\n|6||e4|3\n"
    assert "1 of 2 listed variants are in no batch" in compute_scores(text)
    assert compute_scores(text, "--batch=a", "--force-variants") == [0, 1, 2, 0]


def test_id_of_a_pgen_names_one_symbolic_allele(list_rows, compute_scores):
    """Regression test for D100."""
    name = "chr1:1400:A:<DEL>:1490"
    glm = f"#CHROM|POS|ID|REF|ALT|A1|TEST|BETA\nchr1|1400|{name}|A|<DEL>|<DEL>|ADD|1\n"
    tables = [glm, f"{name} <DEL> 1\n", f"chr pos SNP A1 A2 beta\n1 1400 {name} <DEL> A 1\n"]
    for text in (f"{name}\n", f"chrom pos id ref alt\n1 1400 {name} A <DEL>\n", glm):
        assert list_rows(text) == ["sv2"], text
    for text in tables:
        assert compute_scores(text) == [0, 1, 0, 0], text


@pytest.mark.parametrize(
    ("location", "allele", "expected"),
    [
        ("301-302", "A", "300 CA C"),
        ("1581", "AA", "1580 C CA"),
        ("501-502", "AT", "502 A T"),
        ("301-302", "T", None),
        ("400-401", "GT", "400 A G"),
    ],
)
def test_vep_row_of_a_multiallelic_indel(run_with_text, location, allele, expected):
    """Regression test for D101."""
    text = f"#Uploaded_variation|Location|Allele|Gene\nname|chr1:{location}|{allele}|GENE\n"
    result = run_with_text("count", "-H", "--variants-file", text=text)
    rows = [" ".join(line.split()[1:4]) for line in result.stdout.splitlines()]
    assert rows == ([expected] if expected else [])
    assert ("in no batch" in result.stderr) == (expected is None)


def test_single_breakend_is_an_allele(batches):
    """Regression test for D102."""
    batches.add_batch(["5000 C .C . . GT 0/1", "5000 C C. . . GT 1/1"])
    assert batches.view_cells("--variants=1:5000:C:.C") == ["5000 .C 0/1"]
    assert batches.view_cells("--variants=1:5000:C:C.") == ["5000 C. 1/1"]


def test_row_number_is_no_id_beside_an_rs_number(list_rows, compute_scores):
    """Regression test for D103."""
    assert list_rows("id,rsid\n1,rs2\n2,rs9\n") == ["rs2", "rs9"]
    assert list_rows("id,rsid\n1,chr1:200:C:T\n") == ["rs2"]
    assert compute_scores("id,rsid,A1,beta\n1,rs1,G,1\n") == [0, 1, 2, 0]


@pytest.mark.parametrize("name", ["7", "ieu-a-2", "NA"])
def test_rs_number_counts_beside_a_position_and_another_id(compute_scores, name):
    """Regression test for D103. The store has the deletion rs9, and not the insertion rs99."""
    header = "id rsid chr position ea nea beta\n"
    text = f"{header}{name} rs99 1 900 CA C 10\n{name} rs1 1 100 G A 1\n"
    assert compute_scores(text, "--batch=a", "--force-variants") == [0, 1, 2, 0]
    assert compute_scores(f"{header}{name} rs6 1 600 A G 1\n")[:3] == [1, 0, 0]


def test_number_alone_and_length_of_an_insertion(start_cluster, tmp_path):
    """Regression test for D103, D100 and D101."""
    records = [
        "chr1 100 2 A G . . . GT 0/1",
        "chr1 200 rs4 A G . . . GT 0/1",
        "chr1 1000 short A <INS> . . SVLEN=60 GT 0/1",
        "chr1 1000 long A <INS> . . SVLEN=300 GT 0/1",
        "chr1 1000 unknown A <INS> . . . GT 0/1",
        "chr1 3000 del70 A <DEL> . . END=3070;SVLEN=-70 GT 0/1",
        "chr1 3000 del90 A <DEL> . . END=3090;SVLEN=-90 GT 0/1",
        "chr1 4000 stated A <DEL> . . END=4070;SVLEN=-71 GT 0/1",
        "chr1 4000 implied A <DEL> . . END=4071;SVLEN=-72 GT 0/1",
        "chr1 5000 unpadded AA A,GA . . . GT 0/1",
    ]
    header_lines = [*HEADER_LINES, define_key("INFO", "SVLEN", ".", "Integer")]
    cluster = start_cluster()
    cluster.ingest_batch("a", write_vcf(tmp_path / "a.vcf", ["s"], records, header_lines, CONTIGS))

    def list_ids(text, *options):
        (tmp_path / "list").write_text(text.replace(" ", "\t"))
        arguments = ("view", "-H", *options, "--variants-file", tmp_path / "list")
        result = cluster.run_command(*arguments, check=False)
        if result.returncode != 0:
            return result.stderr
        return [line.split()[2] for line in result.stdout.splitlines()]

    for rs_id in ("rs999", "NA"):
        assert "two readings" in list_ids(f"id rsid\n1 rs4\n2 {rs_id}\n")
        assert list_ids(f"id rsid\n1 rs4\n2 {rs_id}\n", "--force-variants") == ["rs4"]
    assert list_ids("id\n2\n") == ["2"]

    vcf_header = "#CHROM POS ID REF ALT QUAL FILTER INFO\n"
    assert list_ids(f"{vcf_header}chr1 1000 . A <INS> . . SVLEN=300\n") == ["long"]
    header = "chrom pos ref alt svlen\n"
    assert list_ids(f"{header}chr1 1000 A <INS> 60\nchr1 3000 A <DEL> -90\n") == ["short", "del90"]
    rows = "chr1 1000 A <INS> 300.0\nchr1 4000 A <DEL> -71.0\n"
    assert list_ids(header + rows) == ["long", "stated"]
    vep_text = "#Uploaded_variation Location Allele Gene\n1_5000_AA/A/GA 1:5000-5001 A G\n"
    assert list_ids(vep_text) == ["unpadded"]
    assert list_ids(f"{header}chr1 1000 A <INS> 61\n") == ["unknown"]
    assert sorted(list_ids(f"{header}chr1 1000 A <INS> NA\n")) == ["long", "short", "unknown"]


@pytest.mark.parametrize("suffix", [2, 5000])
def test_suffix_of_an_id_need_not_be_its_end(start_cluster, tmp_path, suffix):
    """Regression test for D100. A PGEN numbers repeated IDs, and a caller may append SVLEN."""
    name = f"chr1:1000:A:<DEL>:{suffix}"
    record = f"chr1 1000 {name if suffix > 1000 else '.'} A <DEL> END=6000 0/1"
    cluster = start_cluster()
    cluster.ingest_batch("a", write_records(tmp_path / "a.vcf", "a", [record]))
    (tmp_path / "table.txt").write_text(f"chrom pos id ref alt\nchr1 1000 {name} A <DEL>\n")
    for regions in ([], ["-rchr1:5500"]):
        assert (
            len(cluster.view_records("-H", "--variants-file", tmp_path / "table.txt", *regions))
            == 1
        )
