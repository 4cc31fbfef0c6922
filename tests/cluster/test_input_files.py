"""Headers, contigs, and truncated, replaced or repeated input files."""

import gzip
import os
import random
import subprocess

import pytest

from harness.command_results import get_error
from harness.errors import TriggerError
from harness.ingest_cases import IngestCase, list_case_failures
from harness.modes import IS_CONTROL
from harness.vcf_text import define_key, format_contig, format_vcf, write_vcf

pytestmark = pytest.mark.timeout(900)


GRCH37_LENGTH = 155270560
GRCH38_LENGTH = 156040895


def write_first_file(case: IngestCase):
    contigs = ["chr1"] if IS_CONTROL else ["chr1", "chrX"]
    return case.write_input(
        "chr1.vcf", list(map(format_contig, contigs)), ["chr1 1 . A C . . . GT 0/1 0/0"]
    )


def write_x_file(case: IngestCase, length: int, position: int, samples=None):
    record = f"chrX {position} . A C . . . GT 0/1 0/1"
    return case.write_input(f"{position}.vcf", [format_contig("chrX", length)], [record], samples)


def ingest_other_batch(case: IngestCase) -> None:
    path = write_x_file(case, GRCH38_LENGTH, 100_000, case.make_sample_names("T", 2))
    case.ingest_batch("--unlisted", "reference", path, batch="week-2")


def check_conflict_with_store(case: IngestCase) -> str | None:
    ingest_other_batch(case)
    result = case.try_ingest(write_first_file(case), write_x_file(case, GRCH37_LENGTH, 50_000_000))
    return None if result.returncode else "a store of GRCh38 acknowledges a chrX file of GRCh37"


def check_conflict_between_files(case: IngestCase) -> str | None:
    paths = [write_x_file(case, GRCH38_LENGTH, 100), write_x_file(case, GRCH37_LENGTH, 200)]
    result = case.try_ingest(write_first_file(case), *paths)
    return None if result.returncode else "one batch is acknowledged with two lengths of chrX"


def check_absent_cells_of_parts(case: IngestCase) -> str | None:
    ingest_other_batch(case)
    paths = [write_first_file(case), write_x_file(case, GRCH38_LENGTH, 50_000_000)]
    for number, path in enumerate(paths, 1):
        case.ingest_batch("--unlisted", "reference", "--part", f"{number}/2", path)
    case.ingest_batch("--commit")
    actual = case.view_records("-r", "chrX:100000")[0]
    return None if actual.endswith("0/0 0/0") else f"expected 0/0 0/0 in PAR1, found {actual!r}"


@pytest.mark.shares_cluster
def test_contig_length_of_later_file_is_checked(directory, cluster):
    """Regression test for W20. The files of a batch must have "the same length for each contig" and
    "may come in any order" (docs/reference/input.md); "another length for a contig" than the
    store's is refused (docs/reference/ingest.md); absent cells do not depend on which part ends
    first (docs/reference/ingest-parts.md).

    If the first file, or the part that begins first, declares a contig without a length, the
    lengths in all later files are dropped. The control leaves that contig line out of the first
    file.
    """
    assert not list_case_failures(
        cluster,
        directory,
        check_conflict_with_store,
        check_conflict_between_files,
        check_absent_cells_of_parts,
    )


def check_header(
    case: IngestCase, header_lines: list[str], filter_name: str = "PASS"
) -> str | None:
    record = f"chr1 100 . A C . {filter_name} . GT 0/1 0/0"
    result = case.try_ingest(
        case.write_input("input.vcf", [format_contig("chr1"), *header_lines], [record])
    )
    if result.returncode != 0:
        return f"refused: {get_error(result)}"
    actual = case.view_records()
    return None if actual == [record] else f"the record returns as {actual}"


def check_filter_name(case: IngestCase) -> str | None:
    name = "QD2" if IS_CONTROL else "QD<2"
    return check_header(case, [f'##FILTER=<ID={name},Description="Low quality by depth">'], name)


