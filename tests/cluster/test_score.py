"""`fidelis score` against `plink2 --score` and against sums worked out by hand."""

import gzip
import json

import pytest

from harness import Cohort
from harness.masked_cohort import MaskedCohort
from harness.sample_sums import (
    assert_scores,
    choose_weights,
    parse_sample_table,
    run_plink2_score,
    score_with_plink2,
    write_catalog_weights,
)
from harness.split_cohort import SplitCohort
from harness.vcf_text import GENOTYPE_LINE, write_vcf_with_header

# CHROM:POS, ID, REF, ALT, FILTER and the calls.
RECORDS_BY_BATCH = {
    "a": [
        "chr1:10 rs1 A G . 0/1 1/1 ./.",
        "chr1:20 rs2 C A,T . 1/2 0/2 0/0",
        "chr1:30 rs3 G T . 1 0 ./1",
        "chr1:40 rs4 T C . 0/1 0/0 0/0",
        "chr1:50 rs4 T C . 0/0 0/1 0/0",
        "chr1:60 rs6 A G . 0/1 0/0 0/0",
        "chr1:60 rs6 A G . 0/0 0/1 0/0",
        "chr1:70 rs7 A AT . 0/1 0/0 0/0",
        "chr1:70 rs8 AT A . 0/0 0/1 0/0",
        "chr1:80 rs9 C G LowQual 0/1 0/0 0/0",
        "chrM:5 rs10 A G . 1 0/1 0",
    ],
    "b": ["chr1:20 rs2 C T . 1/1 ./.", "chrM:5 rs10 A G . 0 1"],
    "c": ["chr1:90 rs11 C G . 0/1"],
}


def write_records(path, prefix, records):
    """A sample's name is `prefix` and its index."""
    rows = [record.replace(":", " ", 1).split() for record in records]
    samples = [f"{prefix}{index}" for index in range(len(rows[0]) - 6)]
    lines = [" ".join([*row[:5], ".", row[5], ". GT", *row[6:]]) for row in rows]
    header = ['##FILTER=<ID=LowQual,Description="">', GENOTYPE_LINE]
    header += ["##contig=<ID=chr1>", "##contig=<ID=chrM>"]
    return write_vcf_with_header(path, header, samples, lines)


@pytest.fixture(scope="module")
def literal_store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    path = tmp_path_factory.mktemp("input") / "batch.vcf"
    for name, records in RECORDS_BY_BATCH.items():
        cluster.ingest_batch(name, "--unlisted=reference", write_records(path, name, records))
    return cluster


def run_score(cluster, path, text, *options, **run_options):
    path.write_text(text)
    return cluster.run_command("score", "-H", "--weights", path, *options, **run_options)


def list_scores(cluster, path, text, *options):
    """Returns "ALLELE_CT SCORE_SUM" of each sample, and stderr."""
    result = run_score(cluster, path, text, *options)
    return [" ".join(line.split()[1:]) for line in result.stdout.splitlines()], result.stderr


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("rs1 G 0.1\n", ["2 0.1", "2 0.2", "0 0", "2 0", "2 0", "2 0"]),
        ("rs1 A 0.1\n", ["2 0.1", "2 0", "0 0", "2 0.2", "2 0.2", "2 0.2"]),
        ("rs1 A 0.1\nrs1 G 1\n", ["2 1.1", "2 2", "0 0", "2 0.2", "2 0.2", "2 0.2"]),
        # Of a multiallelic record, REF alone counts REF, and REF with an ALT counts all others.
        ("rs2 C -1\n", ["2 0", "2 -1", "2 -2", "2 0", "0 0", "2 -2"]),
        ("1:20:C:A C -1\n", ["2 -1", "2 -2", "2 -2", "2 -2", "0 0", "2 -2"]),
        ("rs2 T 1\n", ["2 1", "2 1", "2 0", "2 2", "0 0", "2 0"]),
        ("rs3 T 1\n", ["2 2", "2 0", "0 0", "2 0", "2 0", "2 0"]),
        # Batch c has no record on chrM.
        ("rs10 G 1\n", ["1 1", "1 0.5", "1 0", "1 0", "1 1", "0 0"]),
        ("rs1 G 0.1\nrs2 A 0.2\nrs3 T -0.15\n", ["6 0", "6 0.2", "2 0", "6 0", "4 0", "6 0"]),
        ("rs1 G 1e300\nrs11 G 0\n", ["4 1e+300", "4 2e+300", "2 0", "4 0", "4 0", "4 0"]),
    ],
)
def test_scores(literal_store, tmp_path, text, expected):
    assert list_scores(literal_store, tmp_path / "weights", text) == (expected, "")


