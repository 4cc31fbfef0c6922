"""A sample is reference in another batch's row exactly where its own batch shows that."""

import json

import pytest

from harness import REPOSITORY_DIRECTORY, Cluster
from harness.literal_batches import COMMON_KEYS
from harness.scan_stats import disable_failover
from harness.stored_deployment import lock_fixed_ports, restore_deployment

DEPTH_KEYS = [*COMMON_KEYS, "FORMAT DP 1 Integer", "FORMAT MIN_DP 1 Integer"]
LENGTH_KEYS = [*DEPTH_KEYS, "FORMAT LEN 1 Integer"]
REPEAT_KEYS = [*COMMON_KEYS, "INFO RU 1 String", "INFO RUS . String", "INFO RUC . Float"]
REFERENCE = "--unlisted=reference"
MISSING = "--unlisted=missing"


def get_calls(batches, allele, *options):
    """Returns the GT cells of the split row "POS ALT", on which both layouts and `count` agree."""
    results = set()
    for layout in ("--layout=auto", "--layout=sample"):
        for regions in ([], [f"-rchr1:{allele.split()[0]}"]):
            arguments = [layout, *regions, *options]
            row, counts = (
                next(row for row in rows if row.startswith(f"{allele} ")).split()[2:]
                for rows in (
                    batches.view_cells("--split-alleles", "--fields=GT", *arguments),
                    batches.count_alleles(*arguments),
                )
            )
            calls = " ".join(row)
            assert counts[:2] == [str(calls.count("1")), str(sum(map(str.isdigit, calls)))]
            results.add(calls)
    (calls,) = results
    return calls


@pytest.mark.parametrize(
    ("value_type", "options"),
    [("Integer", [REFERENCE]), ("Float", ["--position-fields=GT"]), ("String", [MISSING])],
)
def test_block_without_reads_gives_missing_cells(batches, value_type, options):
    batches.add_batch(["15 A G . . GT 0/1", "19 AC A . . GT 0/1", "30 A G . . GT 0/1"])
    records = [
        "10 C <NON_REF> . END=19 GT:DP:MIN_DP 0/0:0:0 0/0:9:0 0/0:0:. 0/0:.:. 0/0:1:1",
        "20 C <*> . END=29 GT:DP 0/0:5 0/0:5 0/0:5 0/0:5 0/0:0",
        "30 A . . . GT:DP 0/0:0 0/0:5 0/0:5 0/0:5 0/0:5",
    ]
    keys = [*COMMON_KEYS, f"FORMAT DP 1 {value_type}", f"FORMAT MIN_DP 1 {value_type}"]
    batches.add_batch(records, "--samples-per-tile=2", *options, keys=keys)
    batches.cluster.wait_for_chunks()
    assert get_calls(batches, "15 G") == "0/1 ./. ./. ./. 0/0 0/0"
    assert get_calls(batches, "19 A") == "0/1 ./. ./. ./. 0/0 ./."
    assert get_calls(batches, "30 G") == "0/1 ./. 0/0 0/0 0/0 0/0"
    assert batches.view_cells("--fields=GT")[:2] == [
        "10 <NON_REF> ./. 0/0 0/0 0/0 0/0 0/0",
        "15 G 0/1 ./. ./. ./. 0/0 0/0",
    ]
    carrier, name = batches.names
    assert get_calls(batches, "15 G", f"-s{carrier}-0,{name}-1,{name}-4") == "0/1 ./. 0/0"
    batches.cluster.run_command("withdraw", "--yes", f"{name}-0")
    assert get_calls(batches, "15 G") == "0/1 ./. ./. 0/0 0/0"


@pytest.mark.parametrize("sample_count", [1, 2])
def test_gvcf_with_a_record_per_base_is_missing_without_reads(batches, tmp_path, sample_count):
    path = batches.add_batch(["10 A G . . GT 0/1", "11 A G . . GT 0/1"], keys=DEPTH_KEYS)
    header = path.read_text().split("#CHROM")[0] + '##ALT=<ID=NON_REF,Description="">\n'
    samples = [f"per-base-{sample_count}-{index}" for index in range(sample_count)]
    lines = [
        "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT " + " ".join(samples),
        "chr1 10 . A <NON_REF> . . . GT:DP" + " 0/0:0" * sample_count,
        "chr1 11 . A <NON_REF> . . . GT:DP" + " 0/0:1" * sample_count + "\n",
    ]
    (tmp_path / "per-base.vcf").write_text(header + "\n".join(lines).replace(" ", "\t"))
    batches.cluster.ingest_batch(samples[0], tmp_path / "per-base.vcf")
    batches.names.append(samples[0])
    assert get_calls(batches, "10 G") == "0/1" + " ./." * sample_count
    assert get_calls(batches, "11 G") == "0/1" + " 0/0" * sample_count


