"""Batches for tests that do not depend on particular cells."""

from pathlib import Path

from harness.commands import get_program_path, run_program
from harness.literal_batches import write_literal_batch
from harness.small_vcf import write_small_vcf


def make_sample_names(prefix, sample_count):
    return [f"{prefix}{index}" for index in range(sample_count)]


def write_batch(directory, batch_name, sample_count=5, contig="chr1", **options):
    sample_names = [f"{batch_name}_{index}" for index in range(sample_count)]
    path = directory / f"{batch_name}.{contig}.vcf"
    return write_small_vcf(path, sample_names, contig=contig, **options)


def ingest_small_batch(cluster, directory, batch_name):
    sample_names = [f"{batch_name}_{index}" for index in range(5)]
    cluster.ingest_batch(batch_name, write_small_vcf(directory / f"{batch_name}.vcf", sample_names))


def ingest_with_header_lines(cluster, batch_name, sample_names, header_lines, *options):
    records = [f"{position} A C . . GT" + " 0/1" * len(sample_names) for position in (100, 200)]
    path = write_literal_batch(cluster.directory.parent / "input.vcf", sample_names, records)
    path.write_text(path.read_text().replace("#CHROM", "\n".join([*header_lines, "#CHROM"])))
    cluster.ingest_batch(batch_name, path, "--threads=2", "--unlisted=missing", *options)


def generate_batch(path: Path, sample_count: int, site_count: int, *arguments: object) -> Path:
    run_program(
        get_program_path("fidelis-generate"),
        "--samples",
        sample_count,
        "--sites",
        site_count,
        "--threads",
        2,
        "-l",
        1,
        "-o",
        path,
        *arguments,
    )
    return path
