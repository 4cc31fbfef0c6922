"""AF is undefined where AN or AC lacks calls selectively, and a bound decides only if it can."""

import re

import pytest

from harness.frequency_queries import COMMANDS, REFERENCE, get_frequency, judge_position
from harness.literal_batches import COMMON_KEYS


def write_callable_option(directory, text):
    (directory / "callable.bed").write_text(text)
    return f"--callable={directory / 'callable.bed'}"


def test_allele_outside_callable_regions_has_no_frequency(batches, tmp_path):
    """Regression test for W109."""
    options = [REFERENCE, write_callable_option(tmp_path, "chr1\t0\t1000\n")]
    batches.add_batch(["100 A G . . GT 0/1 0/0", "1020 A G . . GT 0/1 0/0"], *options)
    batches.add_batch(["200 A G . . GT 0/1 0/0 0/0"], *options)
    assert get_frequency(batches, "100 G") == "1 10 0.1"
    assert get_frequency(batches, "1020 G") == "1 4 ."
    for bound in ("--max-af=0.25", "--min-af=0.1", "--max-ac=1", "--max-af=0.25:minor"):
        assert judge_position(batches, 1020, bound) is True
    for bound in ("--max-af=0.09", "--min-af=0.26", "--min-ac=2"):
        assert judge_position(batches, 1020, bound) is False
    for bound in ("--max-af=0.2", "--min-af=0.2:minor"):
        error = judge_position(batches, 1020, bound)
        assert re.search(r"chr1:1020, .* between 0\.1 and 0\.25, .* callable .* --max-ac", error)
    assert judge_position(batches, 1020, "--max-af=0.2", "--min-ac=2") is False
    assert get_frequency(batches, "1020 G", "--unlisted=missing") == "1 4 0.25"
    export = ["view", "--batch", ",".join(batches.names), "-o", tmp_path / "x.pgen"]
    assert "biased frequency" in batches.cluster.run_command(*export).stderr
    assert batches.cluster.run_command(*export, "-rchr1:1-1000").stderr == ""


def test_only_the_groups_with_omitted_samples_lack_a_frequency(batches, tmp_path):
    """Regression test for W109."""
    batches.add_batch(["101 A G . . GT 0/1 0/1"], REFERENCE)
    batches.add_batch(["100 CAG C . . GT 0/1 0/0"], REFERENCE)
    lines = [f"{name}-{index}\tg{index}\n" for name in batches.names for index in range(2)]
    (tmp_path / "groups.tsv").write_text("".join(lines))
    output = batches.cluster.run_command(
        "count", "--batch", ",".join(batches.names), "--groups", tmp_path / "groups.tsv"
    ).stdout
    header, *rows = (line.split("\t") for line in output.splitlines())
    assert [row[header.index("AF")] for row in rows if row[1] == "101"] == [".", "0.25"]


def test_callable_contig_without_records_is_reference(batches, tmp_path):
    """Regression test for W110."""
    options = [REFERENCE, write_callable_option(tmp_path, "chr1\t0\t1000\nchr2\t0\t1000\n")]
    batches.add_batch(["chr2:100 A G . . GT 0/1", "chr2:2000 A G . . GT 0/1"], *options)
    batches.add_batch(["50 A G . . GT 0/1"], *options)
    assert get_frequency(batches, "100 G") == "1 4 0.25"
    assert get_frequency(batches, "2000 G") == "1 2 ."
    # Without callable regions, nothing shows that the contig was called.
    batches.add_batch(["50 A G . . GT 0/1"], REFERENCE)
    assert get_frequency(batches, "100 G") == "1 4 ."