def check_description(case: IngestCase) -> str | None:
    word = "index" if IS_CONTROL else "idx"
    line = (
        f'##INFO=<ID=AI,Number=1,Type=Integer,Description="Ancestral allele, {word} -1 if unknown">'
    )
    return check_header(case, [line])


def check_header_size(case: IngestCase) -> str | None:
    line_count = 1 if IS_CONTROL else 66
    return check_header(case, [f"##command{index}={'a' * 2**20}" for index in range(line_count)])


@pytest.mark.shares_cluster
def test_legal_header_is_accepted(directory, cluster):
    """Regression test for D7. VCF up to 4.5 is accepted, with a header of up to 256 MiB
    (docs/reference/input.md).

    Ingest refuses a FILTER name with "<", which GATK's VariantFiltration writes as its user gives
    it; a Description with the text ", idx -1"; and every header above 64 MiB. The controls have the
    name QD2, the word "index" and a header of 1 MiB.
    """
    assert not list_case_failures(
        cluster, directory, check_filter_name, check_description, check_header_size
    )


REPEAT_CONTIG_LINES = [format_contig(f"chr{number}") for number in (1, 2, 3)]


def check_renamed_contig_in_part(case: IngestCase) -> str | None:
    """The part's second file gets another contig name, as from `annotate --rename-chrs`."""
    first_path = case.write_input("1.bcf", REPEAT_CONTIG_LINES, ["chr1 100 . A C . . . GT 0/1 0/0"])
    for contig in ("chr3" if IS_CONTROL else "chr2", "chr3"):
        path = case.write_input(
            "2.bcf", [format_contig(contig)], [f"{contig} 500 . G T . . . GT 1/1 0/1"]
        )
        result = case.try_ingest("--part", "1/1", first_path, path)
    if result.returncode != 0:
        return None
    case.ingest_batch("--commit")
    actual = case.view_positions()
    if actual == ["chr1:100", "chr3:500"]:
        return None
    return f"files with chr1:100 and chr3:500 give {get_error(result)!r}; the batch has {actual}"


def check_corrected_number(case: IngestCase) -> str | None:
    for number in ("A" if IS_CONTROL else ".", "A"):
        header_lines = [*REPEAT_CONTIG_LINES, define_key("FORMAT", "VAF", number, "Float")]
        record = "chr1 100 . A C,G . . . GT:VAF 0/2:0,0.5 0/1:0.25,0"
        result = case.try_ingest(case.write_input("input.vcf", header_lines, [record]))
    actual = [row.split()[9] for row in case.view_records("--split-alleles")]
    if result.returncode != 0 or actual == ["0/0:0", "0/1:0.5"]:
        return None
    return f"VAF as Number=A gives {get_error(result)!r}; split rows still have {actual}"


def check_corrected_contig_length(case: IngestCase) -> str | None:
    """The length of chrX places the pseudoautosomal regions, in which the ploidy is 2."""
    record = "chrX 100000 . A C . . . GT 0/1"
    other_path = case.write_input(
        "other.vcf", [format_contig("chrX")], [record], case.make_sample_names("T", 1)
    )
    case.ingest_batch(other_path, batch="week-2")
    for length in (156040895 if IS_CONTROL else None, 156040895):
        path = case.write_input(
            "input.vcf", [format_contig("chrX", length)], ["chrX 50000000 . A C . . . GT 1 0/1"]
        )
        result = case.try_ingest("--unlisted", "reference", path)
    actual = case.view_records("-r", "chrX:100000")[0].split()[10:]
    if result.returncode != 0 or actual == ["0/0", "0/0"]:
        return None
    return f"chrX with its length gives {get_error(result)!r}; PAR1 cells are still {actual}"


