"""Runs the programs in docs/examples/."""

import os
import shutil
import sys

import pytest

from harness import REPOSITORY_DIRECTORY, Cohort, get_program_path, run_program
from harness.split_cohort import trim_allele

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "docs" / "examples"
COHORT = Cohort(samples_per_batch=200, site_count=600)
REGION = "chr17:43000000-43200000"


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    return COHORT.write_batch(tmp_path_factory.mktemp("input"))


@pytest.fixture(scope="module")
def environment(start_module_cluster, path):
    cluster = start_module_cluster()
    cluster.ingest_batch("batch", path)
    return {**cluster.environment, "PATH": f"{get_program_path().parent}:{os.environ['PATH']}"}


def query_rows(path, row_format, *options):
    result = run_program("bcftools", "query", "-f", row_format + "\n", *options, path)
    return [line.split() for line in result.stdout.splitlines()]


def list_alleles(path):
    """Returns CHROM, POS, REF, ALT, AC and AN of each trimmed ALT allele."""
    return [
        (contig, *trim_allele(int(position), reference, alternate), int(count), int(total))
        for contig, position, reference, alternates, counts, total in query_rows(
            path, "%CHROM %POS %REF %ALT %AC %AN"
        )
        for alternate, count in zip(alternates.split(","), counts.split(","), strict=True)
    ]


def test_bcftools_reads_the_pipe(environment, path):
    result = run_program(EXAMPLE_DIRECTORY / "rare_variants.sh", REGION, env=environment)
    expected = [list(map(str, row)) for row in list_alleles(path) if 0 < row[4] / row[5] <= 0.01]
    assert expected
    assert sorted(line.split() for line in result.stdout.splitlines()) == sorted(expected)


def test_plink2_finds_the_causal_variant(environment, path, tmp_path):
    position, *calls = query_rows(path, "%POS[ %GT]", "-i", "N_ALT == 1 && MAF > 0.2")[0]
    phenotypes = [
        f"{name}\t{10 + call.count('1') + index % 7 / 10}\n"
        for index, (name, call) in enumerate(zip(COHORT.get_sample_names(), calls, strict=True))
    ]
    phenotype_path = tmp_path / "phenotypes.tsv"
    phenotype_path.write_text("".join(["#IID\tHEIGHT\n", *reversed(phenotypes[20:])]))
    arguments = [REGION, phenotype_path, tmp_path / "result"]
    run_program(EXAMPLE_DIRECTORY / "association_test.sh", *arguments, env=environment)
    header, *rows = map(str.split, (tmp_path / "result.HEIGHT.glm.linear").read_text().splitlines())
    p_values = [row[header.index("P")] for row in rows if row[1] == position]
    assert float(p_values[0]) < 1e-30


def test_sgkit_counts_equal_the_input(environment, path):
    script = EXAMPLE_DIRECTORY / "sgkit_allele_counts.py"
    lines = run_program(sys.executable, script, REGION, env=environment).stdout.splitlines()
    expected = [f"{row[1]} {row[5] - row[4]} {row[4]}" for row in list_alleles(path)]
    assert sorted(lines) == sorted(expected)


def format_vep_row(contig, position, reference, alternate):
    """Returns Location and Allele, without the padding base."""
    if len(reference) == len(alternate):
        return f"{contig}:{position}\t{alternate}"
    if len(alternate) == 1:
        return f"{contig}:{position + 1}-{position + len(reference) - 1}\t-"
    return f"{contig}:{position}-{position + 1}\t{alternate[1:]}"


