"""Single-sample gVCFs become a batch as docs/guide/delivery.md describes."""

import collections
import importlib.util
import shutil
import sys

import pytest

from harness import REPOSITORY_DIRECTORY, SHARED_INPUT_DIRECTORY, run_program
from harness.literal_batches import COMMON_KEYS, write_literal_batch

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "docs" / "examples"
GVCF_DIRECTORY = SHARED_INPUT_DIRECTORY / "gvcf"
needs_public_files = pytest.mark.skipif(
    not GVCF_DIRECTORY.exists(), reason=f"{GVCF_DIRECTORY} is absent"
)


def write_gvcf_list(directory, source_paths):
    paths = [directory / f"{index}.g.vcf.gz" for index in range(len(source_paths))]
    for source_path, path in zip(source_paths, paths, strict=True):
        if source_path.suffix == ".gz":
            shutil.copyfile(source_path, path)
        else:
            run_program("bcftools", "view", "-Oz", "-o", path, source_path)
        run_program("bcftools", "index", "--tbi", path)
    (directory / "gvcfs.txt").write_text("".join(f"{path}\n" for path in paths))
    return directory / "gvcfs.txt"


def compute_callable_text(list_path, *arguments):
    script = EXAMPLE_DIRECTORY / "callable_from_gvcfs.py"
    return run_program(sys.executable, script, "--gvcf-list", list_path, *arguments).stdout


def test_callable_ranges_follow_depth_and_ploidy(tmp_path):
    records_by_sample = {
        "male": [
            "1 A <*> . END=30 GT:MIN_DP:DP 0/0:10:40",
            "31 A <*> . END=40 GT:MIN_DP:DP 0/0:9:40",
            "41 AC A,<*> . . GT:DP 0/1:12",
            "42 C <*> . END=60 GT:DP 0/0:12",
            "chr2:5 A <*> . END=20 GT:DP 0:5",
            "chr2:21 A <*> . END=30 GT:DP 0:4",
        ],
        "female": [
            "1 A <*> . END=50 GT:DP 0/0:30",
            "51 A <*> . END=60 GT:DP ./.:30",
            "chr2:1 A <*> . END=30 GT:DP 0/0:0",
        ],
    }
    keys = [*COMMON_KEYS, "FORMAT DP 1 Integer", "FORMAT MIN_DP 1 Integer"]
    paths = []
    for sample, records in records_by_sample.items():
        paths.append(write_literal_batch(tmp_path / f"{sample}.vcf", [sample], records, keys))
        paths[-1].write_text(paths[-1].read_text().replace("chr2", "chrY"))
    list_path = write_gvcf_list(tmp_path, paths)
    text = compute_callable_text(list_path, "chr1", "chrY", "chrM")
    assert text.replace("\t", " ").splitlines() == ["chr1 0 30", "chr1 40 50", "chrY 4 20"]
    assert compute_callable_text(list_path, "--min-fraction=0.5", "chr1") == "chr1\t0\t60\n"


def list_covered_positions(path):
    query = ["query", "-u", "-i", 'GT!="mis"', "-f", "%POS %END[ %MIN_DP %DP]\n", path]
    positions = set()
    for start, end, *depths in map(str.split, run_program("bcftools", *query).stdout.splitlines()):
        if next((int(depth) for depth in depths if depth != "."), 0) >= 10:
            positions.update(range(int(start), int(end) + 1))
    return positions


@needs_public_files
def test_combined_batch_is_assumed_only_where_its_gvcfs_have_reads(cluster, tmp_path):
    """The other batch has a SNP at every seventh base."""
    gvcf_paths = sorted((GVCF_DIRECTORY / "deepvariant").glob("*.g.vcf.gz"))
    bed_path = tmp_path / "callable.bed"
    options = ["--min-dp=10", "--min-fraction=1", "chr12"]
    bed_path.write_text(compute_callable_text(write_gvcf_list(tmp_path, gvcf_paths), *options))
    joint_path = GVCF_DIRECTORY / "joint" / "deepvariant.hail_dense.vcf.gz"
    declaration = ["--unlisted=reference", "--callable", bed_path]
    cluster.ingest_batch("week", "--part=1/1", *declaration, joint_path)
    cluster.ingest_batch("week", "--commit")

    spans = run_program("bcftools", "query", "-f", "%POS %END\n", joint_path).stdout.splitlines()
    listed = {base for span in spans for base in range(*map(int, span.split()))}
    listed |= {int(span.split()[1]) for span in spans}
    positions = sorted(set(range(111_759_000, 111_768_000, 7)) - listed)
    records = [f"chr2:{position} A C . . GT 0/1" for position in positions]
    path = write_literal_batch(tmp_path / "other.vcf", ["other"], records)
    path.write_text(path.read_text().replace("chr2", "chr12"))
    cluster.ingest_batch("other", "--unlisted=missing", path)

    rows = [line.split("\t") for line in cluster.run_command("count", "-H").stdout.splitlines()]
    assumed = {int(row[1]) for row in rows if row[-1] == str(len(gvcf_paths))}
    covered = set.intersection(*map(list_covered_positions, gvcf_paths))
    assert assumed == covered.intersection(positions)
    assert 100 < len(assumed) < len(positions)


def read_calls(path):
    text = run_program("bcftools", "query", "-f", "%POS %REF %ALT[ %GT:%DP:%GQ]\n", path).stdout
    return collections.Counter(text.splitlines())


@needs_public_files
@pytest.mark.skipif(importlib.util.find_spec("hail") is None, reason="Hail is not installed")
def test_hail_combines_the_gvcfs(tmp_path):
    list_path = write_gvcf_list(tmp_path, sorted((GVCF_DIRECTORY / "deepvariant").glob("*.gz")))
    options = ["--gvcf-list", list_path, "--contig=chr12", "-o", tmp_path / "chr12.vcf.bgz"]
    run_program(sys.executable, EXAMPLE_DIRECTORY / "combine_gvcfs.py", *options)
    expected = read_calls(GVCF_DIRECTORY / "joint" / "deepvariant.hail_dense.vcf.gz")
    assert read_calls(tmp_path / "chr12.vcf.bgz") == expected
