"""The default BGZF encoders of `fidelis view`, on rows of many samples."""

import gzip

from harness import run_program
from harness.cohort import Cohort, read_bcftools_records, split_records

REGION = "chr17:43050000-43100000"


def test_htslib_reads_and_indexes_compressed_output(cluster, tmp_path):
    cluster.ingest_batch("wide", Cohort(3200, site_count=24).write_batch(tmp_path, index=False))
    expected = cluster.run_command("view", "-H", "-r", REGION).stdout
    assert expected
    for name, output_type in [("u.bcf", "u"), ("b.bcf", "b"), ("b4.bcf", "b4"), ("z.vcf.gz", "z")]:
        cluster.run_command("view", "-O", output_type, "-o", tmp_path / name)
    default, explicit = (tmp_path / "b.bcf").read_bytes(), (tmp_path / "b4.bcf").read_bytes()
    assert gzip.decompress(default) == (tmp_path / "u.bcf").read_bytes()
    assert default != explicit and len(default) < 1.1 * len(explicit)
    run_program("bcftools", "index", tmp_path / "b.bcf")
    assert read_bcftools_records("-H", tmp_path / "b.bcf", REGION) == expected.splitlines()
    run_program("tabix", tmp_path / "z.vcf.gz")
    assert run_program("tabix", tmp_path / "z.vcf.gz", REGION).stdout == expected


def test_absent_runs_compress_to_the_same_bytes_with_any_resources(cluster, tmp_path):
    cohort = Cohort(4500, site_count=40, is_realistic=True)
    for index, unlisted in enumerate(["reference", "reference", "missing"]):
        path = cohort.write_batch(tmp_path, index, index=False)
        cluster.ingest_batch(f"batch{index}", f"--unlisted={unlisted}", path)

    def read_output(*arguments):
        return cluster.run_command("view", *arguments, text=False).stdout

    text = read_output()
    assert b"\t0/0:.:.:.:." * 9000 in text and b"\t./.:.:.:.:." * 4500 in text
    for output_type, expected in [("-Oz", text), ("-Ob", read_output("-Ou"))]:
        compressed = read_output(output_type)
        assert gzip.decompress(compressed) == expected
        assert read_output(output_type, "--threads=1", "--memory-limit=128M") == compressed
    (tmp_path / "all.bcf").write_bytes(compressed)
    for line, expected_line in zip(
        read_bcftools_records(tmp_path / "all.bcf"), split_records(text.decode()), strict=True
    ):
        assert line.split("\t")[8:] == expected_line.split("\t")[8:]