@pytest.mark.parametrize("sample_count", [3, 300])
@pytest.mark.parametrize("alternate", [".", "<NON_REF>"])
def test_all_sites_record_without_reads_gives_missing_cells(batches, alternate, sample_count):
    """Regression test for W150. The larger batch has counts chunks."""
    batches.add_batch([f"{position} A G . . GT 0/1" for position in (10, 11)])
    calls = "0/0:0 0/0:." + " 0/0:7" * (sample_count - 2)
    records = [f"10 A {alternate} . . GT:DP {calls}", f"11 A T . . GT:DP {calls}"]
    # A header with END alone would make a query read the depths.
    keys = [key for key in DEPTH_KEYS if not key.startswith("INFO")] + ["FORMAT RGQ 1 Integer"]
    batches.add_batch(records, REFERENCE, keys=keys)
    batches.cluster.wait_for_chunks()
    assert get_calls(batches, "10 G") == "0/1 ./." + " 0/0" * (sample_count - 1)
    # A variant record counts as in its joint call.
    assert get_calls(batches, "11 G") == "0/1" + " 0/0" * sample_count


@pytest.mark.parametrize("alternate", [".", "<*>"])
def test_merged_row_counts_no_base_without_reads(batches, alternate):
    """Regression test for W150."""
    batches.add_batch(["10 A G . . GT:DP 0/1:9 0/0:9"], keys=DEPTH_KEYS)
    batches.add_batch([f"10 A {alternate} . . GT:DP 0/0:0 0/0:9"], keys=DEPTH_KEYS)
    for layout in ("--layout=auto", "--layout=sample"):
        (row,) = batches.run_query("view", "--merge-alleles", "--fields=GT", layout)[0]
        assert row[9:] == ["0/1", "0/0", "./.", "0/0"]
        assert "AN=6" in row[7] and "AF=0.166667" in row[7]
    assert len(batches.view_cells("--merge-alleles", "--min-af=0.15")) == 1
    assert batches.view_cells("--merge-alleles", "--max-missing-fraction=0.2") == []


def test_length_block_without_reads_is_missing_in_its_own_batch(batches):
    records = [
        "10 A G,<*> . . GT:DP:LEN 0/1:0 0/0:0:50 0/0:3:50 0/0:0",
        "20 A G . . GT:DP 0/1:9 . . 0/0:0",
    ]
    batches.add_batch(records, keys=LENGTH_KEYS)
    assert get_calls(batches, "10 G") == "0/1 ./. 0/0 0/0"
    assert get_calls(batches, "20 G") == "0/1 . 0/0 0/0"
    assert batches.view_cells("--fields=GT")[0] == "10 G,<*> 0/1 0/0 0/0 0/0"


def test_fixed_site_list_excludes_only_its_own_alleles(batches):
    sites = ["10 G GTT", "20 G T", "30 G T"]
    batches.add_batch([f"{site} . . GT 0/1" for site in sites], REFERENCE)
    records = ["10 G C . . GT 0/1 0/0", "20 G C . . GT 0/1 0/0", "30 G . . . GT 0/0 ./."]
    batches.add_batch(records, MISSING)
    assert get_calls(batches, "10 GTT") == get_calls(batches, "20 T") == "0/1 ./. ./."
    assert "10 GTT 1 2 0.5 0 2 0 0" in batches.count_alleles()
    assert get_calls(batches, "30 T") == "0/1 0/0 ./."
    assert get_calls(batches, "10 GTT", REFERENCE) == "0/1 0/0 0/0"
    assert get_calls(batches, "20 T", REFERENCE) == "0/1 ./. 0/0"
    assert get_calls(batches, "10 C", MISSING) == "0/0 0/1 0/0"


@pytest.mark.parametrize(
    ("alternate", "keys", "expected"),
    [
        ("<DEL>", COMMON_KEYS, "./."),
        ("<DEL>", [*COMMON_KEYS, "INFO REFLEN 1 Integer"], "0/0"),
        ("<CN0>", COMMON_KEYS, "0/0"),
    ],
)
def test_fixed_site_list_excludes_a_gain_only_by_a_copy_number(batches, alternate, keys, expected):
    batches.add_batch(["100 A <DUP> . END=900 GT 0/1"], REFERENCE)
    batches.add_batch([f"100 A {alternate} . END=900 GT 0/0"], MISSING, keys=keys)
    assert get_calls(batches, "100 <DUP>") == f"0/1 {expected}"


