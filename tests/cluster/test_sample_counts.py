"""`fidelis count --per-sample` against `bcftools stats` and against counts worked out by hand."""

import json
import re

import pytest

from harness import SHARED_INPUT_DIRECTORY, Cohort, run_program
from harness.literal_batches import COMMON_KEYS
from harness.masked_cohort import MaskedCohort
from harness.sample_sums import (
    assert_sample_counts,
    count_with_bcftools,
    ingest_joint_call,
    parse_sample_table,
    split_joint_call,
    write_joint_call,
)
from harness.scan_stats import disable_failover
from harness.split_cohort import SplitCohort

REAL_DIRECTORY = SHARED_INPUT_DIRECTORY / "public" / "real"
GVCF_DIRECTORY = SHARED_INPUT_DIRECTORY / "gvcf"
needs_public_files = pytest.mark.skipif(
    not REAL_DIRECTORY.exists(), reason=f"{REAL_DIRECTORY} is absent"
)


def count_samples(cluster, *arguments):
    return parse_sample_table(cluster.run_command("count", "--per-sample", *arguments).stdout)


def assert_equals_view(cluster, *arguments):
    """`view` derives the absent cells in the client. Only stored calls have a DP in the counts."""
    text = cluster.run_command("view", "--split-alleles", "--fields=GT", *arguments).stdout
    has_bounds = any(re.match("--m..-a[cf]|--max-missing", str(a)) for a in arguments)
    lines = [] if has_bounds else cluster.view_records("-H", "--fields=GT", *arguments)
    rows = [line.split("\t") for line in lines]
    variant_loci = {tuple(row[:2]) for row in rows if row[4] not in (".", "<NON_REF>")}
    monomorphic_rows = [r for r in rows if tuple(r[:2]) not in variant_loci and "END=" not in r[7]]
    expected = count_with_bcftools(text + "".join("\t".join(r) + "\n" for r in monomorphic_rows))
    assert any(counts["N_HET"] for counts in expected.values())
    assert_sample_counts(count_samples(cluster, *arguments), expected, has_depths=False)


def test_columns(batches):
    keys = [*COMMON_KEYS, "FORMAT DP 1 Integer"]
    records = [
        "10 A G . . GT:DP 0/1:10 1/1:0 ./.:7",
        "20 C A,CT . . GT:DP 1/2:20 0/0:. ./2:300",
        "30 G T . . GT 1 0/0/1 0",
        "40 AC GT . . GT 0/0 0/0 1|1",
        "50 T C . . DP 5 5 5",
    ]
    batches.add_batch(records, "--unlisted=missing", keys=keys)
    batches.add_batch(["10 A G . . GT 0/1", "60 T A . . GT 1/1"], "--unlisted=reference")
    rows, warnings = batches.run_query("count", "--per-sample")
    assert [" ".join(row[1:]) for row in rows] == [
        "5 2 3 0 1 2 1 1 1 13.75",
        "5 2 1 1 0 1 1 1 0 2.50",
        "2 5 0 1 0 1 0 0 0 153.00",
        "7 0 1 1 0 1 1 1 0 .",
    ]
    assert warnings == ""


def test_undeclared_batch_is_missing_with_a_warning(batches):
    batches.add_batch(["10 A G . . GT 0/1"])
    batches.add_batch(["20 C T . . GT 0/1"])
    rows, warnings = batches.run_query("count", "--per-sample")
    assert [row[1:3] for row in rows] == [["1", "1"]] * 2
    assert "--unlisted reference" in warnings
    rows, warnings = batches.run_query("count", "--per-sample", "--unlisted=reference")
    assert ([row[1:3] for row in rows], warnings) == ([["2", "0"]] * 2, "")


def test_length_blocks(batches):
    keys = [*COMMON_KEYS, "FORMAT LEN 1 Integer"]
    records = ["10 A <*> . . GT:LEN 0/0:50 0/0:5 0/0:2", "20 C T,<*> . . GT:LEN ./.:. ./.:. 0/1:."]
    batches.add_batch(records, keys=keys)
    batches.add_batch(["12 A G . . GT 0/1", "30 C T . . GT 0/1"], "--unlisted=reference")
    rows, _ = batches.run_query("count", "--per-sample")
    assert [row[1] for row in rows] == ["3", "1", "1", "3"]
    assert_equals_view(batches.cluster, "--batch", ",".join(batches.names))


@pytest.mark.parametrize("option", ["--carriers", "--non-reference", "--groups=groups.tsv"])
def test_options_of_alleles_are_refused(store, option):
    result = store.run_command("count", "--per-sample", option, check=False)
    assert result.returncode != 0
    assert "excludes" in result.stderr


