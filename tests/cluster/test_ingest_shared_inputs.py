"""The input cases and public files under ../shared/inputs, which are not in the repository."""

import gzip

import pytest

from harness import SHARED_INPUT_DIRECTORY, read_bcftools_records
from harness.ingest_checks import (
    assert_both_layouts_return,
    assert_refused,
    view_through_bcftools,
    withdraw_batches_at_exit,
)
from harness.public_inputs import ingest_public_file

CASE_DIRECTORY = SHARED_INPUT_DIRECTORY / "cases"
PUBLIC_DIRECTORY = SHARED_INPUT_DIRECTORY / "public"

pytestmark = pytest.mark.skipif(not CASE_DIRECTORY.is_dir(), reason="../shared/inputs is absent")


@pytest.fixture
def store(shared_cluster):
    with withdraw_batches_at_exit(shared_cluster):
        yield shared_cluster


def read_expected(name):
    return (CASE_DIRECTORY / f"{name}.expected.tsv").read_text().splitlines()


@pytest.mark.parametrize(
    "path", sorted(PUBLIC_DIRECTORY.rglob("*.vcf*")), ids=lambda p: f"{p.parent.name}/{p.name}"
)
def test_public_file_round_trips(store, path, tmp_path):
    if path.name == "complexfile_passed_000.vcf":
        assert_refused(store, path, path.name, "line ", "the record at ", "contigs interleave")
        return
    ingest_public_file(store, "public", path)
    if path.name == "hail_joint_100s_chr22.vcf.gz":
        # Its QUAL has more than six digits, for which bcftools must be able to write it as BCF.
        text = gzip.decompress(path.read_bytes()).replace(b"#CHROM", b"##contig=<ID=22>\n#CHROM")
        path = tmp_path / "declared.vcf"
        path.write_bytes(text)
    expected = read_bcftools_records(path)
    assert_both_layouts_return(store, expected)
    store.run_command("view", "-o", tmp_path / "output.bcf")
    assert read_bcftools_records(tmp_path / "output.bcf") == expected


@pytest.mark.parametrize(
    ("file_name", "expected_name"),
    [
        ("compression.plain_gzip.vcf.gz", "compression"),
        ("compression.uncompressed.vcf.gz", "compression"),
        ("mixed_ploidy.vcf", "mixed_ploidy"),
        ("duplicate_positions.vcf", "duplicate_positions"),
        ("number_g_mismatch.vcf", "number_g_mismatch"),
    ],
)
def test_case_is_returned_unchanged(store, file_name, expected_name):
    store.ingest_batch("case", CASE_DIRECTORY / file_name)
    assert_both_layouts_return(store, read_expected(expected_name))


def test_undeclared_header_keys(store):
    result = store.run_command("ingest", "--batch=a", CASE_DIRECTORY / "undeclared_header_keys.vcf")
    header = store.run_command("view", "-h").stdout
    for kind, name in [
        ("contig", "chr17"),
        ("FILTER", "LowDepth"),
        ("INFO", "RUN"),
        ("FORMAT", "XQ"),
    ]:
        assert name in result.stderr
        assert f"##{kind}=<ID={name}" in header
    assert_both_layouts_return(store, read_expected("undeclared_header_keys"))


def test_contig_prefix(store):
    store.ingest_batch("first", CASE_DIRECTORY / "contig_prefix.batch1.vcf")
    assert_refused(store, CASE_DIRECTORY / "contig_prefix.batch2.vcf", '"17"', '"chr17"')
    result = store.run_command("view", "-r", "17:43000000-43200000", check=False)
    assert result.returncode == 1
    assert '"17"' in result.stderr


def test_region_overlap(store):
    store.ingest_batch("case", CASE_DIRECTORY / "region_overlap.vcf")
    expected = read_expected("region_overlap")
    assert_both_layouts_return(store, expected, "-r", "chr17:43000000-43200000")
    assert_both_layouts_return(store, expected, "-R", CASE_DIRECTORY / "region_overlap.bed")


def test_truncated(store):
    for name in ("at_block_boundary", "inside_block"):
        path = CASE_DIRECTORY / f"truncated.{name}.vcf.gz"
        assert_refused(store, path, path.name, "is truncated")
        assert_refused(store, path, "stdin", "is truncated", from_stdin=True)
    store.ingest_batch("complete", CASE_DIRECTORY / "truncated.complete.vcf.gz")
    assert_both_layouts_return(store, read_expected("truncated.complete"))


def test_new_sites(store):
    def drop_info(lines):
        return [line.split("\t")[:7] + line.split("\t")[8:] for line in lines]

    for name in ("batch1", "batch2"):
        store.ingest_batch(name, CASE_DIRECTORY / f"new_sites.{name}.vcf")
    records = view_through_bcftools(store)
    assert drop_info(records) == drop_info(read_expected("new_sites"))
    assert_both_layouts_return(store, records)


def test_reference_conflict(store):
    store.ingest_batch("first", CASE_DIRECTORY / "reference_conflict.batch1.vcf")
    path = CASE_DIRECTORY / "reference_conflict.batch2.vcf"
    assert_refused(store, path, "chr17:43000100", "REF=A", "REF=G")
