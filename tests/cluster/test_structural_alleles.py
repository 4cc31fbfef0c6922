"""The span and the identity of an allele do not depend on how its record is spelled."""

import pytest

from harness.literal_batches import COMMON_KEYS

DECLARATION = "--unlisted=reference"


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("N <DEL> . END=150", "A <del> . END=150;SVLEN=-50"),
        ("N ]chr2:9]N . .", "a ]chr2:9]a . ."),
        ("A <DEL> . END=150;SVLEN=-40", "A <DEL>,<*> . END=150;SVLEN=-40,."),
        ("A <INV> . END=150;SVLEN=0", "A <INV> . SVLEN=50"),
        ("A A[chr2:9[ . .", "A A[chr2:9[,<DEL> . SVLEN=.,50"),
        ("ACGT A . END=100", "ACGT A . ."),
    ],
)
def test_spellings_of_one_allele_share_a_row(batches, first, second):
    for site in (first, second):
        batches.add_batch([f"100 {site} GT 0/1"], DECLARATION)
    assert [row.split()[2:5] for row in batches.count_alleles("--non-reference")] == [
        ["2", "4", "0.5"]
    ]


@pytest.mark.parametrize(("position", "length"), [(1000, 30), (1003, 120), (1250, 800)])
def test_carrier_of_a_deletion_in_bases_is_not_reference(batches, position, length):
    batches.add_batch([f"1000 A <DEL> . END={1000 + length} GT 0/1"], DECLARATION)
    batches.add_batch([f"{position} A{'C' * length} A . . GT 1/1"], DECLARATION)
    assert batches.view_cells("--split-alleles") == ["1000 <DEL> 0/1 ./.", f"{position} A ./. 1/1"]


def test_tandem_repeats_match_by_their_own_units_and_counts(batches):
    keys = [*COMMON_KEYS, "INFO RN A Integer", "INFO RUS . String", "INFO RUC . Float"]
    for site in (
        "<CNV:TR>,<CNV:TR> . SVLEN=30,30;RN=2,1;RUS=CAG,CAA,CAG;RUC=12,3,45 GT 1/2",
        "<CNV:TR> . SVLEN=30;RUS=CAG;RUC=45 GT 1/1",
        "<CNV:TR> . SVLEN=30;RUS=CAG;RUC=12 GT 1/1",
    ):
        batches.add_batch([f"100 A {site}"], keys=keys)
    assert [row.split()[2] for row in batches.count_alleles()] == ["1", "3", "2"]
    for form in ([], ["--merge-alleles"], ["--split-alleles"]):
        assert len(batches.view_cells("--no-info", *form)) == 3


def test_end_of_another_samples_block_separates_no_rows(batches):
    for length in (20, 50):
        record = f"100 A *,<*> . END={99 + length} GT:LEN 0/1:. 0/0:{length}"
        batches.add_batch([record], keys=[*COMMON_KEYS, "FORMAT LEN 1 Integer"])
    assert batches.count_alleles() == ["100 * 2 8 0.25 0 0 0 0"]
    for options in ([], ["--merge-alleles"], ["-rchr1:140"]):
        assert batches.view_info(*options) == ["END=149;AC=2,0;AN=8;AF=0.25,0;N_UNLISTED=0"]


def test_merged_row_has_no_end_inside_its_reference(batches):
    batches.add_batch(["100 AC A . END=101 GT 0/1"])
    batches.add_batch(["100 ACGT A . . GT 0/1"])
    rows, _ = batches.run_query("view", "--merge-alleles")
    assert [row[3] for row in rows] == ["AC", "ACGT"]


@pytest.mark.parametrize("value_type", ["Integer", "Float", "String"])
def test_span_keys_may_have_any_type(batches, value_type):
    keys = [f"INFO END . {value_type}", f"INFO SVLEN . {value_type}", "FORMAT GT 1 String"]
    records = [
        "100 A <DEL>,<DUP> . END=150,180;SVLEN=-50,80 GT 1/2",
        "300 A <DEL> . SVLEN=-400 GT 1",
    ]
    batches.add_batch(records, keys=keys)
    assert [row[13] for row in batches.run_query("count")[0]] == ["150", "180", "700"]
    assert batches.view_info("--split-alleles")[0].startswith("END=150;")
    assert len(batches.view_cells("-rchr1:180,chr1:700")) == 2
    assert batches.view_cells("-rchr1:181,chr1:701") == []


@pytest.mark.parametrize(("value_type", "value"), [("String", "5kb"), ("Float", "43000001")])
def test_inexact_end_is_refused(batches, value_type, value):
    with pytest.raises(RuntimeError, match=r"INFO/END=.* gives no exact span"):
        batches.add_batch([f"100 A <DEL> . END={value} GT 1"], keys=[f"INFO END 1 {value_type}"])