def test_multiallelic_and_haploid_calls_equal_plink2(literal_store, tmp_path):
    path = tmp_path / "weights"
    text = "rs1 A 0.25\nrs1 G 3\nrs2 C -1.5\nrs3 T 7\nrs10 A 0.125\n"
    actual = parse_sample_table(
        "#SAMPLE\tALLELE_CT\tSCORE_SUM\n" + run_score(literal_store, path, text, "--batch=a").stdout
    )
    vcf_path = write_records(tmp_path / "a.vcf", "a", RECORDS_BY_BATCH["a"])
    assert_scores(actual, run_plink2_score(vcf_path, path))


def test_score_does_not_depend_on_the_other_samples(literal_store, tmp_path):
    text = "rs1 A 0.1\nrs2 C 1\nrs11 C 5\n"
    scores, _ = list_scores(literal_store, tmp_path / "weights", text)
    for selection, indexes in ((["-s", "c0,a1"], [5, 1]), (["--batch=b"], [3, 4])):
        actual, _ = list_scores(literal_store, tmp_path / "weights", text, *selection)
        assert actual == [scores[index] for index in indexes]


@pytest.mark.parametrize(
    ("entries", "cause"),
    [
        ("rs99 G 1", "1 of 2 listed variants are in no batch, such as rs99"),
        ("rs3 C 1", "1 of 2 listed variants are in no batch, such as rs3"),
        ("rs3 T 1\n1:30:G:T T 2", "2 of 3 weights have the variant and the effect allele"),
        ("rs4 C 1", "1 of 2 weights match several variants"),
        ("rs6 G 1", "1 of 2 weights match several variants"),
        ("rs6 A 1", "1 of 2 weights match several variants"),
    ],
)
def test_no_weight_is_dropped_silently(literal_store, tmp_path, entries, cause):
    path = tmp_path / "weights"
    text = f"rs1 G 0.5\n{entries}\n"
    result = run_score(literal_store, path, text, check=False)
    assert (result.returncode != 0, result.stdout) == (True, "")
    assert cause in result.stderr and "--force-variants" in result.stderr
    options = ["--force-variants", "--stats", tmp_path / "stats.json"]
    scores, warnings = list_scores(literal_store, path, text, *options)
    assert scores == list_scores(literal_store, path, "rs1 G 0.5\n")[0]
    assert cause in warnings
    assert json.loads((tmp_path / "stats.json").read_text())["scored_weight_count"] == 1


def test_filtered_variants_are_reported(literal_store, tmp_path):
    path = tmp_path / "weights"
    text = "rs1 G 0.5\nrs9 G 1\n"
    scores, warnings = list_scores(literal_store, path, text, "-f", ".")
    assert scores[0] == "2 0.5" and "1 of 2 weights have no record that passes" in warnings
    scores, warnings = list_scores(literal_store, path, text, "--max-af=0.1")
    assert scores[0] == "2 1" and "1 variants fail the frequency filter" in warnings