def test_mask_without_its_field_is_refused(batches):
    keys = [*COMMON_KEYS, "FORMAT GQ 1 Integer"]
    batches.add_batch(["10 A G . . GT:GQ 0/1:30", "20 C T . . GT 0/1"], keys=keys)
    with pytest.raises(RuntimeError, match="chr1:20"):
        batches.run_query("count", "--per-sample", "--min-gq=20")


def test_sex_chromosomes_and_blocks(batches):
    cohort = SplitCohort(seed=5)
    for index in range(cohort.batch_count):
        has_blocks = index % 2 == 1
        path = cohort.write_batch(batches.directory / "a.vcf", index, "s", has_blocks=has_blocks)
        options = ["--samples-per-tile=4", *([] if has_blocks else ["--unlisted=reference"])]
        batches.cluster.ingest_batch(f"split-{index}", *options, path)
        batches.names.append(f"split-{index}")
    for selection in ([], ["-r", "chrX"], ["-s", "s20,s3,s7,s2"], ["-s", "^s5"]):
        assert_equals_view(batches.cluster, *selection)


def test_masks_and_frequency_filter(batches):
    MaskedCohort(seed=3).ingest_batches(batches.cluster, batches.directory)
    batches.names += ["joint", "reference", "missing", "blocks"]
    for options in ([], ["--min-gq=20", "--min-dp=10"], ["--min-gq=20", "--max-af=0.1"]):
        assert_equals_view(batches.cluster, *options)


def test_evidence_in_two_site_groups(batches, tmp_path):
    """Each deletion overlaps the next, so those at the end of a site group span two."""
    positions = range(10, 30000, 3)
    calls = ["0/0 0/1", "0/0 0/0", "./. 0/0", "0/0 0/0", "1/1 0/0"]
    records = [f"{start} ACGAC A . . GT {calls[start % 5]}" for start in positions]
    batches.add_batch(records, "--unlisted=reference", "--extent-size=1")
    batches.add_batch([f"{start + 1} C T . . GT 0/1" for start in positions], "--unlisted=missing")
    selection = ["--batch", ",".join(batches.names)]
    assert_equals_view(batches.cluster, *selection)
    options = ["--stats", tmp_path / "stats.json", "--memory-limit=64M", "--threads=1"]
    assert count_samples(batches.cluster, *selection, *options) == count_samples(
        batches.cluster, *selection
    )
    assert json.loads((tmp_path / "stats.json").read_text())["boundary_bytes"] > 0


def test_depths_layouts_and_received_bytes(batches, tmp_path):
    path = Cohort(samples_per_batch=150, site_count=3000, gene_count=3).write_batch(tmp_path)
    batches.cluster.ingest_batch("cohort", path, wait=True)
    batches.names.append("cohort")
    expected = count_with_bcftools(split_joint_call(path))
    for layout in ("position", "sample"):
        actual = count_samples(batches.cluster, "--layout", layout)
        assert_sample_counts(actual, expected, has_depths=True)
    with disable_failover(batches.cluster):
        count_samples(batches.cluster, "--stats", tmp_path / "stats.json")
    stats = json.loads((tmp_path / "stats.json").read_text())
    assert stats["fallback_bytes"] == 0
    # The allele counts, which give the singletons, and the sums.
    assert stats["count_bytes"] < 16 * stats["allele_count"] + 60 * len(expected)


@needs_public_files
def test_real_gvcfs(batches):
    for path in sorted((GVCF_DIRECTORY / "deepvariant").glob("*.g.vcf.gz")):
        batches.cluster.ingest_batch(path.name[:7], path)
        batches.names.append(path.name[:7])
    assert_equals_view(batches.cluster)
    assert_equals_view(batches.cluster, "--min-gq=20", "-f", "PASS")


@needs_public_files
@pytest.mark.parametrize("name", ["hail_joint_100s_chr22", "cyvcf2_joint_189s_chr1"])
def test_joint_call_in_batches(batches, tmp_path, name):
    path = write_joint_call(REAL_DIRECTORY / f"{name}.vcf.gz", tmp_path / "joint.bcf")
    sample_count = len(run_program("bcftools", "query", "-l", path).stdout.split())
    batches.names += ingest_joint_call(batches.cluster, path, [0, 1, 10, 40, sample_count], name)
    expected = count_with_bcftools(split_joint_call(path))
    assert_sample_counts(count_samples(batches.cluster), expected, has_depths=False)
    batches.withdraw_batches()
    # Only a batch that lists every record has the joint call's depths.
    batches.names = [name]
    batches.cluster.ingest_batch(name, "--allow-reused-names", path)
    assert_sample_counts(count_samples(batches.cluster), expected, has_depths=True)