@pytest.mark.parametrize("has_blocks", [False, True])
def test_carrier_of_a_snp_is_reference_for_a_deletion_around_it(batches, has_blocks):
    """Regression test for W111."""
    records = ["100 CAG C . . GT 0/1", "200 AC GT . . GT 0/1", "301 A G . . GT 0/1"]
    batches.add_batch(records, REFERENCE)
    records = ["101 A G . . GT 1/1 0/1", "201 C T . . GT 1/1 0/1", "300 CAG C . . GT 0/1 0/0"]
    if has_blocks:
        spans = ["90 T <*> . END=100", "102 G <*> . END=200", "202 G <*> . END=299"]
        pairs = zip(spans, records, strict=True)
        batches.add_batch([r for span, record in pairs for r in (f"{span} GT 0/0 0/0", record)])
    else:
        batches.add_batch(records, REFERENCE)
    assert get_frequency(batches, "100 C") == "1 6 0.166667"
    # Without its other part, the SNP is not the MNP either.
    assert get_frequency(batches, "200 GT") == "1 6 0.166667"
    # A carrier of the deletion lacks the base of the SNP, and stays missing.
    assert get_frequency(batches, "301 G") == "1 4 ."
    assert judge_position(batches, 301, "--max-af=0.25") is True
    assert "overlapping allele" in judge_position(batches, 301, "--max-af=0.2")


def test_filtered_overlapping_record_leaves_no_frequency(batches):
    """Regression test for W111."""
    batches.add_batch(["100 CAG C PASS . GT 0/1"], REFERENCE)
    batches.add_batch(["101 A G LowQual . GT 0/1 0/0"], REFERENCE)
    assert get_frequency(batches, "100 C", "-fPASS") == "1 2 ."
    assert "between 0.166667 and 0.5" in judge_position(batches, 100, "-fPASS", "--max-af=0.2")


def test_filtered_record_of_another_allele_leaves_no_frequency(batches):
    """Regression test for W111."""
    batches.add_batch(["100 A G PASS . GT 0/1"], REFERENCE)
    batches.add_batch(["100 A T LowQual . GT 0/1 0/0"], REFERENCE)
    assert get_frequency(batches, "100 G", "-fPASS") == "1 2 ."


def test_batch_without_chromosome_y_omits_no_allele_there(batches):
    """Regression test for D96."""
    batches.add_batch(["chrY:100 A G . . GT 1 0"], REFERENCE)
    batches.add_batch(["chrX:5000000 A G . . GT 0/1 0/0"], REFERENCE)
    assert get_frequency(batches, "100 G") == "1 2 0.5"
    batches.add_batch(["chrX:5000000 A G . . GT 1 0/0"], REFERENCE)
    assert get_frequency(batches, "100 G") == "1 2 ."


def test_two_estimates_of_a_duplication_have_no_frequency(batches):
    """Regression test for W154."""
    for end in (2000, 2500):
        batches.add_batch([f"1000 A <DUP> . END={end} GT 0/1"], REFERENCE)
    assert get_frequency(batches, "1000 <DUP>") == "1 2 ."


def test_allele_that_a_batch_lists_twice_is_judged_by_both_rows(batches, tmp_path):
    """Regression test for W146."""
    records = ["100 A G . . GT 0/1 0/0 0/0 0/0", "100 A G . . GT 0/0 1/1 1/1 0/1"]
    batches.add_batch(records, REFERENCE)
    assert batches.count_alleles() == ["100 G 1 8 . 0 0 0 0", "100 G 5 8 . 0 0 0 0"]
    assert "AF=" not in "".join(batches.view_info("--split-alleles"))
    batches.add_batch(["100 A G . . GT 0/1"], REFERENCE)
    assert [row.split()[4] for row in batches.count_alleles()] == [".", "."]
    for bound, verdict in (("--max-af=0.25", False), ("--max-ac=5", False), ("--min-ac=6", True)):
        assert judge_position(batches, 100, bound) is verdict
    assert "lists the allele twice" in judge_position(batches, 100, "--max-ac=6")
    export = ["view", "--split-alleles", "--batch", batches.names[0], "-o", tmp_path / "x.pgen"]
    assert "lists their allele twice" in batches.cluster.run_command(*export).stderr


