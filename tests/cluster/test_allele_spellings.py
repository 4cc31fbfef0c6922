"""No spelling of an allele, and no second record of it, gives a wrong cell or a partial AF."""

import json

import pytest

from harness.errors import PromiseViolationError
from harness.frequency_queries import REFERENCE, get_frequency, judge_position
from harness.literal_batches import COMMON_KEYS

FORMS = ([], ["--merge-alleles"], ["--split-alleles"])
SHOWS_BUG = {"raises": PromiseViolationError, "strict": True}


def get_cells(batches, allele, *options):
    """Returns the cells of the row "POS ALT", which no row form, region or block size changes."""
    scopes = ([], [f"-rchr1:{allele.split()[0]}"], ["--layout=sample", "--memory-limit=1"])
    (cells,) = {
        row.removeprefix(f"{allele} ")
        for form in FORMS
        for scope in scopes
        for row in batches.view_cells(*form, *scope, *options)
        if row.startswith(f"{allele} ")
    }
    return cells


def test_record_of_another_batch_does_not_change_a_cell(batches):
    """Regression test for W187."""
    batches.add_batch(["1000 ACGT A . . GT 1/1 0/0"], REFERENCE)
    batches.add_batch(["1002 G C . . GT 0/1"], REFERENCE)
    batches.add_batch(["1000 ACGT A,ACCT . . GT 1/2"], REFERENCE)
    assert batches.view_cells("--split-alleles")[-1] == "1002 C ./. 0/0 0/1 0/1"
    first, second, third = batches.names
    for batch in (second, third):
        selection = ["-s", f"{first}-0,{first}-1,{batch}-0"]
        for rows in ("-rchr1:1002", "--variants=chr1:1002:G:C", "--all-sites"):
            assert get_frequency(batches, "1002 C", *selection, rows) == "1 4 ."


def add_locus_batches(batches):
    """Returns the samples of a locus, of a deletion in it, and of that deletion as a locus."""
    keys = [*COMMON_KEYS, "INFO TRID 1 String"]
    batches.add_batch(["100 TCAGCAGCAG TCTGG . END=109 GT 1/1"], REFERENCE, keys=keys)
    batches.add_batch(["100 TCAG T . . GT 0/1"], REFERENCE)
    batches.add_batch(["100 TCAGCAGCAG TCAGCAG . END=109 GT 0/1"], REFERENCE, keys=keys)
    return [f"{name}-0" for name in batches.names]


def test_locus_of_an_unselected_batch_does_not_change_a_cell(batches):
    """Regression test for W187."""
    selection = ["-s", ",".join(add_locus_batches(batches)[:2])]
    for rows in ("-rchr1:100", "--variants=chr1:100:TCAG:T"):
        assert get_frequency(batches, "100 T", *selection, rows) == "1 2 ."


def test_locus_of_a_selected_batch_does_not_change_a_cell(batches):
    """Regression test for W187."""
    samples = add_locus_batches(batches)
    for selected in (samples, samples[:2], samples[::2], samples[:1]):
        (row,) = batches.view_cells("--variants=chr1:100:TCAG:T", "-s", ",".join(selected))
        assert row.split()[2] == "./."
    assert get_frequency(batches, "100 T") == "2 4 ."


@pytest.mark.xfail(reason="W187", **SHOWS_BUG)
def test_region_and_variant_list_give_one_cell_beside_loci(batches):
    selection = ["--split-alleles", "-s", ",".join(add_locus_batches(batches)[::2])]
    cells = {
        row.split()[2]
        for rows in ("-rchr1:100", "--variants=chr1:100:TCAG:T")
        for row in batches.view_cells(*selection, rows)
        if row.startswith("100 T ")
    }
    if len(cells) > 1:
        raise PromiseViolationError(f"{cells=}")


