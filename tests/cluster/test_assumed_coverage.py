"""A cell is reference, and AF defined, only as far as the batch's records show."""

import pytest

from harness.frequency_queries import REFERENCE, get_frequency, judge_position
from harness.literal_batches import COMMON_KEYS


@pytest.mark.parametrize(
    ("block", "expected"),
    [
        ("701 C <*> . END=800 GT:DP 0/0:0 0/0:9", "./. 0/0"),
        ("701 C <*> . END=800 GT:DP ./.:9 0/0:9", "./. 0/0"),
        ("701 C <*> . END=702 GT:DP 0/0:9 0/0:9", "./. ./."),
        ("701 C <*> . END=703 GT:DP 0/0:9 0/0:9", "0/0 0/0"),
    ],
)
def test_call_at_the_first_base_does_not_decide_a_deletion_between_blocks(batches, block, expected):
    """Regression test for W209."""
    batches.add_batch(["700 ACGT A . . GT 0/1", "700 A T . . GT 0/1"], REFERENCE)
    records = ["700 A G,AT,<*> . . GT:DP 0/1:30 0/2:30", block]
    batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT DP 1 Integer"])
    rows = batches.view_cells("--split-alleles", "--fields=GT")
    assert rows[:2] == [f"700 A 0/1 {expected}", "700 T 0/1 0/0 0/0"]
    allele_count = 2 + expected.count("0")
    assert get_frequency(batches, "700 A") == f"1 {allele_count} {1 / allele_count:g}"


@pytest.mark.parametrize("alternate", [".", "<*>"])
def test_call_at_the_first_base_does_not_decide_a_deletion_among_all_sites(batches, alternate):
    """Regression test for W209."""
    batches.add_batch(["700 ACG A . . GT 0/1"], REFERENCE)
    records = [
        f"{site} {alternate} . . GT:DP {cells} 0/0:9"
        for site, cells in (
            ("700 A", "0/0:9 0/0:9"),
            ("701 C", "0/0:0 0/0:9"),
            ("702 G", "0/0:9 ./.:9"),
        )
    ]
    records.append(f"703 T {alternate} . . GT:DP 0/0:9 0/0:9 ./.:0")
    batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT DP 1 Integer"])
    for options in ([], ["-rchr1:700"]):
        assert batches.view_cells("--split-alleles", "--fields=GT", *options) == [
            "700 A 0/1 ./. ./. 0/0"
        ]
        assert get_frequency(batches, "700 A", *options) == "1 4 0.25"


def list_bases(end, gap_start):
    """Returns the records from 700 on of a sample without reads from `gap_start`, and another."""
    return ["700 A . . . GT:DP 0/0:9 0/0:9"] + [
        f"{position} C . . . GT:DP {'0/0:9' if position < gap_start else './.:0'} 0/0:9"
        for position in range(701, end + 1)
    ]


@pytest.mark.parametrize(
    ("deletion", "records"),
    [
        (
            "A <DEL> . END=800",
            ["700 A G,<*> . . GT:DP 0/1:9 0/1:9", "701 C <*> . END=800 GT:DP 0/0:0 0/0:9"],
        ),
        ("A <DEL> . END=800", list_bases(800, 701)),
        ("A <DEL> . END=1000", list_bases(1000, 950)),
        (f"A{'C' * 300} A . .", list_bases(1000, 950)),
        ("AC A . .", [*list_bases(700, 701), "701 C T . . GT:DP ./.:0 0/1:9"]),
    ],
    ids=["gvcf", "symbolic", "long_symbolic", "long_spelled", "polymorphic_base"],
)
def test_every_base_of_a_deletion_needs_a_call(batches, deletion, records):
    """Regression test for W209."""
    batches.add_batch([f"700 {deletion} GT 0/1"], REFERENCE)
    batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT DP 1 Integer"])
    allele = f"700 {deletion.split()[1]}"
    for options in ([], ["-rchr1:700"]):
        rows = batches.view_cells("--split-alleles", "--fields=GT", *options)
        assert f"{allele} 0/1 ./. 0/0" in rows
        assert get_frequency(batches, allele, *options) == "1 4 0.25"
    assert "AF=0.166667" not in batches.view_info("--merge-alleles", "-rchr1:700")[0]


def test_filter_does_not_make_a_base_without_reads_reference(batches):
    """Regression test for W209."""
    batches.add_batch(["700 AC A . . GT 0/1"], REFERENCE)
    batches.add_batch(["700 A . . . GT 0/0", "701 C . LowQual . GT ./."])
    assert batches.view_cells("--split-alleles", "-fPASS,.") == ["700 A 0/1 ./."]


def test_filter_that_drops_an_unfiltered_batch_leaves_no_frequency(batches):
    """Regression test for W216. The second batch would count only where it has no carrier."""
    batches.add_batch(["100 A G PASS . GT 0/1 0/0", "200 A G PASS . GT 0/1 0/0"], REFERENCE)
    batches.add_batch(["100 A G . . GT 1/1 1/1"], REFERENCE)
    assert get_frequency(batches, "100 G", "-fPASS") == "1 4 ."
    assert get_frequency(batches, "200 G", "-fPASS") == "1 8 0.125"
    assert get_frequency(batches, "100 G", "-fPASS,.") == "5 8 0.625"
    assert get_frequency(batches, "100 G", "-fPASS", "--unlisted=missing") == "1 4 0.25"
    assert "AF=" not in batches.view_info("-fPASS")[0]
    assert "-f PASS,." in judge_position(batches, 100, "-fPASS", "--max-af=0.3")


def test_callable_contig_without_records_has_the_ploidy_of_the_others(batches, tmp_path):
    """Regression test for W210."""
    (tmp_path / "callable.bed").write_text("".join(f"chr{n}\t0\t1000\n" for n in range(1, 5)))
    options = [REFERENCE, f"--callable={tmp_path / 'callable.bed'}"]
    batches.add_batch(["chr2:100 A G . . GT 0/0/0/1"], REFERENCE)
    records = [f"chr{number}:100 A G . . GT 0/0/0/1 0/1 1" for number in (1, 3)]
    batches.add_batch([*records, "chr4:100 A G . . GT 0/0/0/1 0/0/1 1"], *options)
    assert batches.view_cells("-rchr2") == ["100 G 0/0/0/1 0/0/0/0 0/0 0"]
    assert get_frequency(batches, "100 G", "-rchr2") == "1 11 0.0909091"
    batches.add_batch(["100 A G . . GT 0/1", "chr3:100 A G . . GT 0/0/0/1"], *options)
    assert get_frequency(batches, "100 G", "-rchr2") == "1 11 ."


@pytest.mark.parametrize("site", ["100 ACG A", "101 C A", "100 A <DEL>"])
def test_overlapping_record_without_genotypes_leaves_no_frequency(batches, site):
    """Regression test for W211."""
    info = "END=200" if "<" in site else "."
    records = [f"{site} . {info} DS 1 0", "500 A G . . GT 0/1 0/0"]
    batches.add_batch(records, REFERENCE, keys=[*COMMON_KEYS, "FORMAT DS A Float"])
    batches.add_batch(["101 C T . . GT 0/1"], REFERENCE)
    assert get_frequency(batches, "101 T") == "1 2 ."
    assert "between 0.166667 and 0.5" in judge_position(batches, 101, "--max-af=0.2")
