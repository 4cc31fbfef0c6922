"""Sums by sample of real batches, with machines down and with a pending withdrawal."""

import pytest

from harness import SHARED_INPUT_DIRECTORY, run_program
from harness.sample_sums import (
    assert_sample_counts,
    assert_scores,
    choose_weights,
    count_with_bcftools,
    ingest_joint_call,
    list_overlapping_positions,
    parse_sample_table,
    score_with_plink2,
    split_joint_call,
    write_catalog_weights,
    write_joint_call,
)

SOURCE_PATH = SHARED_INPUT_DIRECTORY / "public" / "real" / "vcflib_1kg_phase3_2504s_chr22.vcf.gz"
SAMPLE_COUNT = 600

pytestmark = pytest.mark.skipif(not SOURCE_PATH.exists(), reason=f"{SOURCE_PATH} is absent")


def assert_joint_answers(cluster, joint_path):
    """Returns the text of the scores."""
    vcf_text = split_joint_call(joint_path)
    actual = parse_sample_table(cluster.run_command("count", "--per-sample").stdout)
    assert_sample_counts(actual, count_with_bcftools(vcf_text), has_depths=False)
    weights = choose_weights(vcf_text, seed=1)
    path = write_catalog_weights(joint_path.with_name("weights.txt"), weights)
    text = cluster.run_command("score", "--weights", path).stdout
    assert_scores(parse_sample_table(text), score_with_plink2(vcf_text, weights, path.parent))
    return text


def write_remaining_call(joint_path, withdrawn_samples):
    """Omits the records without a remaining carrier, unless the last batch lists them too."""
    listed_positions = set(list_overlapping_positions(joint_path))
    text = run_program(
        "bcftools", "view", "-s", "^" + ",".join(withdrawn_samples), joint_path
    ).stdout

    def has_row(columns):
        return columns[1] in listed_positions or any(call.strip("0|") for call in columns[9:])

    lines = [line for line in text.splitlines() if line[0] == "#" or has_row(line.split("\t"))]
    path = joint_path.with_name("remaining.vcf")
    path.write_text("\n".join(lines) + "\n")
    return path


def test_machines_down_and_pending_withdrawal(cluster, directory):
    samples = run_program("bcftools", "query", "-l", SOURCE_PATH).stdout.split()[:SAMPLE_COUNT]
    joint_path = write_joint_call(SOURCE_PATH, directory / "joint.bcf", samples)
    ingest_joint_call(cluster, joint_path, [0, 20, 300, SAMPLE_COUNT], "kg")
    cluster.wait_for_chunks()
    assert_joint_answers(cluster, joint_path)

    cluster.run_command("admin", "pause-maintenance")
    withdrawn_samples = [samples[3], samples[150], samples[151]]
    cluster.run_command("withdraw", "--yes", *withdrawn_samples, "--keep-info", "none")
    remaining_path = write_remaining_call(joint_path, withdrawn_samples)
    scores = assert_joint_answers(cluster, remaining_path)

    cluster.kill_machines(cluster.get_machine_names()[1:4])
    assert assert_joint_answers(cluster, remaining_path) == scores