def test_burden_test_counts_the_carriers_of_rare_listed_alleles(environment, path, tmp_path):
    rows = query_rows(path, "%CHROM %POS %REF %ALT[ %GT]", "-i", "N_ALT == 1 && AC > 0")
    names = COHORT.get_sample_names()
    lines = ["## VEP", "#Uploaded_variation\tLocation\tAllele\tGene\tConsequence"]
    carriers = {"A": set(), "B": set()}
    for index, (contig, position, reference, alternate, *calls) in enumerate(rows):
        gene, is_listed = "AB"[index % 2], index % 3 > 0
        allele = format_vep_row(contig, int(position), reference, alternate)
        lines.append(f".\t{allele}\t{gene}\t{'stop_gained' if is_listed else 'intron_variant'}")
        text = "".join(calls)
        if is_listed and text.count("1") <= (text.count("0") + text.count("1")) / 100:
            carriers[gene] |= {name for name, call in zip(names, calls, strict=True) if "1" in call}
    assert any("\t-\t" in line for line in lines)
    (tmp_path / "vep.txt").write_text("\n".join(lines) + "\n")
    cases = carriers["A"]
    phenotypes = [f"{name}\t{int(name in cases)}\n" for name in names]
    (tmp_path / "cases.tsv").write_text("".join(["IID\tCASE\n", *phenotypes]))
    arguments = [EXAMPLE_DIRECTORY / "burden_test.py", tmp_path / "vep.txt", tmp_path / "cases.tsv"]
    output = run_program(sys.executable, *arguments, env=environment).stdout
    results = [line.split() for line in output.splitlines()[1:]]
    assert [row[:3] for row in results] == [
        [gene, str(len(found & cases)), str(len(found - cases))] for gene, found in carriers.items()
    ]
    assert float(results[0][3]) < 1e-20


def test_gwas_export_has_the_common_alleles(environment, path, tmp_path):
    run_program("fidelis", "freeze", "create", "gwas", env=environment)
    rows = [f"F{name}\t{name}\t2\n" for name in reversed(COHORT.get_sample_names())]
    (tmp_path / "samples.tsv").write_text("".join(["FID\tIID\tSEX\n", *rows]))
    arguments = ["gwas", tmp_path / "samples.tsv", 3, tmp_path / "gwas"]
    run_program(EXAMPLE_DIRECTORY / "gwas_export.sh", *arguments, env=environment)
    ids = [line.split()[2] for line in (tmp_path / "gwas.pvar").open() if line[0] != "#"]
    assert sorted(ids) == sorted(
        ":".join(map(str, row[:4]))
        for row in list_alleles(path)
        if min(row[4], row[5] - row[4]) / row[5] >= 0.01 and row[5] >= 0.9 * 2 * len(rows)
    )
    assert (tmp_path / "gwas.psam").read_text().splitlines(keepends=True)[1:] == rows


def test_clinical_genome_is_indexed_and_has_reference_calls(environment, path, tmp_path):
    sample = COHORT.get_sample_names()[0]
    row_format = "%CHROM:%POS:%REF:%ALT[ %GT]"
    panel = query_rows(path, row_format, "-s", sample, "-i", "N_ALT == 1")[::10]
    (tmp_path / "panel.txt").write_text("".join(f"{row[0]}\n" for row in panel) + "chr17:1:A:G\n")
    arguments = [sample, tmp_path / "panel.txt", tmp_path / "genome"]
    result = run_program(EXAMPLE_DIRECTORY / "clinical_genome.sh", *arguments, env=environment)
    assert f"1 of {len(panel) + 1} listed variants" in result.stderr
    assert query_rows(tmp_path / "genome.panel.vcf.gz", row_format, "-r", "chr17") == panel
    assert query_rows(tmp_path / "genome.vcf.gz", row_format, "-r", "chr17") == [
        row for row in query_rows(path, row_format, "-s", sample) if set(row[1]) - set("0./")
    ]


@pytest.mark.skipif(not shutil.which("Rscript"), reason="R is not installed")
def test_r_reads_the_counts(environment, path):
    result = run_program(EXAMPLE_DIRECTORY / "read_counts.R", REGION, env=environment)
    counts = [row[4] for row in list_alleles(path)]
    assert result.stdout.split() == [str(len(counts)), str(counts.count(1))]