@pytest.mark.shares_cluster
def test_repeat_with_other_content_is_refused(directory, cluster):
    """Regression test for L14. "different content under the same name is refused"
    (docs/reference/ingest.md), as is "other content for a finished part"
    (docs/reference/ingest-parts.md).

    A corrected input exits with 0 and "already saved with the same content", although the store
    keeps answering from the uncorrected one. The control ingests the corrected input both times.
    """
    assert not list_case_failures(
        cluster,
        directory,
        check_renamed_contig_in_part,
        check_corrected_number,
        check_corrected_contig_length,
    )


KEY_LINES = [define_key("FORMAT", name, "1", "Integer") for name in ("DP", "GQ")]
RECORD = "chr2 100 . A C . . . GT:DP:GQ 0/1:7:99 1/1:8:50"


def check_replaced_file(case: IngestCase) -> str | None:
    contig_lines = [format_contig(f"chr{number}", 10**6) for number in (1, 2, 3)]
    header_lines = contig_lines + KEY_LINES
    path = case.write_input("chr2.bcf", header_lines, [RECORD])
    replacement = case.write_input("new.bcf", [header_lines[i] for i in (0, 2, 1, 4, 3)], [RECORD])
    if IS_CONTROL:
        os.replace(replacement, path)
    # A pipe stands for a first file that takes long to read.
    records = [f"chr1 {position} . A C . . . GT 0/1 0/0" for position in range(1, 300_000)]
    process = case.cluster.start_command(
        "ingest", "--batch", "week-1", "--threads", 2, "--commit-at-eof", "-", path,
        stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
    )  # fmt: skip
    try:
        process.stdin.write(format_vcf(header_lines, case.samples, records))
        process.stdin.flush()
        # The pipe holds 1 MiB, so the ingest has read all headers and is reading records now.
        if not IS_CONTROL:
            os.replace(replacement, path)
        process.communicate(timeout=120)
    finally:
        process.kill()
    if process.returncode != 0:
        return None
    actual = case.view_records("-r", "chr2,chr3")
    return None if actual == [RECORD] else f"both files have {RECORD!r}, the batch has {actual}"


def test_replaced_bcf_is_not_read_with_old_header(directory, cluster):
    """Regression test for L15. "Cells are returned as they were ingested"
    (docs/reference/querying.md).

    Ingest reads every header first, and opens each later file again when its turn comes. If that
    BCF file was replaced meanwhile (an atomic rename, as rsync does), its records are decoded with
    the dictionary of the former file. Here both versions hold the same records, and only the order
    of their header lines differs. The acknowledged batch equals neither. The control renames before
    the ingest.
    """
    assert not list_case_failures(cluster, directory, check_replaced_file)


HEADER_LINES = [format_contig("chr1", 1000), define_key("FORMAT", "AD", "R", "Integer")]


def check_cut_in_sample_names(case: IngestCase) -> str | None:
    samples = case.make_sample_names("SAMPLE", 20_000)
    cells = " ".join(["0/1"] * len(samples))
    text = format_vcf(HEADER_LINES, samples, [f"chr1 {n} . A C . . . GT {cells}" for n in (1, 2)])
    path = case.write_text("input.vcf", text if IS_CONTROL else text[: 128 << 10])
    result = case.try_ingest(path)
    if result.returncode != 0 or len(case.view_records()) == 2:
        return None
    repeated = case.try_ingest(case.write_text("input.vcf", text))
    return (
        f"the first 128 KiB of a file with 20000 samples give exit code 0 and {result.stderr!r}; "
        f"the whole file then gives {get_error(repeated)!r}"
    )


def check_cut_after_leading_dot(case: IngestCase) -> str | None:
    records = [f"chr1 {position} . A C . . . GT:AD 0/1:5,6 1/1:.,17" for position in (1, 2)]
    text = format_vcf(HEADER_LINES, case.samples, records)
    path = case.write_text("input.vcf", text if IS_CONTROL else text[: text.index(",17")])
    if case.try_ingest(path).returncode != 0 or case.view_records() == records:
        return None
    return f"a file that ends inside AD=.,17 is acknowledged as {case.view_records()}"