def test_default_rows_use_no_part_of_the_calls_of_an_allele(batches, tmp_path):
    """Regression test for W147."""
    batches.add_batch(["100 A G,T . . GT 1/1 1/2", "200 A G . . GT 0/1 0/0"], REFERENCE)
    batches.add_batch(["100 A G . . GT 0/1 0/0", "200 A T . . GT 0/1 0/0"], REFERENCE)
    for bound in ("--max-ac=1", "--min-ac=2", "--max-missing-fraction=0.1"):
        with pytest.raises(RuntimeError, match=r"chr1:100, .* give --split-alleles"):
            batches.run_query("view", bound)
    assert len(batches.view_cells("--min-ac=1", "--max-missing-fraction=0.5")) == 4
    assert len(batches.view_cells("--max-ac=1", "-rchr1:200")) == 2
    export = ["view", "--batch", ",".join(batches.names), "-o", tmp_path / "x.pgen"]
    for position in (100, 200):
        with pytest.raises(RuntimeError, match=rf"chr1:{position}, .* give --split-alleles"):
            batches.cluster.run_command(*export, f"-rchr1:{position}")
    for form in ("--split-alleles", "--merge-alleles"):
        batches.cluster.run_command(*export, form)


def test_record_without_genotypes_shows_no_reference_call(batches):
    """Regression test for W148."""
    keys = ["INFO END 1 Integer", "FORMAT DS A Float", "FORMAT DP 1 Integer"]
    batches.add_batch(["1000 A <DEL> . END=1100 DS:DP 2:20"], REFERENCE, keys=keys)
    assert batches.run_query("count", "--per-sample")[0][0][-1] == "20.00"
    batches.add_batch(["1000 A <DEL> . END=1100 DS 2"], REFERENCE, keys=[*keys, COMMON_KEYS[2]])
    batches.add_batch(["1050 A G . . GT 0/1"], REFERENCE)
    assert get_frequency(batches, "1050 G") == "1 2 ."


def test_call_of_an_unspecified_allele_is_not_reference(batches):
    """Regression test for W153."""
    batches.add_batch(["100 A T,<NON_REF> . . GT 2/2 0/2 0/1", "200 A <*> . . GT 1/1 0/0 0/0"])
    batches.add_batch(["100 A G . . GT 0/1", "200 A G . . GT 0/1"])
    rows = batches.view_cells("--split-alleles")
    assert rows[1:] == ["100 G ./. ./. 0/0 0/1", "200 G ./. 0/0 0/0 0/1"]
    assert get_frequency(batches, "100 G") == "1 4 ."


def test_overlap_of_a_high_allele_index_is_exact(batches):
    """Regression test for W156."""
    alternates = [*(f"GCACACA{'CA' * count}" for count in range(1, 80)), "G"]
    batches.add_batch([f"100 GCACACA {','.join(alternates)} . . GT 0/62 0/63 0/79 0/80"], REFERENCE)
    batches.add_batch(["104 A G . . GT 0/1"], REFERENCE)
    assert batches.view_cells("--split-alleles")[-1] == "104 G 0/0 0/0 0/0 ./. 0/1"
    assert get_frequency(batches, "104 G") == "1 8 ."


@pytest.mark.parametrize(("ploidy", "expected"), [(255, "1 257 0.00389105"), (300, "1 2 .")])
def test_high_ploidy_is_exact_or_unknown(batches, ploidy, expected):
    """Regression test for W157."""
    batches.add_batch([f"100 A T . . GT {'0/' * (ploidy - 1)}1"], REFERENCE)
    batches.add_batch(["100 A G . . GT 0/1", "200 A G . . GT 0/1"], REFERENCE)
    assert get_frequency(batches, "100 G") == get_frequency(batches, "200 G") == expected


def test_block_has_the_ploidy_and_the_no_call_of_its_local_genotype(batches):
    """Regression test for W151."""
    keys = [*COMMON_KEYS, "FORMAT LGT 1 String", "FORMAT LA . Integer", "FORMAT LEN 1 Integer"]
    blocks = "0/0:0:0:500 0/0:./.:0:500 0/0:0/0:0:500"
    records = [f"100 A G . . GT:LGT:LA:LEN {blocks} 1:1:0,1", "200 C T . . GT:LGT:LA . . . 1:1:0,1"]
    batches.add_batch(records, keys=keys)
    batches.cluster.wait_for_chunks()
    assert get_frequency(batches, "100 G") == get_frequency(batches, "200 T") == "1 4 0.25"
    assert batches.view_cells("--fields=GT", "--split-alleles")[0] == "100 G 0 ./. 0/0 1"
    assert batches.view_cells()[0] == f"100 G {blocks} 1:1:0,1:."


