"""Ingest stores each value and span as written, or refuses it."""

import gzip
import struct

import pytest

from harness.ingest_cases import IngestCase, list_case_failures
from harness.modes import IS_CONTROL
from harness.vcf_text import define_key, format_contig, write_vcf

pytestmark = pytest.mark.timeout(900)


RECORD = "chr1 2000 . A <DEL> . . END=2499;SVLEN=-500 GT 0/1 0/0"


def check_same_record_as_vcf_and_bcf(case: IngestCase) -> str | None:
    header_lines = [
        format_contig("chr1", 10**6),
        define_key("INFO", "END", "1", "Integer"),
        define_key("INFO", "SVLEN", "A", "Integer"),
    ]
    case.ingest_batch("--unlisted", "reference", case.write_input("1.vcf", header_lines, [RECORD]))
    path = case.write_input("2.bcf", header_lines, [RECORD], case.make_sample_names("T", 2))
    content = bytearray(gzip.decompress(path.read_bytes()))
    record_offset = 9 + struct.unpack_from("<I", content, 5)[0]
    struct.pack_into("<i", content, record_offset + 16, 500 if IS_CONTROL else 501)
    path.write_bytes(content)
    case.ingest_batch("--unlisted", "reference", path, batch="week-2")
    rows = [
        line.split("\t") for line in case.cluster.run_command("count", "-H").stdout.splitlines()
    ]
    actual = [f"END={row[13]} AC={row[4]} AN={row[5]} AF={row[6]}" for row in rows]
    if len(rows) == 1 and rows[0][4:6] == ["2", "8"]:
        return None
    return f"count of one record in two batches gives {actual}, expected one row with AC=2 AN=8"


@pytest.mark.shares_cluster
def test_bcf_span_follows_end(directory, cluster):
    """Regression test for W26. "A record's span, by which regions find it, ends at `END`"
    (docs/reference/input.md).

    For BCF the span is the record's rlen, whatever END says. htslib 1.24 writes the greater of the
    spans of END and SVLEN there, so one record has another span as BCF than as VCF. Callers often
    count SVLEN inclusively, as END - POS + 1. Two batches with that same record then give two
    alleles, each with a part of the carriers. The test sets rlen as htslib 1.24 does; the control
    keeps that of 1.16.
    """
    assert not list_case_failures(cluster, directory, check_same_record_as_vcf_and_bcf)


def check_cell(case: IngestCase, keys: str, cell: str, expected: str, allows_refusal: bool):
    header_lines = [
        format_contig("chr1", 1000),
        define_key("FORMAT", "DS", "A", "Float"),
        define_key("FORMAT", "GP", "G", "Float"),
        define_key("FORMAT", "DP", "1", "Integer"),
    ]
    cell = expected if IS_CONTROL else cell
    record = f"chr1 100 . A C . . . {keys} {cell} {expected}"
    result = case.try_ingest(case.write_input("input.vcf", header_lines, [record], version="4.5"))
    if result.returncode != 0:
        return None if allows_refusal else f"the cell {cell} is refused: {result.stderr.strip()}"
    actual = case.view_records()[0].split()[9]
    return None if actual == expected else f"{keys} {cell} returns as {actual}, expected {expected}"


def check_empty_vector(case: IngestCase) -> str | None:
    return check_cell(case, "GT:DS:DP", "1/1::30", "1/1:.:30", allows_refusal=False)


def check_empty_element(case: IngestCase) -> str | None:
    return check_cell(case, "GT:GP", "0/1:0.1,,0.2", "0/1:0.1,.,0.2", allows_refusal=True)


@pytest.mark.shares_cluster
def test_empty_float_is_missing(directory, cluster):
    """Regression test for W16. "An empty numeric vector of VCF 4.5 is stored as `.`"
    (docs/reference/input.md).

    An empty FORMAT value of Type=Float is stored as 0, so a sample without a dosage gets the dosage

    0. The control writes `.` in its place.
    """
    assert not list_case_failures(cluster, directory, check_empty_vector, check_empty_element)


def check_allele_count(case: IngestCase, declared_keys: list[str], cells: str) -> str | None:
    """Of the two heterozygous calls in `cells`, only the first has a depth of 10 or more."""
    keys = ["DP", "MIN_DP"] if IS_CONTROL else declared_keys
    header_lines = [
        format_contig("chr1"),
        *(define_key("FORMAT", key, "1", "Integer") for key in keys),
    ]
    result = case.try_ingest(
        case.write_input("input.vcf", header_lines, [f"chr1 100 . A C . . . {cells}"])
    )
    if result.returncode == 0:
        result = case.try_command("count", "-H", "--min-dp", 10)
    actual = result.stdout.split("\t")[4:6]
    if (result.returncode != 0 and not IS_CONTROL) or actual == ["1", "2"]:
        return None
    return f"count --min-dp 10 of {cells!r} gives AC and AN {actual}, expected ['1', '2']"