def test_merged_row_has_no_frequency_if_a_fixed_site_list_lacks_an_allele(batches):
    sites = [("G T", "G C"), ("G T", "G C,T"), ("G T", "G ."), ("GA TA", "G T"), ("G C,T", "G C")]
    for column, declaration in enumerate([REFERENCE, MISSING]):
        records = [f"{index}0 {pair[column]} . . GT 0/0" for index, pair in enumerate(sites, 1)]
        batches.add_batch(records, declaration)
    has_frequencies = ["AF=" in info for info in batches.view_info("--merge-alleles")]
    assert has_frequencies == [False, True, True, True, False]
    with pytest.raises(RuntimeError, match=r"chr1:10, .* did not test .* --split-alleles"):
        batches.view_cells("--merge-alleles", "--max-af=0.3")


@pytest.mark.parametrize(
    ("site", "other_sites", "expected"),
    [
        ("100 A G", ["100 AC GT"], "./."),
        ("100 A T", ["100 AC GT"], "0/0"),
        ("100 A G", ["100 ACG GT"], "./."),
        ("100 AC A", ["100 ACG GT"], "./."),
        ("100 AC GT", ["100 ACG GTA"], "./."),
        ("100 AC GT", ["100 A G", "101 C T"], "./."),
        ("100 AC GT", ["100 A G", "101 C A"], "0/0"),
        ("100 A AT", ["100 A ATT"], "0/0"),
        ("100 A AT", ["100 AC ATG"], "./."),
        ("100 A AT", ["99 GAC GATG"], "./."),
        ("100 A AT", ["100 AC AGG"], "0/0"),
        ("100 A G", ["100 ACG A"], "0/0"),
    ],
)
def test_carrier_of_a_containing_allele_is_not_reference(batches, site, other_sites, expected):
    batches.add_batch([f"{site} . . GT 0/1"], REFERENCE)
    batches.add_batch([f"{other} . . GT 1/1 0/0" for other in other_sites], REFERENCE)
    assert get_calls(batches, f"100 {site.split()[2]}") == f"0/1 {expected} 0/0"


@pytest.mark.parametrize(
    "earlier_records",
    [[], ["100 A C . . GT 0/0 0/0 0/0"], ["90 C <*> . END=100 GT 0/0 0/0 0/0"]],
    ids=["assumed", "other_record", "block"],
)
def test_containing_allele_may_start_after_the_padding_base(batches, earlier_records):
    batches.add_batch(["100 A AT,AG . . GT 1/2"], REFERENCE)
    batches.add_batch([*earlier_records, "101 C TG,T . . GT 0/1 0/2 ./."], REFERENCE)
    assert get_calls(batches, "100 AT") == "1/0 ./. 0/0 0/0"
    assert get_calls(batches, "100 AG") == "0/1 0/0 0/0 0/0"
    for options in ([], ["--merge-alleles"]):
        rows = [row.split() for row in batches.view_cells("-rchr1:100", *options)]
        assert [row[3] for row in rows if "AT" in row[1]] == ["./."]
        assert rows[-1][0] == "100"


def test_carrier_of_an_insertion_and_a_snp_is_not_reference_for_their_complex_allele(batches):
    batches.add_batch(["101 C TG . . GT 0/1", "101 CAAA C . . GT 0/1"], REFERENCE)
    batches.add_batch(["100 A AT . . GT 1/1 0/0 0/1", "101 C G . . GT 1/1 0/0 0/0"], REFERENCE)
    assert get_calls(batches, "101 TG") == "0/1 ./. 0/0 0/0"
    for max_frequency, row_count in (("0.12", 0), ("0.17", 1)):
        rows = batches.run_query("calls", f"--max-af={max_frequency}", "-rchr1:101")[0]
        assert sum("TG" in row for row in rows) == row_count
    with pytest.raises(RuntimeError, match=r"chr1:101, .* between 0\.125 and 0\.166667"):
        batches.run_query("calls", "--max-af=0.15", "-rchr1:101")
    merged_rows = batches.view_cells("--merge-alleles")
    assert set(batches.view_cells("--merge-alleles", "-rchr1:103")) <= set(merged_rows)