@pytest.mark.parametrize("position", [104, 141, 300, 301])
def test_carrier_of_a_complex_allele_is_not_reference_for_its_shifted_indel(batches, position):
    """Regression test for W152."""
    batches.add_batch([f"{position} C TG . . GT 1/1 0/0"], REFERENCE)
    batches.add_batch(["100 A AT . . GT 1/1", f"{position} C G . . GT 1/1"], REFERENCE)
    assert get_cells(batches, "100 AT") == "./. 0/0 1/1"
    assert f"{position} TG 1/1 0/0 ./." in batches.view_cells("--split-alleles")
    for options in ([], ["--variants=chr1:100:A:AT"], ["-rchr1:50-101"]):
        assert get_frequency(batches, "100 AT", *options) == "2 4 ."


@pytest.mark.parametrize(
    ("site", "other_sites", "expected"),
    [
        ("A AT", ["102 T G", "104 C TG"], "./."),
        ("A AT", ["102 G A", "104 C TG"], "0/0"),
        ("A AT", ["104 C AG"], "0/0"),
        ("A AT", ["100 ATTTC ATTTTG"], "./."),
        ("A AT", ["104 C CT"], "0/0"),
        ("A AT", ["104 C TC"], "./."),
        ("A AT", ["100 A G", "103 T TT"], "./."),
        ("A AT", ["103 T TTT"], "0/0"),
        ("AT A", ["104 TC G"], "./."),
        ("AT A", ["104 TT T"], "./."),
        ("A ACG", ["103 C CGC"], "./."),
        ("A ACG", ["104 C CGC"], "0/0"),
    ],
)
def test_only_an_allele_that_fits_the_repeat_may_be_shifted(batches, site, other_sites, expected):
    """Regression test for W152 and W155."""
    batches.add_batch([f"100 {site} . . GT 0/1"])
    cells = ["0/0"] * (len(other_sites) - 1) + ["1/1"]
    batches.add_batch([f"{o} . . GT {cell}" for o, cell in zip(other_sites, cells, strict=True)])
    for options in ([], ["-rchr1:100"]):
        rows = batches.view_cells("--split-alleles", REFERENCE, *options)
        assert rows[0] == f"100 {site.split()[1]} 0/1 {expected}"


@pytest.mark.parametrize("has_blocks", [False, True])
def test_indel_in_two_spellings_has_no_frequency(batches, has_blocks):
    """Regression test for W155."""
    for position, alleles, call in ((100, "A AT", "0/1"), (160, "T TT", "1/1")):
        records = [f"{position} {alleles} . . GT {call} 0/0"]
        if has_blocks:
            records.insert(0, f"90 G <*> . END={position - 1} GT 0/0 0/0")
            records.append(f"{position + 1} T <*> . END=200 GT 0/0 0/0")
        batches.add_batch(records)
    options = [] if has_blocks else [REFERENCE]
    assert get_cells(batches, "100 AT", *options) == "0/1 0/0 ./. 0/0"
    assert get_cells(batches, "160 TT", *options) == "./. 0/0 1/1 0/0"
    assert get_frequency(batches, "100 AT", *options) == "1 6 ."
    assert get_frequency(batches, "160 TT", *options) == "2 6 ."
    # The joint call has AC=3 and AN=8.
    for bound, verdict in (("--max-af=0.375", True), ("--max-ac=3", True), ("--min-ac=4", False)):
        assert judge_position(batches, 100, *options, bound) is verdict
    for bound in ("--max-af=0.2", "--max-ac=2", "--min-af=0.3:minor"):
        assert "not left-aligned" in judge_position(batches, 100, *options, bound)


def test_batch_that_lists_both_spellings_gives_no_frequency(batches):
    """Regression test for W155."""
    batches.add_batch(["100 A AT . . GT 1/1 0/0", "103 T TT LowQual . GT 0/0 1/1"])
    batches.add_batch(["100 A AT . . GT 0/0 0/0"])
    for options in ([], ["-rchr1:100"]):
        assert get_frequency(batches, "100 AT", REFERENCE, *options) == "2 8 ."
    assert get_frequency(batches, "103 TT", REFERENCE) == "2 8 ."
    assert get_frequency(batches, "100 AT", REFERENCE, "-f.") == "2 8 0.25"
    assert "not left-aligned" in judge_position(batches, 100, REFERENCE, "--max-af=0.3")
    assert judge_position(batches, 100, REFERENCE, "--max-af=0.75") is True