def check_depth_as_string(case: IngestCase) -> str | None:
    return check_allele_count(case, [], "GT:DP 0/1:30 0/1:" + ("." if IS_CONTROL else "NA"))


def check_undeclared_minimum_depth(case: IngestCase) -> str | None:
    return check_allele_count(case, ["DP"], "GT:DP:MIN_DP 0/1:30:25 0/1:30:2")


@pytest.mark.shares_cluster
def test_mask_applies_to_undeclared_key(directory, cluster):
    """Regression test for W15. `--min-dp N` makes "a stored call missing if its GQ or DP is lower
    than N, or missing. MIN_DP replaces DP in a call that has it" (docs/reference/matrix.md).

    Ingest makes an undeclared DP a String if one value is no number, and an undeclared MIN_DP
    always. The mask reads every String as missing, without a warning. The controls declare the keys
    as Integers.
    """
    assert not list_case_failures(
        cluster, directory, check_depth_as_string, check_undeclared_minimum_depth
    )


def check_region(case: IngestCase, key: str, value_type: str, value: int) -> str | None:
    key_line = define_key("INFO", key, "1", "Integer" if IS_CONTROL else value_type)
    record = f"chr1 100 . A <DEL> . . {key}={value} GT 0/1 0/0"
    result = case.try_ingest(
        case.write_input("input.vcf", [format_contig("chr1"), key_line], [record])
    )
    if (result.returncode != 0 and not IS_CONTROL) or case.view_records("-r", "chr1:300"):
        return None
    return f"with {key} as {value_type}, -r chr1:300 does not find {record!r}"


def check_end_as_string(case: IngestCase) -> str | None:
    return check_region(case, "END", "String", 500)


def check_end_as_float(case: IngestCase) -> str | None:
    return check_region(case, "END", "Float", 500)


def check_length_as_string(case: IngestCase) -> str | None:
    return check_region(case, "SVLEN", "String", -400)


@pytest.mark.shares_cluster
def test_span_key_may_have_other_type(directory, cluster):
    """Regression test for W29. "A record's span, by which regions find it, ends at `END`. Without
    `END`, a `<DEL>` ... ends at POS + |SVLEN|" (docs/reference/input.md).

    If END or SVLEN is not declared as an Integer, the batch is acknowledged without a warning, and
    a region inside a deletion does not find it. The controls declare the key as an Integer.
    """
    assert not list_case_failures(
        cluster, directory, check_end_as_string, check_end_as_float, check_length_as_string
    )


TEXT_HEADER_LINES = [format_contig("chr1"), define_key("FORMAT", "RAW", "1", "Float")]


def check_cells(case: IngestCase, cells: str, control_cells: str) -> str | None:
    cells = control_cells if IS_CONTROL else cells
    path = case.write_input("input.vcf", TEXT_HEADER_LINES, [f"chr1 100 . A C . . . {cells}"])
    if case.try_ingest(path).returncode != 0 and not IS_CONTROL:
        return None
    actual = case.view_records()[0].split(maxsplit=8)[8]
    return None if actual == cells else f"{cells!r} returns as {actual!r}"


def check_calls_without_format(case: IngestCase) -> str | None:
    return check_cells(case, ". 0/1 1/1", "GT 0/1 1/1")


def check_allele_index_overflow(case: IngestCase) -> str | None:
    return check_cells(case, "GT 0/4294967297 0/0", "GT 0/1 0/0")


def check_float_of_seven_digits(case: IngestCase) -> str | None:
    """32 bits hold this number exactly, but text output has 6 digits, as that of bcftools has."""
    expected = 123456 if IS_CONTROL else 1234567
    record = f"chr1 100 . A C . . . RAW 1 {expected}"
    case.ingest_batch(case.write_input("input.vcf", TEXT_HEADER_LINES, [record]))
    actual = case.view_records()[0].split()[-1]
    return None if float(actual) == expected else f"{expected} returns as {actual}"