@pytest.mark.parametrize(
    ("site", "other_sites", "expected"),
    [
        ("100 AC ATG", ["100 A AT", "101 C G"], "./."),
        ("101 C TG", ["99 GA G,GAT", "101 C G"], "./."),
        ("101 C TG", ["69 A AT", "101 C G"], "./."),
        ("101 C TG", ["8 A AT", "101 C G"], "./."),
        ("101 C TAG", ["97 C CAT", "101 C G"], "./."),
        ("101 C TAG", ["98 C CAT", "101 C G"], "0/0"),
        ("101 TCA GG", ["97 AT A", "101 TCA TGG"], "./."),
        ("101 C TG", ["100 A AC", "101 C G"], "0/0"),
        ("101 C TG", ["100 A AT", "101 C A"], "0/0"),
        ("101 C TG", ["101 C G"], "0/0"),
    ],
)
def test_part_of_a_complex_allele_may_be_left_aligned(batches, site, other_sites, expected):
    batches.add_batch([f"{site} . . GT 0/1"], REFERENCE)
    batches.add_batch([f"{other} . . GT 1/1 0/0" for other in other_sites], REFERENCE)
    allele = f"101 {site.split()[2].removeprefix('A')}"
    assert get_calls(batches, allele) == f"0/1 {expected} 0/0"
    assert f"{allele} 0/1 {expected} 0/0" in batches.view_cells("--split-alleles", "-rchr1:70-200")


@pytest.mark.parametrize(
    "records",
    [["100 AC GC,GT . . GT 0/1 2/2"], ["100 A G . . GT 0/1 0/0", "100 AC GT . . GT 0/0 1/1"]],
)
def test_stored_call_outranks_a_containing_allele_of_its_batch(batches, records):
    batches.add_batch(records, REFERENCE)
    batches.add_batch(["100 A G . . GT 0/1"], REFERENCE)
    assert get_calls(batches, "100 G") == "0/1 0/0 0/1"


def test_region_context_needs_no_search_of_its_own(batches, tmp_path):
    for site in ("100 A G", "100 A T", "150 AC A"):
        records = [f"{other} . . GT 0/1" for other in ("5 A G", site, "900 A G")]
        batches.add_batch(records, REFERENCE)
    for region in ("chr1:100", "chr1:90-400"):
        options = ["-G", "--split-alleles", "-r", region, "--stats", tmp_path / "stats.json"]
        with disable_failover(batches.cluster):
            assert batches.view_cells(*options)[:2] == ["100 G", "100 T"]
        stats = json.loads((tmp_path / "stats.json").read_text())
        assert stats["node_task_count"] <= len(batches.names)


def test_long_deletion_that_a_batch_lacks_has_a_frequency(batches):
    batches.add_batch([f"100 A{'C' * 300} A . . GT 0/1"], REFERENCE)
    batches.add_batch(["900 A G . . GT 0/1"], REFERENCE)
    assert [row[6] for row in batches.run_query("count", "--max-af=0.3")[0]] == ["0.25", "0.25"]
    for command in ("calls", "view", "view --merge-alleles", "view --split-alleles"):
        rows = batches.run_query(*command.split(), "--max-af=0.3")[0]
        assert [row[1] for row in rows] == ["100", "900"]


def test_whole_span_of_a_long_deletion_is_examined(batches, tmp_path):
    batches.add_batch([f"100 A{'C' * 20_000} A PASS . GT:DP 0/1:9"], REFERENCE, keys=DEPTH_KEYS)
    records = [
        "150 C CG PASS . GT:DP 0/1:9 0/0:9 0/0:9 0/0:9 0/0:9",
        "9000 C G LowQual . GT:DP 0/0:9 ./.:9 0/0:9 0/0:1 0/0:9",
        "20100 C CG PASS . GT:DP 0/0:9 0/0:9 1/1:9 0/0:9 0/0:9",
        "20101 C G PASS . GT:DP 0/0:9 0/0:9 0/0:9 0/0:9 1/1:9",
    ]
    batches.add_batch(records, REFERENCE, "--samples-per-tile=2", keys=DEPTH_KEYS)
    assert get_calls(batches, "100 A") == "0/1 ./. ./. ./. 0/0 0/0"
    assert batches.count_alleles("-rchr1:100") == ["100 A 1 6 . 3 0 0 2"]
    assert get_calls(batches, "100 A", "--min-dp=5") == "0/1 ./. ./. ./. ./. 0/0"
    assert get_calls(batches, "100 A", "-fPASS") == "0/1" + " ./." * 5
    carrier, name = batches.names
    assert get_calls(batches, "100 A", f"-s{carrier}-0,{name}-2,{name}-4") == "0/1 ./. 0/0"
    (tmp_path / "groups.tsv").write_text(
        f"{carrier}-0\tg\n{name}-2\tg\n{name}-4\tg\n{name}-1\th\n{name}-3\th\n"
    )
    rows = batches.run_query("count", "-rchr1:100", "--groups", tmp_path / "groups.tsv")[0]
    assert ["\t1\t4\t.\t" in "\t".join(rows[0]), "\t0\t2\t0\t" in "\t".join(rows[1])] == [
        True,
        True,
    ]
    batches.cluster.run_command("withdraw", "--yes", f"{name}-0")
    assert get_calls(batches, "100 A") == "0/1 ./. ./. 0/0 0/0"