def test_merged_row_has_no_frequency_if_a_joined_batch_respells_its_indel(batches):
    """Regression test for W155."""
    batches.add_batch(["100 A AT . . GT 0/1 0/0"])
    batches.add_batch(["100 AT A . . GT 0/0 0/1", "103 T TT . . GT 1/1 0/0"])
    assert list_frequencies(batches, "100", "--merge-alleles", REFERENCE) == [None]


@pytest.mark.parametrize("position", [103, 301, 50_000])
def test_query_of_one_batch_with_both_spellings_has_no_frequency(batches, position):
    """Regression test for W155. The last sample has the later spelling."""
    batches.add_batch(
        ["100 A AT . . GT 0/1 0/0 0/0", f"{position} T TT LowQual . GT 0/0 0/0 1/1"],
    )
    for options in ([], ["-rchr1:100"], ["--variants=chr1:100:A:AT"]):
        assert get_frequency(batches, "100 AT", *options) == "1 6 ."
    assert get_frequency(batches, f"{position} TT", f"-rchr1:{position}") == "2 6 ."
    assert get_frequency(batches, "100 AT", "-f.") == "1 6 0.166667"
    name = batches.names[0]
    assert "not left-aligned" in judge_position(batches, 100, "--max-af=0.3")
    with pytest.raises(RuntimeError, match="not left-aligned"):
        batches.view_cells("-rchr1:100", "--max-af=0.3")
    batches.add_batch(["100 A AT . . GT 0/1"])
    for rows in ("-rchr1:100", "--variants=chr1:100:A:AT"):
        assert get_frequency(batches, "100 AT", f"-s{name}-0,{name}-1", rows) == "1 4 0.25"


def test_record_between_two_spellings_of_one_batch_keeps_their_frequencies(batches):
    batches.add_batch(["100 A AT . . GT 0/1", "102 TG AC . . GT 0/1", "900 T TT . . GT 0/1"])
    assert get_frequency(batches, "100 AT") == get_frequency(batches, "900 TT") == "1 2 0.5"


@pytest.mark.parametrize(
    ("site", "other_site"),
    [
        ("100 A AT", "301 C TG"),
        ("100 A AT", "301 T TT"),
        ("100 A ACG", "90001 C CGC"),
        ("100 ACG A", "90001 CGT A"),
        ("90001 C CGC", "100 A ACG"),
        (f"100 A{'CG' * 110} A", f"401 {'CG' * 110}C C"),
    ],
    ids=lambda site: site[:12],
)
def test_indel_may_shift_through_a_repeat_of_any_length(batches, site, other_site):
    """Regression test for W152 and W155. In the last batch, a record ends the repeat."""
    position, reference, alternate = site.split()
    allele = f"{position} {alternate}"
    other_record = f"{other_site} . . GT 1/1 0/0"
    batches.add_batch([f"{site} . . GT 0/1"])
    batches.add_batch([other_record])
    batches.add_batch(sort_records([other_record, "295 NA N . . GT 0/0 0/0"]))
    assert get_cells(batches, allele, REFERENCE) == "0/1 ./. 0/0 0/0 0/0"
    for options in ([], [f"--variants=chr1:{position}:{reference}:{alternate}"]):
        assert get_frequency(batches, allele, REFERENCE, *options) == "1 8 ."
    verdict = judge_position(batches, position, REFERENCE, "--max-ac=1")
    is_copy = not other_site.endswith(("TG", "CGT A"))
    assert "not left-aligned" in verdict if is_copy else verdict is True


def sort_records(records):
    return sorted(records, key=lambda record: int(record.split()[0]))