@pytest.mark.shares_cluster
@pytest.mark.parametrize("variant", ["default", "output"], indirect=True)
def test_text_values_are_exact_or_refused(directory, cluster, variant):
    """Regression test for W36 and W41. A Float is rounded to 32 bits, "any other value that would
    change is refused", as is "a GT index beyond ALT" (docs/reference/input.md), and "cells are
    returned as they were ingested".

    Each record is acknowledged without a warning, and returns with other values. The controls have
    ordinary values. The variant "output" selects the case in which the stored value is right, and
    its text is not.
    """
    assert not list_case_failures(
        cluster,
        directory,
        *(
            [check_float_of_seven_digits]
            if "output" in variant
            else [check_calls_without_format, check_allele_index_overflow]
        ),
    )


def check_descending_files(case: IngestCase) -> str | None:
    header_lines = [format_contig("chrX", 139_009_144)]
    paths = [
        case.write_input(
            name, header_lines, [f"chrX {start + n} . A C . . . GT {call} 0/1" for n in (0, 1000)]
        )
        for name, start, call in (
            ("chunk2.vcf", 20_000_000, "1"),
            ("chunk10.vcf", 135_000_000, "0/1"),
        )
    ]
    case.ingest_batch("--unlisted", "reference", *(paths if IS_CONTROL else paths[::-1]))
    record = "chrX 20000500 . G T . . . GT 0/1"
    other_path = case.write_input(
        "other.vcf", header_lines, [record], case.make_sample_names("T", 1)
    )
    case.ingest_batch("--unlisted", "reference", other_path, batch="week-2")
    actual = case.view_records("-r", "chrX:20000500")[0]
    return None if actual.endswith("GT 0 0/0 0/1") else f"expected GT 0 0/0 0/1, found {actual!r}"


@pytest.mark.shares_cluster
def test_ploidy_is_independent_of_file_order(directory, cluster):
    """Regression test for W34. "The files of one batch may come in any order"
    (docs/reference/input.md), and on a chrX of another length a sample with "up to three runs of
    one ploidy" has that of the run (docs/reference/matrix.md).

    If two files of one zone are given in descending order, as a shell sorts chunk10 before chunk2,
    the runs are dropped and the sample's unlisted cells are missing. The control gives them in
    order.
    """
    assert not list_case_failures(cluster, directory, check_descending_files)


@pytest.mark.shares_cluster
def test_inexact_length_is_accepted(directory, cluster):
    """Regression test for D37. An inexact SVLEN that decides no span refuses a batch that 727122b
    accepted.

    NanoVar writes `SVLEN=>N` beside END for an insertion that no read spans. The control has
    exact lengths.
    """
    prefix = "" if IS_CONTROL else ">"
    records = [
        f"chr1 100 . N <INS> . PASS END=101;SVLEN={prefix}1200 GT 0/1",
        f"chr1 500 . N <DEL> . PASS END=900;SVLEN={prefix}400 GT 0/1",
    ]
    lines = [define_key("INFO", "END", 1, "Integer"), define_key("INFO", "SVLEN", 1, "String")]
    path = write_vcf(directory / "a.vcf", ["S1"], records, lines)
    result = cluster.run_command("ingest", "--batch=a", path, check=False)
    if result.returncode != 0 and "SVLEN" in result.stderr:
        pytest.fail(result.stderr.strip())
    returned_records = [line.replace("\t", " ") for line in cluster.view_records()[1:]]
    assert returned_records == records, f"records={returned_records}"


def test_length_of_other_type_gives_span(directory, cluster):
    """Regression test for W78. A FORMAT/LEN of Type String or Float gives its block no span, which
    inflates a defined AF.

    The control declares Type=Integer.
    """
    records = [f"chr1 {position} . A G . . . GT 0/1" for position in (110, 130)]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["carrier"], records))
    answers = []
    for name in ("String", "Float"):
        keys = [define_key("FORMAT", "LEN", 1, "Integer" if IS_CONTROL else name)]
        records = ["chr1 100 . A <*> . . . GT:LEN 0/0:150 0/0:20 0/0:."]
        samples = [f"{name}-{index}" for index in range(3)]
        cluster.ingest_batch(name, write_vcf(directory / "b.vcf", samples, records, keys))
        rows = cluster.run_command("count", "-H", f"--batch=a,{name}").stdout.splitlines()
        views = [
            cluster.view_records("-H", f"--batch={name}", f"-rchr1:{end}") for end in (249, 250)
        ]
        answers.append([int(row.split()[5]) for row in rows] + list(map(len, views)))
        cluster.run_command("withdraw", "--yes", f"--batch={name}")
    assert answers == [[6, 4, 1, 0]] * 2, f"AN at 110 and 130, and rows at 249 and 250: {answers}"