def check_cut_before_compression(case: IngestCase) -> str | None:
    records = [f"chr1 {position} . A C . . . GT:AD 0/1:5,6 1/1:0,35" for position in (1, 2)]
    text = format_vcf(HEADER_LINES, case.samples, records)
    path = case.directory / "input.vcf.gz"
    path.write_bytes(gzip.compress((text if IS_CONTROL else text[: text.index("5\n")]).encode()))
    if case.try_ingest(path).returncode != 0 or case.view_records() == records:
        return None
    return f"compressed text that ends inside AD=0,35 is acknowledged as {case.view_records()}"


@pytest.mark.shares_cluster
def test_truncated_text_is_refused(directory, cluster):
    """Regression test for L13. "Truncated input is refused", and a last line without a newline "is
    refused if its last value may be cut short" (docs/reference/input.md). Only a cut exactly
    between two records is excepted.

    A plain VCF file that ends inside its #CHROM line is acknowledged, without a warning, as a batch
    with some of the samples and no records. A file that ends after the leading `.` of a longer
    value is acknowledged with a changed cell, and so is a cut number after `failed_producer |
    gzip`. The control ingests the whole files.
    """
    assert not list_case_failures(
        cluster,
        directory,
        check_cut_in_sample_names,
        check_cut_after_leading_dot,
        check_cut_before_compression,
    )


def check_spellings(case: IngestCase) -> str | None:
    contigs = ["chrM", "chrM" if IS_CONTROL else "MT"]
    for number, contig in enumerate(contigs, 1):
        record = f"{contig} {number}000 . A C . . . GT 1 0"
        path = case.write_input(f"{number}.vcf", [format_contig(contig, 16569)], [record])
        if case.try_ingest("--part", f"{number}/2", path).returncode != 0:
            return None
    if case.try_ingest("--commit").returncode != 0:
        return None
    positions = case.view_positions("-r", "chrM")
    return (
        None if len(positions) == 2 else f"chrM and MT are both stored; -r chrM gives {positions}"
    )


@pytest.mark.shares_cluster
def test_batch_has_one_spelling_per_contig(directory, cluster):
    """Regression test for W35. "another length or spelling for a contig" is refused
    (docs/reference/ingest-parts.md).

    Between batches, chrM and MT are one contig, and letter case does not count. Between the files
    or parts of one batch only the prefix "chr" is compared, so the store gets both spellings. It
    then accepts either from later batches, and a query of one spelling omits the other's carriers.
    The control spells the contig chrM in both parts.
    """
    assert not list_case_failures(cluster, directory, check_spellings)


def check_part_without_callable_range(case: IngestCase) -> str | None:
    paths = [
        case.write_input(
            f"{name}.vcf", [format_contig(name, 16569)], [f"{name} 100 . A C . . . GT 0/1 0/0"]
        )
        for name in ("chr1", "chrM")
    ]
    options = [
        "--unlisted",
        "reference",
        "--callable",
        case.write_text("exome.bed", "chr1\t50\t150\n"),
    ]
    if IS_CONTROL:
        case.ingest_batch(*options, *paths)
        return None
    case.ingest_batch(*options, "--part", "1/2", paths[0])
    result = case.try_ingest(*options, "--part", "2/2", paths[1])
    if result.returncode == 0:
        case.ingest_batch("--commit")
        return None
    fallback = case.try_ingest(*options[:2], "--part", "2/2", paths[1])
    return f"with --callable: {get_error(result)!r}; without: {get_error(fallback)!r}"


@pytest.mark.shares_cluster
def test_callable_regions_apply_to_part(directory, cluster):
    """Regression test for D6. A batch in parts "has the rows, cells and absent cells that one
    ingest of the files gives" (docs/reference/ingest-parts.md).

    Each file declares only its own contig, and the exome's BED file has no range on chrM. One
    ingest of the files is accepted. The chrM part is refused with --callable, and also without it.
    The control ingests the files in one command.
    """
    assert not list_case_failures(cluster, directory, check_part_without_callable_range)


