"""Runs the programs in docs/examples/ that give a row per sample."""

import os
import random
import statistics
import sys

import pytest

from harness import REPOSITORY_DIRECTORY, get_program_path, run_program
from harness.literal_batches import COMMON_KEYS, write_literal_batch
from harness.sample_sums import (
    choose_weights,
    parse_sample_table,
    score_with_plink2,
    write_catalog_weights,
)

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "docs" / "examples"
SAMPLE_COUNT = 40


def make_cell(generator, sample):
    """new-3 is contaminated, and new-7 has a low depth."""
    call = generator.choices(["0/0", "0/1", "1/1"], [7, 20 if sample == "new-3" else 2, 1])[0]
    return f"{call}:{generator.randrange(10) if sample == 'new-7' else generator.randrange(20, 40)}"


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    generator = random.Random(1)
    path = tmp_path_factory.mktemp("input") / "batch.vcf"
    for batch in ("old", "new"):
        samples = [f"{batch}-{index}" for index in range(SAMPLE_COUNT)]
        records = [
            " ".join(
                [f"{position} A G . . GT:DP", *(make_cell(generator, name) for name in samples)]
            )
            for position in range(1, 300)
        ]
        write_literal_batch(path, samples, records, [*COMMON_KEYS, "FORMAT DP 1 Integer"])
        cluster.ingest_batch(batch, "--unlisted=reference", path)
    cluster.environment["PATH"] = f"{get_program_path().parent}:{os.environ['PATH']}"
    return cluster


def test_catalog_score(store, tmp_path):
    vcf_text = store.run_command("view").stdout
    weights = choose_weights(vcf_text, seed=1)
    expected = score_with_plink2(vcf_text, weights, tmp_path)
    absent_weights = [weight._replace(position=weight.position + 1000) for weight in weights]
    path = write_catalog_weights(tmp_path / "PGS.txt", [*weights, *absent_weights[:2]])
    result = run_program(EXAMPLE_DIRECTORY / "catalog_score.sh", path, env=store.environment)
    assert "2 of" in result.stderr
    actual = parse_sample_table(result.stdout)
    assert {name: row["SCORE_AVG"] for name, row in actual.items()} == pytest.approx(
        {name: row["SCORE_SUM"] / row["ALLELE_CT"] for name, row in expected.items()}, rel=1e-4
    )
    assert statistics.stdev(row["Z"] for row in actual.values()) == pytest.approx(1, abs=0.01)

    write_catalog_weights(path, [*weights, *absent_weights])
    with pytest.raises(RuntimeError, match=f"only {len(weights)} of"):
        run_program(EXAMPLE_DIRECTORY / "catalog_score.sh", path, env=store.environment)


def test_check_batch(store, tmp_path):
    command = [sys.executable, EXAMPLE_DIRECTORY / "check_batch.py", "new", "chr1"]
    environment = {**store.environment, "MPLCONFIGDIR": str(tmp_path)}
    lines = run_program(*command, tmp_path / "plot.png", env=environment).stdout.splitlines()
    assert [line.split("\t")[:2] for line in lines] == [
        ["new-3", "heterozygous fraction"],
        ["new-7", "mean depth"],
    ]
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")
