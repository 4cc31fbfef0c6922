"""Runs the programs in docs/examples/."""

import os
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
    expected = [list(map(str, row)) for row in list_alleles(path) if 0 < row[4] / row[5] < 0.01]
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