PART_CONTIG_LINES = [format_contig("chr1", 1000), format_contig("chr2", 2000)]


def ingest_parts(case: IngestCase, header_lines, record, refused_header_lines, refused_records):
    """Ingests `record` on chr1 and chr2 in two parts. Returns the first refusal of a right file."""
    paths = [case.write_input(f"{n}.vcf", header_lines, [f"chr{n} {record}"]) for n in (1, 2)]
    case.ingest_batch("--part", "1/2", paths[0])
    if not IS_CONTROL:
        refused_path = case.write_input("refused.vcf", refused_header_lines, refused_records)
        if case.try_ingest("--part", "2/2", refused_path).returncode == 0:
            raise RuntimeError("the unsorted part was not refused")
    for arguments in (["--part", "2/2", paths[1]], ["--commit"]):
        result = case.try_ingest(*arguments)
        if result.returncode != 0:
            return f"{arguments[0]} of the corrected files is refused: {get_error(result)}"
    return None


def make_unsorted_records(contig: str, cells: str = "GT 0/1 0/0") -> list[str]:
    return [f"{contig} {position} . A C . . . {cells}" for position in (200, 100)]


def check_number(case: IngestCase) -> str | None:
    """Every stored file declares VAF as Number=A, so a split row has the value of its allele."""
    refusal = ingest_parts(
        case,
        [*PART_CONTIG_LINES, define_key("FORMAT", "VAF", "A", "Float")],
        "100 . A C,G . . . GT:VAF 0/2:0,0.5 0/1:0.25,0",
        [*PART_CONTIG_LINES, define_key("FORMAT", "VAF", "1", "Float")],
        make_unsorted_records("chr2"),
    )
    if refusal:
        return refusal
    actual = [row.split()[9] for row in case.view_records("-r", "chr1", "--split-alleles")]
    expected = ["0/0:0", "0/1:0.5"]
    return (
        None if actual == expected else f"split rows of part 1 have {actual}, expected {expected}"
    )


def check_undeclared_type(case: IngestCase) -> str | None:
    """DP is undeclared in part 2, and only the refused file has a value that is no Integer."""
    case.ingest_batch(
        "--part",
        "1/2",
        case.write_input("1.vcf", PART_CONTIG_LINES, ["chr1 1 . A C . . . GT 0/1 0/0"]),
    )
    if not IS_CONTROL:
        records = make_unsorted_records("chr2", "GT:DP 0/1:NA 0/0:5")
        case.try_ingest("--part", "2/2", case.write_input("2.vcf", PART_CONTIG_LINES, records))
    records = ["chr2 100 . A C . . . GT:DP 0/1:30 0/0:5"]
    case.ingest_batch("--part", "2/2", case.write_input("2.vcf", PART_CONTIG_LINES, records))
    case.ingest_batch("--commit")
    result = case.try_command("view", "-r", "chr2", "--min-dp", 10)
    if result.stdout.endswith("0/1:30\t./.:5\n"):
        return None
    return f"--min-dp 10 gives {get_error(result) or result.stdout.splitlines()[-1]!r}"


def check_contig_length(case: IngestCase) -> str | None:
    """Each file declares only its own contig; the refused one is of another assembly."""
    record = "100 . A C . . . GT 0/1 0/0"
    case.ingest_batch(
        "--part", "1/2", case.write_input("1.vcf", PART_CONTIG_LINES[:1], [f"chr1 {record}"])
    )
    if not IS_CONTROL:
        path = case.write_input(
            "2.vcf", [format_contig("chr2", 2222)], make_unsorted_records("chr2")
        )
        case.try_ingest("--part", "2/2", path)
    path = case.write_input("2.vcf", PART_CONTIG_LINES[1:], [f"chr2 {record}"])
    result = case.try_ingest("--part", "2/2", path)
    return f"the corrected part is refused: {get_error(result)}" if result.returncode else None