def test_distant_spelling_is_missing_beside_the_other_rules(batches):
    """Regression test for W155. The samples have that spelling, a no-call, and a deletion."""
    later_record = "900 T TT . . GT 0/1 0/0 0/0 0/0"
    batches.add_batch(["100 A AT . . GT 0/1"])
    batches.add_batch(["100 A G . . GT 0/0 ./. 0/0 0/1", later_record])
    batches.add_batch(["99 CA C . . GT 0/0 0/0 0/1 0/0", later_record])
    batches.add_batch(["90 G <*> . END=899 GT 0/0 ./. 0/0 0/0", later_record])
    expected = "100 AT 0/1 ./. ./. 0/0 0/0 ./. 0/0 ./. 0/0 ./. ./. 0/0 0/0"
    for options in ([], ["-rchr1:100"], ["--layout=sample", "--memory-limit=1"]):
        assert expected in batches.view_cells("--split-alleles", REFERENCE, *options)
    assert get_frequency(batches, "100 AT", REFERENCE) == "1 14 ."


@pytest.mark.parametrize(
    ("calls", "expected"), [("0/0 1/1 ./.", "0/0 ./. ./."), ("./. 0/0 0/0", "./. 0/0 0/0")]
)
def test_distant_spelling_keeps_each_call_of_a_long_row(batches, calls, expected):
    """Regression test for W223."""
    repeat = "CG" * 110
    batches.add_batch([f"100 A{repeat} A . . GT 0/1"])
    batches.add_batch([f"151 CGC C . . GT {calls}", f"401 {repeat}C C . . GT 0/0 0/0 0/0"])
    assert get_cells(batches, "100 A", REFERENCE) == f"0/1 {expected}"


def test_search_of_distant_sites_adds_no_audit_line(batches):
    """Regression test for D115. The other batch's earlier sites decide the row."""
    batches.add_batch(["8000 T TT . . GT 0/1"])
    batches.add_batch(["100 G C . . GT 0/1"])
    assert get_frequency(batches, "8000 TT", REFERENCE) == "1 4 0.25"
    paths = batches.cluster.directory.glob("machines/*/audit/*.jsonl")
    entries = [json.loads(line) for path in paths for line in path.read_text().split("\n")[:-1]]
    plans = [entry["request"] for entry in entries if entry["method"] == "PlanScanRequest"]
    selections = [plan.get("batch_names") for plan in plans]
    assert batches.names in selections
    assert batches.names[1:] not in selections


def test_complex_allele_may_have_a_distant_indel_as_its_part(batches):
    """Regression test for W152."""
    batches.add_batch(["5000 C TG . . GT 1/1"], REFERENCE)
    batches.add_batch(["100 A AT . . GT 1/1 1/1", "5000 C G . . GT 1/1 0/0"], REFERENCE)
    for options in ([], ["-rchr1:5000"]):
        assert "5000 TG 1/1 ./. 0/0" in batches.view_cells("--split-alleles", *options)
        assert get_frequency(batches, "5000 TG", *options) == "2 4 ."


@pytest.mark.parametrize(
    ("site", "first_part", "second_part"),
    [
        ("104 GATA G", "100 AGAT A", "107 A G"),
        ("100 AGAT A", "104 GATA G", "104 G A"),
        ("250 TC T", "100 AT A", "251 C T"),
        ("100 AT A", "250 T C", "250 TC T"),
        ("250 T TC", "100 A AT", "250 T C"),
        ("5000 TC T", "100 AT A", "5001 C T"),
        ("100 AT A", "5000 T C", "5000 TC T"),
        ("5000 T TC", "100 A AT", "5000 T C"),
    ],
)
def test_indel_and_snp_are_not_reference_for_an_equal_indel(batches, site, first_part, second_part):
    """Regression test for W152. The last sample has only the part that does not overlap the row."""
    batches.add_batch([f"{site} . . GT 1/1"], REFERENCE)
    batches.add_batch([f"{first_part} . . GT 1/1 1/1", f"{second_part} . . GT 1/1 0/0"], REFERENCE)
    position, _, alternate = site.split()
    allele = f"{position} {alternate}"
    for scope in (
        [],
        [f"-rchr1:{position}"],
        [f"-rchr1:{position}-9999"],
        ["--layout=sample", "--memory-limit=1"],
    ):
        assert f"{allele} 1/1 ./. 0/0" in batches.view_cells("--split-alleles", *scope)
    for options in ([], [f"--variants=chr1:{site.replace(' ', ':')}"]):
        assert get_frequency(batches, allele, *options) == "2 4 ."


