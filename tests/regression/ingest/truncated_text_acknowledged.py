"""ING5: "Truncated input is refused", and a last line without a newline "is refused if its last
value may be cut short" (docs/input.md). Only a cut exactly between two records is excepted.

A plain VCF file that ends inside its #CHROM line is acknowledged, without a warning, as a batch
with some of the samples and no records. A file that ends after the leading `.` of a longer value
is acknowledged with a changed cell, and so is a cut number after `failed_producer | gzip`. The
control ingests the whole files.
"""

import gzip

from common import Case, format_contig, format_key, format_vcf, get_last_line, run_cases

HEADER_LINES = [format_contig("chr1", 1000), format_key("FORMAT", "AD", "R", "Integer")]


def check_cut_in_sample_names(case: Case) -> str | None:
    samples = case.make_sample_names("SAMPLE", 20_000)
    cells = " ".join(["0/1"] * len(samples))
    text = format_vcf(HEADER_LINES, samples, [f"chr1 {n} . A C . . . GT {cells}" for n in (1, 2)])
    path = case.write_text("input.vcf", text if case.is_control else text[: 128 << 10])
    result = case.try_ingest(path)
    if result.returncode != 0 or len(case.view_records()) == 2:
        return None
    repeated = case.try_ingest(case.write_text("input.vcf", text))
    return (
        f"the first 128 KiB of a file with 20000 samples give exit code 0 and {result.stderr!r}; "
        f"the whole file then gives {get_last_line(repeated)!r}"
    )


def check_cut_after_leading_dot(case: Case) -> str | None:
    records = [f"chr1 {position} . A C . . . GT:AD 0/1:5,6 1/1:.,17" for position in (1, 2)]
    text = format_vcf(HEADER_LINES, case.samples, records)
    path = case.write_text("input.vcf", text if case.is_control else text[: text.index(",17")])
    if case.try_ingest(path).returncode != 0 or case.view_records() == records:
        return None
    return f"a file that ends inside AD=.,17 is acknowledged as {case.view_records()}"


def check_cut_before_compression(case: Case) -> str | None:
    records = [f"chr1 {position} . A C . . . GT:AD 0/1:5,6 1/1:0,35" for position in (1, 2)]
    text = format_vcf(HEADER_LINES, case.samples, records)
    path = case.directory / "input.vcf.gz"
    path.write_bytes(
        gzip.compress((text if case.is_control else text[: text.index("5\n")]).encode())
    )
    if case.try_ingest(path).returncode != 0 or case.view_records() == records:
        return None
    return f"compressed text that ends inside AD=0,35 is acknowledged as {case.view_records()}"


run_cases(check_cut_in_sample_names, check_cut_after_leading_dot, check_cut_before_compression)
