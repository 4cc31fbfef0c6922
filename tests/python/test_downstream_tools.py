"""Beagle and BOLT-LMM read exports of a real phased call in batches."""

import os
import random
import shutil

import pytest

from harness import REPOSITORY_DIRECTORY, SHARED_INPUT_DIRECTORY, get_program_path, run_program
from harness.sample_sums import ingest_joint_call, write_joint_call

SOURCE_PATH = SHARED_INPUT_DIRECTORY / "public" / "real" / "vcflib_1kg_phase3_2504s_chr22.vcf.gz"
SAMPLE_COUNT = 600

pytestmark = pytest.mark.skipif(not SOURCE_PATH.exists(), reason=f"{SOURCE_PATH} is absent")


@pytest.fixture(scope="module")
def samples():
    return run_program("bcftools", "query", "-l", SOURCE_PATH).stdout.split()[:SAMPLE_COUNT]


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory, samples):
    cluster = start_module_cluster()
    path = write_joint_call(SOURCE_PATH, tmp_path_factory.mktemp("input") / "joint.bcf", samples)
    ingest_joint_call(cluster, path, [0, 20, 300, SAMPLE_COUNT], "kg")
    return cluster


def read_alternate_counts(path, sample):
    text = run_program("bcftools", "query", "-s", sample, "-f", "%POS:%REF:%ALT[ %GT]\n", path)
    return {allele: call.count("1") for allele, call in map(str.split, text.stdout.splitlines())}


@pytest.mark.skipif(not shutil.which("beagle"), reason="Beagle is not installed")
def test_beagle_imputes_from_a_phased_export(store, samples, tmp_path):
    panel_path, target_path = tmp_path / "panel.vcf.gz", tmp_path / "target.vcf"
    options = ["--split-alleles", "--max-missing-fraction=0"]
    store.run_command("view", *options, "-o", panel_path)
    lines = run_program("bcftools", "view", "-s", samples[0], panel_path).stdout.splitlines()
    header = [line for line in lines if line.startswith("#")]
    header[-1] = header[-1].replace(samples[0], "target")
    records = [line.replace("|", "/") for line in lines[len(header) :: 2]]
    target_path.write_text("\n".join([*header, *records, ""]))
    files = [f"ref={panel_path}", f"gt={target_path}", f"out={tmp_path / 'imputed'}"]
    run_program("beagle", *files, "nthreads=1", "seed=1")
    expected = read_alternate_counts(panel_path, samples[0])
    actual = read_alternate_counts(tmp_path / "imputed.vcf.gz", "target")
    assert actual.keys() == expected.keys()
    carried = [allele for allele, count in expected.items() if count > 0]
    assert sum(actual[allele] == expected[allele] for allele in carried) > 0.9 * len(carried) > 10


@pytest.mark.skipif(not shutil.which("bolt"), reason="BOLT-LMM is not installed")
def test_bolt_tests_the_merged_shards(store, samples, tmp_path):
    store.run_command("freeze", "create", "gwas")
    table_path, prefix = tmp_path / "samples.tsv", tmp_path / "gwas"
    generator = random.Random(1)
    rows = [f"{name}\t{name}\t2\t{generator.gauss(0, 1):.3f}\n" for name in samples]
    table_path.write_text("".join(["FID\tIID\tSEX\tTRAIT\n", *rows]))
    environment = {**store.environment, "PATH": f"{get_program_path().parent}:{os.environ['PATH']}"}
    script_path = REPOSITORY_DIRECTORY / "docs" / "examples" / "gwas_export.sh"
    run_program(script_path, "gwas", table_path, 3, prefix, env=environment)
    run_program("plink2", "--pfile", prefix, "--make-bed", "--memory", 1024, "--out", prefix)
    options = [f"--bfile={prefix}", f"--phenoFile={table_path}", "--phenoCol=TRAIT"]
    # Debian's build crashes without --verboseStats, whatever wrote its input.
    run_program("bolt", *options, "--verboseStats", f"--statsFile={prefix}.stats")
    ids = [line.split()[2] for line in prefix.with_suffix(".pvar").open() if line[0] != "#"]
    _, *results = map(str.split, prefix.with_suffix(".stats").open())
    assert [row[0] for row in results] == ids and len(ids) > 100