def test_inexact_length_is_refused_only_where_it_decides_an_end(batches):
    keys = ["INFO END 1 Integer", "INFO SVLEN . String", "FORMAT GT 1 String"]
    for site in ("<DEL> . SVLEN=>400", "<DEL>,<DUP> . END=900;SVLEN=>400,800"):
        with pytest.raises(RuntimeError, match=r"INFO/SVLEN=>400 gives no exact span"):
            batches.add_batch([f"100 A {site} GT 1"], keys=keys)
    for length in (">1200", ">5000", ">1200"):
        batches.add_batch([f"100 A <INS> . SVLEN={length} GT 1"], keys=keys)
    assert [row[4] for row in batches.run_query("count")[0]] == ["2", "1"]
    assert batches.view_cells() == ["100 <INS> 1 . 1", "100 <INS> . 1 ."]


def test_end_inside_the_reference_hides_no_carrier(batches):
    batches.add_batch(["100 ACGT A . END=100 GT 1/1"], DECLARATION)
    batches.add_batch(["102 G T . . GT 0/1"], DECLARATION)
    assert batches.view_cells("-rchr1:102") == ["100 A 1/1 0/0", "102 T ./. 0/1"]


def test_each_allele_has_its_own_end(batches):
    keys = ["INFO END A Integer", "FORMAT GT 1 String"]
    batches.add_batch(["100 A <DEL>,<DUP> . END=150,180 GT 0/1 0/2"], keys=keys)
    batches.add_batch(["100 A <DEL> . END=180 GT 1/1"], keys=keys)
    rows = sorted(f"{row[3]} {row[13]} {row[4]}" for row in batches.run_query("count")[0])
    assert rows == ["<DEL> 150 1", "<DEL> 180 2", "<DUP> 180 1"]


def test_lower_case_allele_has_the_span_of_its_svlen(batches):
    for allele in ("<DEL>", "<del>"):
        batches.add_batch([f"100 A {allele} . SVLEN=-80 GT 0/1"])
    assert batches.count_alleles("-rchr1:150") == ["100 <DEL> 2 4 0.5 0 0 0 0"]


@pytest.mark.parametrize(("length", "expected"), [(25, "./."), (24, "0/0")])
def test_insertion_of_half_the_svlen_may_be_the_same_event(batches, length, expected):
    batches.add_batch(["100 A <INS> . SVLEN=50 GT 0/1"], DECLARATION)
    batches.add_batch([f"100 A A{'C' * length} . . GT 1/1"], DECLARATION)
    assert batches.view_cells("--split-alleles")[0] == f"100 <INS> 0/1 {expected}"


def test_split_tandem_repeats_keep_their_units_and_counts(batches):
    keys = [*COMMON_KEYS, "INFO RN A Integer", "INFO RUS . String", "INFO RUC . Float"]
    info = "SVLEN=30,30;RN=2,1;RUS=CAG,CAA,CTG;RUC=12,3,45"
    batches.add_batch([f"100 A <CNV:TR>,<CNV:TR> . {info} GT 1/2"], keys=keys)
    assert batches.view_info("--split-alleles", "-G") == [
        "SVLEN=30;RN=2;RUS=CAG,CAA;RUC=12,3",
        "SVLEN=30;RN=1;RUS=CTG;RUC=45",
    ]


def test_split_row_does_not_end_before_its_position(batches):
    batches.add_batch(["100 ACGT ACGA . END=100 GT 0/1"])
    assert batches.view_info("--split-alleles", "-G") == ["END=103"]


def test_record_of_another_merged_row_does_not_extend_the_reference(batches):
    batches.add_batch(["300 ACG A,<NON_REF> . END=302 GT 0/1"])
    batches.add_batch(["300 ACGTT A,<NON_REF> . END=304 GT 0/1"])
    rows, _ = batches.run_query("view", "--merge-alleles")
    assert [row[3:5] for row in rows] == [["ACG", "A,<NON_REF>"], ["ACGTT", "A,<NON_REF>"]]


def test_region_selects_a_merged_row_by_its_extended_reference(batches):
    batches.add_batch(["300 A G,<NON_REF> . . GT 0/1", "300 ACG TTT,<NON_REF> . . GT 0/1"])
    batches.add_batch(["300 A G,<NON_REF> . . GT 0/1"])
    rows, _ = batches.run_query("view", "--merge-alleles")
    assert [row[3:5] for row in rows] == [["ACG", "GCG,<NON_REF>"], ["ACG", "TTT,<NON_REF>"]]
    assert batches.run_query("view", "--merge-alleles", "-rchr1:302")[0] == rows
    assert batches.run_query("view", "--merge-alleles", "-rchr1:303")[0] == []


def test_tandem_repeats_without_rn_may_follow_another_allele(batches):
    keys = [*COMMON_KEYS, "INFO RUS . String", "INFO RUC . Float"]
    for lists in ("RUS=CAG,CAG;RUC=10,40", "RUS=.,CAG,CAG;RUC=.,10,40"):
        site = f"100 A <DEL>,<CNV:TR>,<CNV:TR> . SVLEN=30,30,30;{lists}"
        batches.add_batch([f"{site} GT 2/2 0/3"], keys=keys)
    rows, _ = batches.run_query("view", "--split-alleles", "--info=RUS,RUC")
    assert {row[7]: row[9:] for row in rows if row[4] == "<CNV:TR>"} == {
        "SVLEN=30;RUS=CAG;RUC=10": ["1/1", "0/0"] * 2,
        "SVLEN=30;RUS=CAG;RUC=40": ["0/0", "0/1"] * 2,
    }
