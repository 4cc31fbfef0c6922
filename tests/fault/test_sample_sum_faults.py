"""`count --per-sample` of real batches, with machines down and with a pending withdrawal."""

import pytest

from harness import SHARED_INPUT_DIRECTORY, run_program
from harness.sample_sums import (
    assert_sample_counts,
    count_with_bcftools,
    ingest_joint_call,
    parse_sample_table,
    split_joint_call,
    write_joint_call,
)

SOURCE_PATH = SHARED_INPUT_DIRECTORY / "public" / "real" / "vcflib_1kg_phase3_2504s_chr22.vcf.gz"
SAMPLE_COUNT = 600

pytestmark = pytest.mark.skipif(not SOURCE_PATH.exists(), reason=f"{SOURCE_PATH} is absent")


def assert_joint_answers(cluster, joint_path, *view_options):
    vcf_text = split_joint_call(joint_path, *view_options)
    actual = parse_sample_table(cluster.run_command("count", "--per-sample").stdout)
    assert_sample_counts(actual, count_with_bcftools(vcf_text), has_depths=False)


def test_machines_down_and_pending_withdrawal(cluster, directory):
    samples = run_program("bcftools", "query", "-l", SOURCE_PATH).stdout.split()[:SAMPLE_COUNT]
    joint_path = write_joint_call(SOURCE_PATH, directory / "joint.bcf", samples)
    ingest_joint_call(cluster, joint_path, [0, 20, 300, SAMPLE_COUNT], "kg")
    cluster.wait_for_chunks()
    assert_joint_answers(cluster, joint_path)

    cluster.run_command("admin", "pause-maintenance")
    withdrawn_samples = [samples[3], samples[150], samples[151]]
    cluster.run_command("withdraw", "--yes", *withdrawn_samples, "--keep-info", "none")
    remaining_samples = ["-s", "^" + ",".join(withdrawn_samples)]
    assert_joint_answers(cluster, joint_path, *remaining_samples)

    cluster.kill_machines(cluster.get_machine_names()[1:4])
    assert_joint_answers(cluster, joint_path, *remaining_samples)