def test_only_the_same_event_counts_in_the_remainder_of_a_symbolic_allele(batches):
    records = ["100 A <DEL> . END=5000 GT 0/1", "200 A <DEL> . END=20000 GT 0/1"]
    batches.add_batch(records, REFERENCE)
    records = ["900 A G . . GT 0/0 1/1 ./.", "1000 A <DEL> . END=5000 GT 0/1 0/0 0/0"]
    batches.add_batch(records, REFERENCE)
    assert get_calls(batches, "100 <DEL>") == "0/1 ./. 0/0 0/0"
    assert batches.count_alleles("-rchr1:9000") == ["200 <DEL> 1 6 . 1 0 0 2"]
    for command in ("count", "calls", "view", "view --merge-alleles", "view --split-alleles"):
        rows = batches.run_query(*command.split(), "--max-af=0.3", "-rchr1:9000")[0]
        assert [row[1] for row in rows] == ["200"]


def test_containing_allele_may_start_earlier_and_be_filtered(batches):
    batches.add_batch(["101 C T PASS . GT 0/1"])
    batches.add_batch(["100 AC GT LowQual . GT 0/1 ./. 0/0", "101 C A PASS . GT 0/0 0/0 0/1"])
    for options in ([], ["-fPASS"]):
        assert get_calls(batches, "101 T", *options) == "0/1 ./. 0/0 0/0"


def test_only_alleles_that_may_remove_bases_stop_the_assumption(batches):
    batches.add_batch(["500 A G . . GT 0/1", "600 A <DEL> . END=700 GT 0/1"], REFERENCE)
    alleles = "<DUP>,<dup:TANDEM>,<INV>,<CN2>,<CN10>,<CN0>,<CN1>,<CNV>,<DEL>"
    calls = " ".join(f"0/{index}" for index in range(1, 10))
    batches.add_batch([f"100 A {alleles} . END=900 GT {calls}"], REFERENCE)
    for allele in ("500 G", "600 <DEL>"):
        assert get_calls(batches, allele) == "0/1" + " 0/0" * 5 + " ./." * 4


@pytest.mark.parametrize(
    ("site", "other_site", "expected"),
    [
        ("<STR22> . END=157;RU=CAG", "<STR20> . END=157;RU=CAG", "0/0"),
        ("<CN0> . END=900", "<CN3> . END=900", "0/0"),
        ("<CN2> . END=900", "<CN3> . END=900", "0/0"),
        ("<DUP> . END=900", "<DEL> . END=900", "0/0"),
        ("<CNV:TR> . SVLEN=30;RUS=CAG;RUC=9", "<CNV:TR> . SVLEN=30;RUS=CAG;RUC=12", "0/0"),
        ("<CNV:TR> . SVLEN=30;RUS=CAG;RUC=9", "<CNV:TR> . SVLEN=30", "./."),
        ("<CN0> . END=900", "<DEL> . END=900", "./."),
        ("<DUP> . END=900", "<CNV> . END=900", "./."),
        ("<DUP> . END=200", "<DUP> . END=210", "./."),
    ],
)
def test_call_at_a_locus_excludes_its_other_alleles(batches, site, other_site, expected):
    batches.add_batch([f"100 A {site} GT 0/1"], REFERENCE, keys=REPEAT_KEYS)
    records = [f"100 A {other_site} GT 1/1 0/0 ./.", "800 A <INS> . . GT 0/1 0/0 0/0"]
    batches.add_batch(records, REFERENCE, keys=REPEAT_KEYS)
    assert get_calls(batches, f"100 {site.split()[0]}") == f"0/1 {expected} 0/0 ./."