def test_stored_rows_of_undeclared_batches_with_both_spellings_have_no_frequency(batches):
    """Regression test for W155."""
    for _ in range(2):
        batches.add_batch(
            ["100 A AT . . GT 1/1 0/0", "103 T TT . . GT 0/0 1/1"], keys=COMMON_KEYS[2:]
        )
    for position in ("100", "103"):
        for options in ([], [f"-rchr1:{position}"]):
            assert list_frequencies(batches, position, *options) == [None]


def list_frequencies(batches, position, *options):
    rows = batches.run_query("view", *options)[0]
    pairs = (dict(pair.split("=") for pair in row[7].split(";")) for row in rows)
    return [info.get("AF") for row, info in zip(rows, pairs, strict=True) if row[1] == position]


@pytest.mark.parametrize("declaration", [[], [REFERENCE]], ids=str)
@pytest.mark.parametrize("second_site", ["100 A G", "100 A G,T", "100 AC GC", "98 TCA TCG"])
def test_stored_row_of_an_allele_that_a_batch_lists_twice_has_no_partial_frequency(
    batches, second_site, declaration
):
    """Regression test for W146."""
    records = sort_records(["100 A G . . GT 0/1 0/0", f"{second_site} . . GT 0/0 1/1"])
    for _ in range(2):
        batches.add_batch(records, *declaration)
    position = second_site.split()[0]
    for form in FORMS[:2]:
        assert set(list_frequencies(batches, "100", *form)) == {None}
        assert set(list_frequencies(batches, position, f"-rchr1:{position}", *form)) == {None}
        assert batches.view_cells("--max-af=0.4", *form) == []
        assert len(batches.view_cells("--min-ac=4", *form)) == 2
        with pytest.raises(RuntimeError, match="lists the allele twice"):
            batches.view_cells("--max-af=0.6", *form)


def test_bound_judges_the_stored_rows_of_one_batch_by_both_records(batches):
    """Regression test for W146."""
    batches.add_batch(["98 TCA TCG . . GT 0/1 0/0", "100 A G LowQual . GT 0/0 1/1"])
    for options in ([], ["-rchr1:98"]):
        assert batches.view_cells("--max-af=0.25", *options) == []
    assert batches.view_cells("--max-af=0.25", "-f.") == ["98 TCG 0/1 0/0"]


@pytest.mark.parametrize(
    ("first_calls", "second_calls", "frequency"),
    [("0/1 0/0", "0/0 0/0", "0.166667"), ("0/1 ./.", "./. 0/0", None)],
)
def test_second_record_without_carriers_matters_only_for_its_further_calls(
    batches, first_calls, second_calls, frequency
):
    """Regression test for W146."""
    records = [f"100 A G . . GT {calls}" for calls in (first_calls, second_calls)]
    batches.add_batch(records, REFERENCE)
    batches.add_batch(["100 A G . . GT 0/0"], REFERENCE)
    for form in FORMS:
        assert list_frequencies(batches, "100", *form) == [frequency, None]
    assert batches.count_alleles()[0].split()[4] == (frequency or ".")
    if frequency is None:
        assert "between 0.166667 and 0.25" in judge_position(batches, 100, "--min-af=0.2")


@pytest.mark.xfail(reason="W146", **SHOWS_BUG)
def test_records_with_disjoint_calls_form_one_row(batches):
    batches.add_batch(["100 A G . . GT 0/1 ./.", "100 A G . . GT ./. 1/1"], REFERENCE)
    if (rows := batches.view_cells("--split-alleles")) != ["100 G 0/1 1/1"]:
        raise PromiseViolationError(f"{rows=}")