def check_unused_key(case: IngestCase) -> str | None:
    """No stored file declares INFO/SCORE, so a later batch may give it any Type."""
    record = "100 . A C . . . GT 0/1 0/0"
    refused_lines = [*PART_CONTIG_LINES, define_key("INFO", "SCORE", "1", "String")]
    refusal = ingest_parts(
        case, PART_CONTIG_LINES, record, refused_lines, make_unsorted_records("chr2")
    )
    header_lines = [*PART_CONTIG_LINES, define_key("INFO", "SCORE", "1", "Float")]
    path = case.write_input(
        "later.vcf", header_lines, [f"chr1 {record}"], case.make_sample_names("T", 2)
    )
    result = case.try_ingest(path, batch="week-2")
    return refusal or (
        f"a later batch is refused: {get_error(result)}" if result.returncode else None
    )


@pytest.mark.shares_cluster
def test_failed_part_leaves_no_declarations(directory, cluster):
    """Regression test for W21. A batch in parts "has the rows, cells and absent cells that one
    ingest of the files gives", and "an unfinished part starts again from its first record"
    (docs/reference/ingest-parts.md).

    The header lines of a part that was refused stay in the batch's shared dictionary. When that
    part is run again with the corrected file, the batch gets the refused file's declarations, or
    can never be committed. The control leaves the refused run out.
    """
    assert not list_case_failures(
        cluster,
        directory,
        check_number,
        check_undeclared_type,
        check_contig_length,
        check_unused_key,
    )


# With --extent-size 1K, the first site group ends here.
GROUP_SITE_COUNT = 4096


def test_commit_refuses_nested_part(directory, cluster):
    """Regression test for D17. `ingest --commit` accepts a part inside another's POS range, between
    two of its site groups.

    In the control that part is one record further, and so inside a site group.
    """
    generator = random.Random(1)
    names = ["a", "b", "c", "d"]

    def write_part(name, positions):
        records = [
            f"chr1 {position} . A G . . . GT "
            + " ".join(generator.choices(["0/0", "0/1", "1/1"], k=len(names)))
            for position in positions
        ]
        return write_vcf(directory / name, names, records)

    nested_position = 10 * (GROUP_SITE_COUNT + IS_CONTROL) + 5
    paths = [write_part("1.vcf", range(10, 10**6, 10)), write_part("2.vcf", [nested_position])]
    if "overlap" not in cluster.run_command("ingest", "--batch=a", *paths, check=False).stderr:
        raise TriggerError("one ingest of both files was not refused for their overlap")
    for path in paths:
        cluster.ingest_batch("a", f"--part={path.stem}/2", "--extent-size=1K", "--threads=2", path)
    result = cluster.run_command("ingest", "--batch=a", "--commit", check=False)
    assert result.returncode != 0, f"exit code {result.returncode}: {result.stderr.strip()}"


def test_contig_id_in_lower_case_is_readable(directory, cluster):
    """Regression test for D56. A batch with `##contig=<id=...>` is saved, but `view` fails at its
    records.

    The control spells the attributes as the specification does.
    """
    attributes = "ID=c9,length=500" if IS_CONTROL else "id=c9,Length=500"
    header_lines = [f"##contig=<{attributes},assembly=alice>"]
    records = ["c9 100 . A G . . . GT 0/1 0/1"]
    path = write_vcf(directory / "a.vcf", ["alice", "bob"], records, header_lines)
    cluster.ingest_batch("a", path)
    result = cluster.run_command("view", check=False)
    if result.returncode != 0 or "\nc9\t100\t" not in result.stdout:
        pytest.fail(f"exit_code={result.returncode} {result.stderr.strip()}")
    cluster.run_command("withdraw", "--yes", "alice")
    lines = [line for line in cluster.run_command("view").stdout.splitlines() if "c9" in line]
    assert len(lines) == 2 and lines[0] == "##contig=<ID=c9,length=500>", f"{lines=}"