@pytest.mark.parametrize("declaration", [REFERENCE, MISSING])
def test_call_at_a_long_spelled_repeat_excludes_its_other_alleles(batches, declaration):
    for unit_count in (0, 10):
        record = f"100 T{'CAG' * 100} T{'CAG' * unit_count} . END=400;RU=CAG GT 1/1"
        batches.add_batch([record], declaration, keys=REPEAT_KEYS)
    assert get_calls(batches, "100 T") == "1/1 0/0"


@pytest.mark.parametrize("field", ["GT", "LGT"])
def test_length_of_a_reference_call_in_a_variant_record_is_its_block(batches, field):
    records = [
        f"100 T G . . {field}:LEN:LAA 0/1:50:1 0/0:50 0/0:10 ./.:50",
        f"110 T G . . {field}:LEN:LAA ./. ./. 0/1:.:1 ./.",
    ]
    batches.add_batch(records, keys=[*LENGTH_KEYS, "FORMAT LGT 1 String", "FORMAT LAA . Integer"])
    assert get_calls(batches, "110 G") == "./. 0/0 0/1 ./."
    batches.add_batch(["149 A G . . GT 0/1", "150 A G . . GT 0/1"], REFERENCE)
    assert get_calls(batches, "149 G") == "./. 0/0 ./. ./. 0/1"
    assert get_calls(batches, "149 G", REFERENCE) == "0/0 0/0 0/0 ./. 0/1"
    assert get_calls(batches, "150 G") == "./. ./. ./. ./. 0/1"


@pytest.mark.parametrize("field", ["GT", "LGT"])
def test_carrier_length_does_not_keep_the_span_of_a_withdrawn_block(batches, field):
    # An erasure scans 2,048 samples at a time, so the last two are in its second scan.
    padding = " ./." * 2048
    records = [
        f"100 T G . . {field}:LEN:LAA 0/0:50{padding} 0/1:80:1 0/0:10",
        f"200 T G,<*> . . {field}:LEN:LAA 0/0:50{padding} 0/1:30:1 0/0:10",
        f"300 T G . . {field}:LEN:LAA 0/0:50{padding} 0/1:30:1 0/0",
    ]
    batches.add_batch(records, keys=[*LENGTH_KEYS, "FORMAT LGT 1 String", "FORMAT LAA . Integer"])

    def list_positions(*positions):
        regions = ",".join(f"chr1:{position}" for position in positions)
        return [row[1] for row in batches.run_query("view", "-r", regions)[0]]

    assert list_positions(149, 249, 349) == ["100", "200", "300"]
    for command in (["withdraw", "--yes", f"{batches.names[0]}-0"], ["wait"]):
        batches.cluster.run_command(*command)
        assert list_positions(109, 229, 300) == ["100", "200", "300"]
        assert list_positions(110, 230, 301) == []


def test_stored_batch_without_the_spans_of_its_variant_records_is_refused(tmp_path):
    """Regression test for W163."""
    restore_deployment(REPOSITORY_DIRECTORY / "tests/fixtures/format-3/blocks.tar.xz", tmp_path)
    with lock_fixed_ports(), Cluster(tmp_path, machine_count=7) as cluster:

        def list_allele_numbers(*options):
            lines = cluster.run_command("count", "-H", *options).stdout.splitlines()
            return [int(line.split()[5]) for line in lines]

        assert len(cluster.view_records("-H", "--batch=lengths", "-rchr1:100-110")) > 0
        for command in (
            ["count"],
            ["count", "-rchr1:110"],
            ["view", "--split-alleles"],
            ["view", "-rchr1:110"],
            ["view", "-G", "-rchr1:110"],
        ):
            with pytest.raises(RuntimeError, match=r'"lengths" .* chr1:100, .* ingest it again'):
                cluster.run_command(*command, "--batch=lengths")
        assert list_allele_numbers("--batch=lengths", "-rchr1:100,chr1:150") == [4, 4]
        assert list_allele_numbers("--batch=complete_lengths") == [4, 4]
        assert list_allele_numbers("--batch=complete_lengths,depths") == [6, 6]

        cluster.run_command("view", "--batch=lengths", "-o", tmp_path / "lengths.bcf")
        cluster.run_command("withdraw", "--yes", "--batch=lengths")
        cluster.ingest_batch("lengths", tmp_path / "lengths.bcf")
        assert list_allele_numbers("--batch=lengths") == [4, 4, 4]
