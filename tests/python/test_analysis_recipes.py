"""The recipes of docs/guide/analyses.md, on inputs that the tutorial's store lacks."""

import os
import random
import re
import shutil
import sys

import pytest

import fidelis
from harness import REPOSITORY_DIRECTORY, get_program_path, run_program
from harness.sample_sums import Weight, parse_sample_table, write_catalog_weights
from harness.vcf_text import define_key, write_vcf

pytestmark = pytest.mark.shares_cluster

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "docs" / "examples"
HEADER_LINES = [
    define_key("INFO", "END", 1, "Integer"),
    define_key("INFO", "SVLEN", "A", "Integer"),
    define_key("FORMAT", "GQ", 1, "Integer"),
    define_key("FORMAT", "DP", 1, "Integer"),
    define_key("FORMAT", "DS", "A", "Float"),
]
PLINK2 = ["plink2", "--memory", 700, "--threads", 1, "--allow-extra-chr"]


class RecipeStore:
    """Runs programs in the test's directory, with `fidelis` in their PATH."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.directory = directory
        self.samples = []
        search_path = [directory / "bin", get_program_path().parent, os.environ["PATH"]]
        self.environment = cluster.environment | {
            "PATH": os.pathsep.join(map(str, search_path)),
            "MPLCONFIGDIR": str(directory),
        }

    def add_batch(self, name, records, unlisted="reference", contig_length=None):
        """Each record is (CHROM, POS, REF, ALT, INFO, FORMAT, cells)."""
        samples = [f"{name}{index}" for index in range(len(records[0][-1]))]
        lines = [
            f"{contig} {position} . {reference} {alternate} . . {info} {keys} {' '.join(cells)}"
            for contig, position, reference, alternate, info, keys, cells in records
        ]
        contigs = list(dict.fromkeys(record[0] for record in records))
        path = self.directory / f"{name}.vcf"
        write_vcf(path, samples, lines, HEADER_LINES, contigs, contig_length)
        self.cluster.ingest_batch(name, "--allow-reused-names", f"--unlisted={unlisted}", path)
        self.samples += samples
        (self.directory / "samples.txt").write_text("\n".join([*self.samples, ""]))

    def run_program(self, *arguments, check=True):
        return run_program(*arguments, check=check, cwd=self.directory, env=self.environment)

    def run_example(self, name, *arguments, check=True):
        interpreter = sys.executable if name.endswith(".py") else "bash"
        return self.run_program(interpreter, EXAMPLE_DIRECTORY / name, *arguments, check=check)

    def create_freeze(self):
        self.cluster.run_command("freeze", "create", self.directory.name)
        return self.directory.name

    def read_rows(self, name):
        lines = (self.directory / name).read_text().splitlines()
        return [line.split("\t") for line in lines if not line.startswith("#")]


@pytest.fixture
def recipes(cluster, tmp_path):
    return RecipeStore(cluster, tmp_path)


def make_snp(contig, position, cells, keys="GT"):
    return contig, position, "A", "G", ".", keys, cells


def add_annotated_variants(recipes, annotations):
    """Each element has the (Gene, SYMBOL, Consequence, IMPACT) of a SNP with one carrier."""
    lines = ["#Uploaded_variation\tLocation\tAllele\tGene\tSYMBOL\tConsequence\tIMPACT"]
    records = []
    for carrier, rows in enumerate(annotations):
        cells = [f"0/{int(index == carrier)}:50:30" for index in range(100)]
        records.append(make_snp("chr17", 100 + carrier, cells, "GT:GQ:DP"))
        lines += ["\t".join([".", f"chr17:{100 + carrier}", "G", *row]) for row in rows]
    recipes.add_batch("a", records)
    (recipes.directory / "vep.txt").write_text("\n".join([*lines, ""]))
    rows = [f"{name}\t{int(index < 50)}\n" for index, name in enumerate(recipes.samples)]
    (recipes.directory / "phenotypes.tsv").write_text("".join(["IID\tCASE\n", *rows]))


def test_burden_example_counts_only_high_impact_terms(recipes):
    """Regression test for W180."""
    terms = {
        "splice_donor_variant,intron_variant": "-",
        "start_lost": "-",
        "feature_truncation": "HIGH",
        "splice_donor_5th_base_variant,intron_variant": "LOW",
        "splice_donor_region_variant,intron_variant": "LOW",
        "splice_donor_region_variant": "LOW",
    }
    add_annotated_variants(recipes, [[("G1", "-", *pair)] for pair in terms.items()])
    output = recipes.run_example("burden_test.py", "vep.txt", "phenotypes.tsv").stdout
    assert [line.split()[:3] for line in output.splitlines()[1:]] == [["G1", "3", "0"]]

    path = recipes.directory / "phenotypes.tsv"
    path.write_text(path.read_text().replace("\t1\n", "\t2\n").replace("\t0\n", "\t1\n"))
    result = recipes.run_example("burden_test.py", "vep.txt", path, check=False)
    assert (result.returncode, result.stdout) == (1, "") and "CASE must be" in result.stderr


def test_burden_recipe_omits_the_variants_of_a_nested_gene(recipes):
    """Regression test for W181."""
    outer_gene, nested_gene = ("ENSG1", "BRCA1"), ("ENSG2", "GENE2")
    annotations = [
        [(*outer_gene, "stop_gained", "HIGH")],
        [(*outer_gene, "intron_variant", "MODIFIER"), (*nested_gene, "stop_gained", "HIGH")],
        [(*outer_gene, "splice_donor_region_variant", "LOW")],
    ]
    add_annotated_variants(recipes, annotations)
    (recipes.directory / "genes.bed").write_text("chr17\t0\t5000\tBRCA1\n")
    recipes.run_program("fidelis", "genes", "import", "genes.bed")
    page = (REPOSITORY_DIRECTORY / "docs/guide/analyses.md").read_text()
    [code] = [code for code in re.findall("```sh\n(.*?)```", page, re.S) if "carriers.tsv" in code]
    recipes.run_program("bash", "-e", "-c", code.replace("release-1", recipes.create_freeze()))
    assert [row[1] for row in recipes.read_rows("carriers.tsv")] == ["100"]


def test_gwas_export_keeps_structural_variants_apart(recipes):
    """Regression test for W182."""
    sites = [("<DEL>", "END=2000"), ("<DEL>", "END=9000"), ("<INS>", "SVLEN=90")]
    sites.append(("<INS>", "SVLEN=300"))
    records = [make_snp("chr1", position, ["0/1"] * 20) for position in range(1, 41)]
    for count, (alternate, info) in enumerate(sites, 1):
        cells = [
            "0/1" if index % 5 == count and index < 5 * count else "0/0" for index in range(20)
        ]
        records.append(("chr2", 1000, "N", alternate, info, "GT", cells))
    recipes.add_batch("a", records)
    recipes.run_example("gwas_export.sh", recipes.create_freeze(), "samples.txt", 3, "gwas")
    recipes.run_program(*PLINK2, "--pfile", "gwas", "--freq", "counts")
    rows = [row for row in recipes.read_rows("plink2.acount") if "<" in row[1]]
    assert {row[1]: row[-2:] for row in rows} == {
        "chr2:1000:N:<DEL>:2000": ["1", "40"],
        "chr2:1000:N:<DEL>:9000": ["2", "40"],
        "chr2:1000:N:<INS>": ["3", "40"],
        "chr2:1000:N:<INS>:2": ["4", "40"],
    }


@pytest.mark.parametrize("shard_count", [1, 3])
def test_gwas_export_filters_by_the_dosages(recipes, shard_count):
    """Regression test for W183."""
    common_cells = ["0/0:0.25"] * 100
    rare_cells = ["0/1:0.55"] * 3 + ["0/0:0"] * 97
    records = [
        make_snp("chr1", position, common_cells if position % 2 else rare_cells, "GT:DS")
        for position in range(1, 41)
    ]
    recipes.add_batch("a", records, "missing")
    arguments = [recipes.create_freeze(), "samples.txt", shard_count, "gwas", "--fields", "GT,DS"]
    recipes.run_example("gwas_export.sh", *arguments)
    assert [int(row[1]) for row in recipes.read_rows("gwas.pvar")] == list(range(1, 41, 2))

    client = fidelis.connect(recipes.cluster.config_path, thread_count=1)
    with pytest.raises(fidelis.FidelisError, match="plink2 --maf"):
        client.export(recipes.directory / "x.pgen", fields=["GT", "DS"], min_af=0.01)
    client.export(recipes.directory / "x.pgen", min_af=0.01)
    assert [int(row[1]) for row in recipes.read_rows("x.pvar")] == list(range(2, 41, 2))


def test_gwas_export_refuses_shards_across_a_withdrawal(recipes):
    """Regression test for W184."""
    recipes.add_batch("a", [make_snp("chr1", position, ["0/1"] * 5) for position in range(1, 41)])
    (recipes.directory / "failed.txt").write_text("a4\n")
    wrapper_path = recipes.directory / "bin" / "fidelis"
    wrapper_path.parent.mkdir()
    wrapper_path.write_text(
        "#!/bin/bash\n"
        f'if [[ "$*" == *"--shard 2/2"* ]]; then "{get_program_path()}" withdraw --yes a0; fi\n'
        f'exec "{get_program_path()}" "$@"\n'
    )
    wrapper_path.chmod(0o755)
    arguments = ["gwas_export.sh", recipes.create_freeze(), "^failed.txt", 2, "gwas"]
    result = recipes.run_example(*arguments, check=False)
    assert result.returncode == 1 and "export them again" in result.stderr
    assert not (recipes.directory / "gwas.psam").exists()
    shutil.rmtree(wrapper_path.parent)
    recipes.run_example(*arguments)
    assert [row[1] for row in recipes.read_rows("gwas.psam")] == ["a1", "a2", "a3"]


def test_gwas_export_merges_any_contig_order_and_a_single_shard(recipes):
    """Regression test for D78."""
    contigs = ["chrM", "chr10", "chrUn_a", "chrY", "chr1", "chrX", "chrUn_b", "chr2"]
    records = [
        make_snp(contig, position, ["1", "0"] if contig[3] in "MXY" else ["0/1", "0/0"])
        for contig in contigs
        for position in range(5_000_001, 5_000_021)
    ]
    recipes.add_batch("a", records)
    freeze = recipes.create_freeze()
    recipes.run_program("fidelis", "view", "--set-id=%CHROM:%POS:%REF:%ALT", "-o", "whole.pgen")
    expected = [row[2] for row in recipes.read_rows("whole.pvar")]
    for shard_count in (1, 2, 5):
        recipes.run_example("gwas_export.sh", freeze, "samples.txt", shard_count, "gwas")
        assert [row[2] for row in recipes.read_rows("gwas.pvar")] == expected


@pytest.mark.parametrize(
    "contigs",
    [
        ["chr1", "chr14_GL000009v2_random", "chrUn_KI270302v1", "chrUn_GL000195v1", "chr1_alt"],
        ["chr1", "PAR1", "chrX", "PAR2", "chrY", "chrM"],
    ],
    ids=["unplaced", "pseudoautosomal"],
)
def test_gwas_export_merges_shards_at_any_contig_boundary(recipes, contigs):
    """Regression test for D78."""
    generator = random.Random(1)
    starts = {"PAR1": 100_000, "PAR2": 156_000_000}
    records = [
        make_snp(
            "chrX" if contig in starts else contig,
            starts.get(contig, 5_000_000) + offset,
            generator.sample(
                ["0", "1", "1"] if contig in ("chrX", "chrY", "chrM") else ["0/0", "0|1", "1/1"], 3
            ),
        )
        for contig in contigs
        for offset in range(20)
    ]
    recipes.add_batch("a", records, contig_length=156_040_895)
    freeze = recipes.create_freeze()

    def read_records(prefix):
        recipes.run_program(*PLINK2, "--pfile", prefix, "--export", "vcf", "--out", prefix)
        return recipes.read_rows(f"{prefix}.vcf")

    recipes.run_program("fidelis", "view", "--set-id=%CHROM:%POS:%REF:%ALT", "-o", "whole.pgen")
    expected = read_records("whole")
    assert len(expected) == len(records)
    for shard_count in (2, 3, len(contigs)):
        recipes.run_example("gwas_export.sh", freeze, "samples.txt", shard_count, "gwas")
        assert read_records("gwas") == expected


def test_catalog_score_imputes_the_mean_as_plink2(recipes):
    """Regression test for W185."""
    generator = random.Random(2)
    weights, records = [], []
    for index in range(100):
        contig, frequency = "chr1" if index < 90 else "chrX", generator.uniform(0.1, 0.9)
        alleles = [str(int(generator.random() < frequency)) for _ in range(122)]
        is_haploid = [contig == "chrX" and sample % 2 == 0 for sample in range(61)]
        cells = ["/".join(alleles[2 * sample :][: 2 - is_haploid[sample]]) for sample in range(61)]
        position, alternate = 5_000_000 + 10 * index, generator.choice(["G", "AT"])
        records.append((contig, position, "A", alternate, ".", "GT", cells))
        effect_allele = generator.choice(["A", alternate])
        weights.append(Weight(*records[-1][:4], effect_allele, round(generator.gauss(0, 1), 4)))
    for name, samples, tested_records in (
        ("a", slice(0, 30), records),
        ("b", slice(30, 60), [record for index, record in enumerate(records) if index % 5]),
        ("c", slice(60, 61), records[:10]),
    ):
        batch_records = [(*record[:-1], record[-1][samples]) for record in tested_records]
        recipes.add_batch(name, batch_records, "missing")
    path = write_catalog_weights(recipes.directory / "weights.txt", weights)
    result = recipes.run_example("catalog_score.sh", path)
    assert result.stdout.endswith("c0\tNA\tNA\n") and "1 samples have too few" in result.stderr
    actual = parse_sample_table(result.stdout.removesuffix("c0\tNA\tNA\n"))

    recipes.run_program("fidelis", "view", "--set-id=%POS", "-o", "joint.vcf")
    rows = [f"{name}\t{1 + index % 2}\n" for index, name in enumerate(recipes.samples)]
    (recipes.directory / "joint.psam").write_text("".join(["#IID\tSEX\n", *rows]))
    path.write_text(
        "".join(f"{row.position} {row.effect_allele} {row.weight}\n" for row in weights)
    )
    recipes.run_program(*PLINK2, "--vcf", "joint.vcf", "--psam", "joint.psam", "--score", path)
    expected = {row[0]: float(row[-1]) for row in recipes.read_rows("plink2.sscore")[:-1]}
    averages = {name: row["SCORE_AVG"] for name, row in actual.items()}
    assert averages == pytest.approx(expected, abs=1e-6)


def test_catalog_score_imputes_the_autosomes_of_another_species(start_cluster, tmp_path):
    """Regression test for W127. The third sample lacks one call on each of 23, 24 and 26."""
    recipes = RecipeStore(start_cluster(), tmp_path)
    contigs = [*map(str, range(1, 30)), "X"]
    records = [
        make_snp(contig, 100, ["0/1", "1/1", "./." if contig in ("23", "24", "26") else "0/0"])
        for contig in contigs
    ]
    recipes.add_batch("a", records, "missing")
    weights = [Weight(*record[:4], "G", 1) for record in records]
    path = write_catalog_weights(tmp_path / "weights.txt", weights)
    result = recipes.run_example("catalog_score.sh", path)
    assert "left out" not in result.stderr
    average = float(result.stdout.splitlines()[3].split("\t")[1])
    assert average == pytest.approx(3 * 2 * 0.75 / (2 * len(contigs)), rel=1e-4)


@pytest.mark.parametrize("contigs", [("23", "25"), ("X", "XY"), ("X", "PAR1")], ids="_".join)
def test_catalog_score_imputes_a_pseudoautosomal_entry_on_23(recipes, contigs):
    """Regression test for D116. The third sample lacks the pseudoautosomal call."""
    positions = range(5_000_000, 5_000_004)
    records = [make_snp(contigs[0], position, ["0/1", "1/1", "0/0"]) for position in positions]
    records.append(make_snp(contigs[1], 100_000, ["0/1", "1/1", "./."]))
    recipes.add_batch("a", records, "missing")
    weights = [Weight("23", *record[1:4], "G", 1) for record in records]
    path = write_catalog_weights(recipes.directory / "weights.txt", weights)
    result = recipes.run_example("catalog_score.sh", path)
    assert "left out" not in result.stderr
    average = float(result.stdout.splitlines()[3].split("\t")[1])
    assert average == pytest.approx(2 * 0.75 / (2 * len(records)), rel=1e-4)


def test_catalog_score_uses_both_columns_of_rs_numbers(recipes):
    """Regression test for D103. The store lacks rs77, and has the insertion rs99."""
    positions = range(100, 900, 100)
    lines = [f"chr1 {position} rs{position} A G . . . GT 0/1 0/0 1/1" for position in positions]
    lines += [
        "chr1 1000 rs9 CA C . . . GT 1/1 ./. 1/1",
        "chr1 1000 rs99 C CA . . . GT 0/0 ./. 0/1",
        "chr1 2000 rs7 CA C . . . GT 1/1 ./. 1/1",
    ]
    recipes.cluster.ingest_batch("a", write_vcf(recipes.directory / "a.vcf", list("abc"), lines))
    rows = ["rsID hm_rsID hm_chr hm_pos effect_allele other_allele effect_weight"]
    rows += [f"rs{position} rs{position} 1 {position} G A 1" for position in positions]
    rows += ["rs77  1 2000 C CA 10", "rs99  1 1000 CA C 10"]
    (path := recipes.directory / "weights.txt").write_text(
        "\n".join(rows).replace(" ", "\t") + "\n"
    )
    average = recipes.run_example("catalog_score.sh", path).stdout.splitlines()[2].split("\t")[1]
    assert float(average) == pytest.approx(10 * 2 * 0.25 / 18, rel=1e-4)


def test_catalog_score_matches_weights_as_score_does(recipes):
    """Regression test for W205. Only the last sample lacks a call, at a SNP of weight 0."""
    batches = {
        "a": [
            "100 rs1 CAA C,CA 0/0 0/2 2/2 0/1",
            "200 rs2 A G,T 0/0 0/1 2/2 1/2",
            "300 rs3 A G 0/1 0/0 1/1 0/0",
            "400 rs4 A G 0/1 0/0 1/1 0/0",
            "400 rs40 A T 0/0 1/1 0/0 0/1",
            "500 rs5 A G,T 0/0 0/1 2/2 1/2",
            "600 rs6 AT A 0/1 0/0 1/1 0/0",
            "700 rs7 A G 0/0 0/1 1/1 0/0",
        ],
        "b": [
            "200 . AG AC,A 2/2 1/1",
            "300 . A T 1/1 0/1",
            "600 . ATT A 0/1 0/0",
            "700 rs7 A G 0/1 ./.",
        ],
    }
    for name, records in batches.items():
        rows = [record.split() for record in records]
        lines = [" ".join(["chr1", *row[:4], ". . . GT", *row[4:]]) for row in rows]
        samples = [f"{name}{index}" for index in range(len(rows[0]) - 4)]
        path = write_vcf(recipes.directory / f"{name}.vcf", samples, lines)
        recipes.cluster.ingest_batch(name, "--allow-reused-names", "--unlisted=reference", path)
    lines = ["rsID,chr_name,chr_position,effect_allele,other_allele,effect_weight"]
    lines += ["rs1,1,100,CA,,1", "rs2,1,200,A,G,3", "rs3,1,300,A,G,9", "rs4,1,400,A,,27"]
    lines += ["rs50,1,500,A,G,81", "rs6,1,600,AT,A,243", "rs7,1,700,G,A,0", ""]
    path = recipes.directory / "weights.txt"
    path.write_text("\n".join(lines).replace(",", "\t"))
    scores = parse_sample_table(recipes.run_program("fidelis", "score", "--weights", path).stdout)
    result = recipes.run_example("catalog_score.sh", path)
    averages = {name: row["SCORE_AVG"] for name, row in parse_sample_table(result.stdout).items()}
    expected = {name: row["SCORE_SUM"] / 14 for name, row in scores.items()}
    assert averages == pytest.approx(expected, rel=1e-5) and result.stderr == ""


@pytest.mark.parametrize(
    ("first_record", "second_record"),
    [("A G,<NON_REF> 0/2 0/1", "A G 0/0 0/1"), ("A G 0/0 0/1", "A T 1/1 0/1")],
    ids=["unspecified_call", "untested_allele"],
)
def test_catalog_score_reports_a_reference_weight_that_it_cannot_impute(
    recipes, first_record, second_record
):
    """Regression test for W205. The weight at 900 has a <NON_REF> without a call, and counts."""
    for name, record, last_call in (("a", first_record, "0/1"), ("b", second_record, "./.")):
        reference, alternates, *calls = record.split()
        lines = [f"chr1 100 rs1 {reference} {alternates} . . . GT {' '.join(calls)}"]
        lines += [f"chr1 {n}00 rs{n} A G . . . GT 0/1 0/1" for n in range(2, 8)]
        lines.append(f"chr1 800 rs8 A G . . . GT 0/1 {last_call}")
        lines.append("chr1 900 rs9 A G,<NON_REF> . . . GT 0/1 0/1")
        path = write_vcf(recipes.directory / f"{name}.vcf", [f"{name}0", f"{name}1"], lines)
        recipes.cluster.ingest_batch(name, "--allow-reused-names", "--unlisted=missing", path)
    lines = ["rsID,chr_name,chr_position,effect_allele,other_allele,effect_weight"]
    lines += [f"rs{n},1,{n}00,A,G,{100 if n == 1 else 1}" for n in range(1, 10)]
    path = recipes.directory / "weights.txt"
    path.write_text("\n".join([*lines, ""]).replace(",", "\t"))
    result = recipes.run_example("catalog_score.sh", path)
    assert "1 weights have no frequency" in result.stderr
    assert_first_averages_equal_score(recipes, path, result, sample_count=3)


def assert_first_averages_equal_score(recipes, path, result, sample_count):
    scores = recipes.run_program("fidelis", "score", "-H", "--force-variants", "--weights", path)
    expected = [float(row[2]) / int(row[1]) for row in map(str.split, scores.stdout.splitlines())]
    actual = [float(line.split()[1]) for line in result.stdout.splitlines()[1:]]
    assert actual[:sample_count] == pytest.approx(expected[:sample_count], rel=1e-5)


@pytest.mark.parametrize(
    ("weights", "first_records", "second_records"),
    [
        (["rs1,A,T,100"], ["rs1 A T 0/1 1/1", "rs2 A G 0/1 0/1"], ["rs1 A T,G 1/2 0/2"]),
        ([".,A,,100"], ["rs1 A T 0/1 0/0", "rs2 A G 0/0 0/0"], ["rs1 A T 0/1 0/0"]),
        (["rs1,C,,100", ".,T,A,1000"], ["rs1 A T,C 0/2 0/1"], ["rs2 A G,C,T 0/2 0/0"]),
    ],
    ids=["separate_and_joined", "ambiguous_weight", "two_alleles_of_a_record"],
)
def test_catalog_score_of_a_called_sample_is_that_of_score(
    recipes, weights, first_records, second_records
):
    """Regression test for W218. Only the last sample lacks a call."""
    for name, records, last_call in (("a", first_records, "0/1"), ("b", second_records, "./.")):
        lines = [
            f"chr1 {n} . A G . . . GT 0/0 {'0/1' if n > 1 else last_call}" for n in range(1, 9)
        ]
        lines += ["chr1 100 {} {} {} . . . GT {} {}".format(*text.split()) for text in records]
        path = write_vcf(recipes.directory / f"{name}.vcf", [f"{name}0", f"{name}1"], lines)
        recipes.cluster.ingest_batch(name, "--allow-reused-names", "--unlisted=reference", path)
    lines = ["chr_name,chr_position,rsID,effect_allele,other_allele,effect_weight"]
    lines += [f"1,{n},.,G,A,1" for n in range(1, 9)] + [f"1,100,{weight}" for weight in weights]
    path = recipes.directory / "weights.txt"
    path.write_text("\n".join([*lines, ""]).replace(",", "\t"))
    result = recipes.run_example("catalog_score.sh", path)
    assert_first_averages_equal_score(recipes, path, result, sample_count=3)


def test_catalog_score_keeps_separate_records_apart(recipes):
    """Regression test for W218. Only the last sample lacks a call, at a SNP of weight 0."""
    common = ["300 rs3 A G,T 0/1 0/2", "900 rs9 A G 0/0 0/1"]
    batches = {
        "a": ["100 rs1 A T 0/0 0/1", "100 rs2 A C 0/1 0/0", "200 rs20 A G 0/1 0/0", *common],
        "b": ["100 rs1 A T 0/0 0/1", "200 . A C 0/1 0/0", "200 . A T 0/0 1/1", *common],
        "c": ["100 rs2 A C 0/1 0/0", "200 . AC CT 1/1 0/1", common[0], "900 rs9 A G 0/0 ./."],
    }
    for name, records in batches.items():
        rows = [record.split() for record in records]
        lines = [" ".join(["chr1", *row[:4], ". . . GT", *row[4:]]) for row in rows]
        path = write_vcf(recipes.directory / f"{name}.vcf", [f"{name}0", f"{name}1"], lines)
        recipes.cluster.ingest_batch(name, "--allow-reused-names", "--unlisted=reference", path)
    lines = ["rsID,chr_name,chr_position,effect_allele,other_allele,effect_weight"]
    lines += ["rs1,1,100,A,T,1", "rs20,1,200,A,G,3", "rs3,1,300,G,A,9", "rs3,1,300,T,A,27"]
    path = recipes.directory / "weights.txt"
    path.write_text("\n".join([*lines, "rs9,1,900,G,A,0", ""]).replace(",", "\t"))
    scores = parse_sample_table(recipes.run_program("fidelis", "score", "--weights", path).stdout)
    result = recipes.run_example("catalog_score.sh", path)
    averages = {name: row["SCORE_AVG"] for name, row in parse_sample_table(result.stdout).items()}
    expected = {name: row["SCORE_SUM"] / 8 for name, row in scores.items()}
    assert averages == pytest.approx(expected, rel=1e-5) and result.stderr == ""


def test_check_batch_finds_an_outlier_among_equal_samples(recipes):
    """Regression test for W186."""
    for name in ("old", "new"):
        records = []
        for position in range(1, 101):
            cells = [f"0/{(position + index) % 2}" for index in range(10)]
            if name == "new":
                cells[0] = "./." if position > 20 else cells[0]
                cells[1] = "./." if position == 1 else cells[1]
            records.append(make_snp("chr1", position, cells))
        recipes.add_batch(name, records)
        result = recipes.run_example("check_batch.py", name, "chr1", "plot.png", check=False)
        assert (result.returncode == 0) == (name == "new"), result.stderr
    assert result.stdout == "new0\tmissing fraction\t0.8\n"