@pytest.mark.parametrize(
    "text",
    [
        "\ufeffSNP,A1,BETA\r\nrs1,a,0.5\r\nrs3,t,+2e0\r\n",
        'My score\n\n"beta";"effect allele";"chr";"pos";"other allele"\n.5;A;1;10;G\n2;T;1;30;G\n',
        "CHROM POS REF ALT A1 OR weight\nchr1 10 A G A 9 0.5\nchr1 30 G T T 9 2\n",
        "#pgs_id=PGS0\nrsID\teffect_allele\teffect_weight\tOR\tis_recessive\thm_chr\thm_pos\n"
        "rs0\tA\t0.5\t1.6\tFalse\t1\t10\n\tT\t2\t7.4\t\t1\t30\n",
    ],
)
def test_file_forms(literal_store, tmp_path, text):
    expected = list_scores(literal_store, tmp_path / "clean", "rs1 A 0.5\nrs3 T 2\n")
    assert list_scores(literal_store, tmp_path / "weights.txt", text) == expected
    (tmp_path / "weights.gz").write_bytes(gzip.compress(text.encode()))
    result = literal_store.run_command("score", "-H", "--weights", tmp_path / "weights.gz")
    assert result.stdout.split()[1:3] == expected[0][0].split()


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("rs1 G\n", "cell_count=2"),
        ("rs1 G 0.3 0.5\n", "cell_count=4"),
        ("rs1 G NA\n", '"NA" is not a finite number'),
        ("SNP;A1;BETA\nrs1;G;1,500\n", "decimal point"),
        ("SNP A1 OR\nrs1 G 1.5\n", "logarithm"),
        ("SNP A1 BETA WEIGHT\nrs1 G 1.5 1000\n", "weight"),
        ("SNP ALLELE BETA\n1:10:A:G A 1.5\n", "names no effect allele"),
        ("CHROM POS REF ALT BETA\n1 10 A G 1.5\n", "names no effect allele"),
        ("rsID effect_allele effect_weight is_dominant\nrs1 G 1 TRUE\n", "only additive"),
        ("chr pos A1 A2 beta\n1 70 AT A 1\n", "match several variants"),
    ],
)
def test_ambiguous_files_are_refused(literal_store, tmp_path, text, cause):
    result = run_score(literal_store, tmp_path / "weights", text, check=False)
    assert (result.returncode != 0, result.stdout) == (True, "")
    assert cause in result.stderr


def assert_equals_view(cluster, directory, *options, plink_options=()):
    """`view` derives the absent cells in the client. Returns the command and its output."""
    vcf_text = cluster.run_command("view", "--split-alleles", "--fields=GT", *options).stdout
    weights = choose_weights(vcf_text, seed=1)
    path = write_catalog_weights(directory / "weights.txt", weights)
    command = ["score", "--weights", path, *options]
    text = cluster.run_command(*command).stdout
    expected = score_with_plink2(vcf_text, weights, directory, *plink_options)
    assert_scores(parse_sample_table(text), expected)
    return command, text


def test_sex_chromosomes_and_blocks(batches, tmp_path):
    cohort = SplitCohort(seed=6)
    for index in range(cohort.batch_count):
        has_blocks = index % 2 == 1
        path = cohort.write_batch(tmp_path / "a.vcf", index, "s", has_blocks=has_blocks)
        options = ["--samples-per-tile=4", *([] if has_blocks else ["--unlisted=reference"])]
        batches.cluster.ingest_batch(f"split-{index}", *options, path)
        batches.names.append(f"split-{index}")
    sexes = [f"s{index}\t{2 - index % 2}\n" for index in range(cohort.sample_count)]
    (tmp_path / "sexes.psam").write_text("".join(["#IID\tSEX\n", *sexes]))
    assert_equals_view(batches.cluster, tmp_path, plink_options=["--psam", tmp_path / "sexes.psam"])


def test_masks(batches, tmp_path):
    MaskedCohort(seed=4).ingest_batches(batches.cluster, tmp_path)
    batches.names += ["joint", "reference", "missing", "blocks"]
    assert_equals_view(batches.cluster, tmp_path, "--min-gq=20", "--min-dp=10")


def test_result_does_not_depend_on_the_execution(batches, tmp_path):
    cohort = Cohort(samples_per_batch=150, site_count=8000, profile="gt", is_realistic=True)
    for index in range(2):
        path = cohort.write_batch(tmp_path, index, index=False)
        options = ["--unlisted=reference", "--samples-per-tile=70", "--extent-size=1"]
        batches.cluster.ingest_batch(f"cohort-{index}", *options, path)
        batches.names.append(f"cohort-{index}")
    batches.cluster.wait_for_chunks()
    command, text = assert_equals_view(batches.cluster, tmp_path)
    for options in (
        ["--layout=sample"],
        ["--layout=position", "--memory-limit=64M", "--threads=1"],
    ):
        assert batches.cluster.run_command(*command, *options).stdout == text