def test_ambiguous_block_contradicts_the_declaration(batches):
    """Regression test for W149."""
    records = ["5000 C . . END=5005;UNIT=CAG GT 0/0", "9000 A G . . GT 0/1"]
    keys = [*COMMON_KEYS, "INFO UNIT 1 String"]
    with pytest.raises(RuntimeError, match=r"chr1:5000: .* contradicts --unlisted reference"):
        batches.add_batch(records, REFERENCE, keys=keys)
    batches.add_batch(records, keys=keys)
    batches.add_batch(["5001 A T . . GT 0/1", "5004 AGT A . . GT 0/1", "20000 A T . . GT 0/1"])
    frequencies = [get_frequency(batches, a, REFERENCE) for a in ("5001 T", "5004 A", "20000 T")]
    assert frequencies == ["1 4 0.25", "1 2 .", "1 2 ."]


def test_long_symbolic_allele_is_examined(batches):
    """Regression test for D74."""
    records = ["1000 A <DEL> . END=21000 GT 0/1", "50000 A <DEL> . END=90000 GT 0/1"]
    batches.add_batch(records, REFERENCE)
    # A manifest keeps the starts of only 4,096 structural records of a contig.
    starts = range(10**7, 10**7 + 4097_000, 1000)
    records = ["9000 A G . . GT 1/1 ./.", "60000 C <DEL> . END=90000 GT 0/1 0/0"]
    records += [f"{start} A <DEL> . END={start + 100} GT 0/1 0/0" for start in starts]
    batches.add_batch(records, REFERENCE)
    assert get_frequency(batches, "1000 <DEL>", "-rchr1:1000") == "1 6 0.166667"
    assert get_frequency(batches, "50000 <DEL>", "-rchr1:50000") == "1 4 ."
    assert judge_position(batches, 50000, "--max-af=0.25") is True
    batches.add_batch(["1 A <*> . END=9999 GT 0/0", "10000 A <*> . END=30000 GT 0/0"])
    assert get_frequency(batches, "1000 <DEL>", "-rchr1:1000") == "1 8 0.125"


def test_missing_fraction_counts_incomplete_calls(batches):
    """Regression test for W158."""
    records = ["100 A G . . GT 0/0 0/1 ./0 1/.", "200 A G . . GT 0 0/1/1 0/0 1/1"]
    batches.add_batch(records, REFERENCE)
    batches.add_batch(["100 A T . . GT 0/1", "200 A T . . GT ./1"], REFERENCE)
    for waits in (False, True):
        if waits:
            batches.cluster.wait_for_chunks()
        for position, fraction in ((100, 0.4), (200, 0.2)):
            assert judge_position(batches, position, f"--max-missing-fraction={fraction}") is True
            bound = f"--max-missing-fraction={fraction - 0.01}"
            assert judge_position(batches, position, bound) is False


def test_missing_fraction_counts_filtered_carriers(batches):
    """Regression test for W158."""
    batches.add_batch(["100 A G PASS . GT 0/1 0/0 0/0", "100 A T LowQual . GT 0/0 1/1 0/1"])
    batches.add_batch(["100 A G,T PASS . GT 1/2"])
    options = ["-fPASS", "--merge-alleles"]
    assert batches.view_cells(*options, "--max-missing-fraction=0.5") == ["100 G,T 0/1 ./. ./. 1/2"]
    assert batches.view_cells(*options, "--max-missing-fraction=0.49") == []


def test_missing_fraction_of_chromosome_y_is_that_of_its_samples(batches):
    """Regression test for W159."""
    records = [f"chrY:{position} A G . . GT 1 0 . ." for position in (100, 200)]
    batches.add_batch([*records, "chrY:300 A G . . GT 1 . . ."], REFERENCE)
    batches.add_batch(["100 A G . . GT 0/1 0/0"], REFERENCE)
    for command in COMMANDS:
        for fraction, expected in ((0, {"100", "200"}), (0.5, {"100", "200", "300"})):
            rows = batches.run_query(*command, "-rchrY", f"--max-missing-fraction={fraction}")[0]
            assert {row[1] for row in rows} == expected
