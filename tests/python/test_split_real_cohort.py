"""The examples of docs/examples/ on a real joint call that is split into carrier-only batches."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import REPOSITORY_DIRECTORY, SHARED_INPUT_DIRECTORY, get_program_path, run_program
from harness.split_cohort import trim_allele

SOURCE_PATH = SHARED_INPUT_DIRECTORY / "public" / "real" / "vcflib_1kg_phase3_2504s_chr22.vcf.gz"
EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "docs" / "examples"
BATCH_COUNT = 25

pytestmark = pytest.mark.skipif(not SOURCE_PATH.exists(), reason=f"{SOURCE_PATH} is absent")


@pytest.fixture(scope="module")
def joint_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    # bcftools takes the contigs that the header lacks from the index.
    run_program("bcftools", "view", "-Oz1", "-o", directory / "joint.vcf.gz", SOURCE_PATH)
    run_program("bcftools", "index", directory / "joint.vcf.gz")
    run_program(
        "bcftools", "view", "-Ou", "-o", directory / "joint.bcf", directory / "joint.vcf.gz"
    )
    return directory / "joint.bcf"


@pytest.fixture(scope="module")
def sample_names(joint_path):
    return run_program("bcftools", "query", "-l", joint_path).stdout.split()


@pytest.fixture(scope="module")
def environment(start_module_cluster, joint_path, sample_names):
    cluster = start_module_cluster()

    def write_batch(index):
        samples = ",".join(sample_names[index::BATCH_COUNT])
        path = joint_path.with_name(f"batch{index}.bcf")
        run_program("bcftools", "view", "-a", "-c1", "-s", samples, "-o", path, joint_path)
        return path

    with ThreadPoolExecutor(4) as pool:
        for path in pool.map(write_batch, range(BATCH_COUNT)):
            cluster.ingest_batch(path.stem, "--unlisted=reference", path)
    return {**cluster.environment, "PATH": f"{get_program_path().parent}:{os.environ['PATH']}"}


@pytest.fixture(scope="module")
def joint_counts(joint_path):
    """Maps each allele with a carrier to its AC, its AN, and the AC of overlapping records."""
    text = run_program(
        "bcftools", "query", "-f", "%POS %END %REF %ALT %AC %AN\n", joint_path
    ).stdout
    records = [
        (int(position), int(end), reference, alternates, list(map(int, counts.split(","))), total)
        for position, end, reference, alternates, counts, total in map(str.split, text.splitlines())
    ]
    overlapping_counts = [0] * len(records)
    alleles = {}
    for index, (position, end, reference, alternates, counts, total) in enumerate(records):
        other = index + 1
        while other < len(records) and records[other][0] <= end:
            overlapping_counts[index] += sum(records[other][4])
            overlapping_counts[other] += sum(counts)
            other += 1
        for alternate, count in zip(alternates.split(","), counts, strict=True):
            if count > 0:
                allele = trim_allele(position, reference, alternate)
                alleles[allele] = (count, int(total), overlapping_counts[index])
    return alleles


def test_rare_variants_are_those_of_the_joint_file(environment, joint_counts):
    result = run_program(EXAMPLE_DIRECTORY / "rare_variants.sh", "22", env=environment)
    rows = [line.split() for line in result.stdout.splitlines()]
    expected = [allele for allele, (count, total, _) in joint_counts.items() if count < total / 100]
    assert len(expected) == 5483
    assert sorted((int(row[1]), *row[2:4]) for row in rows) == sorted(expected)
    for _, position, reference, alternate, count, total in rows:
        joint_count, joint_total, overlapping_count = joint_counts[
            int(position), reference, alternate
        ]
        assert int(count) == joint_count
        # Only the carriers of an overlapping allele may be missing.
        assert joint_total - 2 * overlapping_count <= int(total) <= joint_total


def test_sgkit_counts_are_those_of_the_joint_file(environment, joint_counts):
    script = EXAMPLE_DIRECTORY / "sgkit_allele_counts.py"
    lines = run_program(sys.executable, script, "22", env=environment).stdout.splitlines()
    assert sorted((int(row[0]), int(row[2])) for row in map(str.split, lines)) == sorted(
        (allele[0], counts[0]) for allele, counts in joint_counts.items()
    )


def test_association_equals_that_of_the_joint_file(
    environment, joint_path, joint_counts, sample_names, tmp_path
):
    # The phenotype follows the batch, which biases every test that leaves out unlisted samples.
    lines = [f"{name}\t{10 + index % BATCH_COUNT}\n" for index, name in enumerate(sample_names)]
    phenotype_path = tmp_path / "phenotypes.tsv"
    phenotype_path.write_text("".join(["#IID\tTRAIT\n", *lines]))
    script = EXAMPLE_DIRECTORY / "association_test.sh"
    run_program(script, "22", phenotype_path, tmp_path / "split", env=environment)
    options = ["--pheno", phenotype_path, "--glm", "allow-no-covars", "--memory", 1024]
    run_program(
        "plink2", "--bcf", joint_path, "--max-alleles", 2, *options, "--out", tmp_path / "joint"
    )

    def read_results(prefix):
        rows = map(
            str.split, (tmp_path / f"{prefix}.TRAIT.glm.linear").read_text().splitlines()[1:]
        )
        return {trim_allele(int(row[1]), *row[3:5]): row[6:] for row in rows}

    results = read_results("split")
    expected = {
        allele: row
        for allele, row in read_results("joint").items()
        if allele in joint_counts and joint_counts[allele][2] == 0
    }
    assert len(expected) > 5000
    assert {allele: results[allele] for allele in expected} == expected
