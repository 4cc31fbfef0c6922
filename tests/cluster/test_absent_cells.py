"""The cells of a batch in a row that it does not list."""

import json

import pytest

from harness.literal_batches import COMMON_KEYS, LiteralBatches

BLOCK_KEYS = [*COMMON_KEYS, *(f"FORMAT {name} 1 Integer" for name in ("DP", "GQ", "MIN_DP", "LEN"))]
DECLARATION = "--unlisted=reference"


def test_other_records_at_the_position_give_non_carriers(batches):
    batches.add_batch([f"{position} A G . . GT 0/1" for position in (10, 20, 30)])
    batches.add_batch(
        [
            "10 A T . . GT 1/1 ./. 1",
            "20 A . . . GT 0/0 0/. .",
            "30 A C . . GT 0/1 0/0 0",
            "30 A AT . . GT 0/0 ./. 1",
        ]
    )
    assert batches.view_cells()[0] == "10 G 0/1 ./. ./. ./."
    assert [row for row in batches.view_cells("--split-alleles") if " G " in row] == [
        "10 G 0/1 0/0 ./. 0",
        "20 G 0/1 0/0 0/. .",
        "30 G 0/1 0/0 ./. 0",
    ]
    assert [row for row in batches.count_alleles() if " G " in row] == [
        f"{position} G 1 5 0.2 1 0 2 0" for position in (10, 20, 30)
    ]


def test_reference_blocks_give_calls_where_they_cover_the_whole_span(batches):
    cells = "GT:DP:GQ 0/1:30:99"
    variants = ["15 A G", "18 ACGT A", "28 ACGT A", "45 A G", "70 A G"]
    batches.add_batch([f"{site},<NON_REF> . . {cells}" for site in variants], keys=BLOCK_KEYS)
    parents = [
        "10 C <NON_REF> . END=19 GT:DP:GQ:MIN_DP 0/0:35:60:31 0:200:50:.",
        "20 G <*> . END=29 GT:DP:GQ:MIN_DP 0/0:25:70:22 0:300:40:250",
        "40 G . . END=50 GT:DP:GQ ./.:0:0 0:9:20",
    ]
    batches.add_batch(parents, DECLARATION, keys=BLOCK_KEYS)
    assert [row.split()[3:] for row in batches.view_cells() if "0/1" in row] == [
        ["0/0:31:60", "0:200:50"],
        ["0/0:22:60", "0:200:40"],
        ["./.:.:.", "./.:.:."],
        ["./.:.:.", "0:9:20"],
        ["./.:.:.", "./.:.:."],
    ]
    assert batches.view_cells("-r", "chr1:18", "--split-alleles", "--fields=DP") == [
        "18 A 30 22 200"
    ]
    assert batches.count_alleles() == [
        "15 G 1 5 0.2 0 0 2 0",
        "18 A 1 5 0.2 0 0 2 0",
        "28 A 1 2 0.5 2 0 0 0",
        "45 G 1 3 0.333333 1 0 1 0",
        "70 G 1 2 0.5 2 0 0 0",
    ]


def test_each_sample_has_its_own_block_length(batches):
    batches.add_batch(["14 A G . . GT 0/1", "15 C T . . GT 0/1"])
    batches.add_batch(["10 C <*> . END=29 GT:LEN 0/0:5 0/0:20 0/0:."], keys=BLOCK_KEYS)
    assert batches.view_cells("--split-alleles") == ["14 G 0/1 0/0 0/0 ./.", "15 T 0/1 ./. 0/0 ./."]
    assert batches.count_alleles() == ["14 G 1 6 0.166667 1 0 2 0", "15 T 1 4 0.25 2 0 1 0"]


def test_declaration_decides_and_the_query_overrides_it(batches):
    batches.add_batch(["10 A G . . GT 0/1"], DECLARATION)
    batches.add_batch(["20 A G . . GT 0/1"], "--unlisted=missing")
    assert batches.count_alleles() == ["10 G 1 2 0.5 0 1 0 0", "20 G 1 4 0.25 0 0 0 1"]
    assert batches.view_cells() == ["10 G 0/1 ./.", "20 G 0/0 0/1"]
    assert batches.view_cells(DECLARATION) == ["10 G 0/1 0/0", "20 G 0/0 0/1"]
    assert batches.view_cells("--unlisted=missing") == ["10 G 0/1 ./.", "20 G ./. 0/1"]
    assert batches.run_query("view")[1] == batches.run_query("count")[1] == ""


def test_undeclared_batch_leaves_the_frequency_undefined_with_one_warning(batches):
    batches.add_batch(["10 A G . . GT 0/1"])
    batches.add_batch(["20 A G . . GT 0/1"])
    assert batches.count_alleles() == ["10 G 1 2 . 0 1 0 0", "20 G 1 2 . 0 1 0 0"]
    assert batches.view_info() == ["AC=1;AN=2;N_UNLISTED=1"] * 2
    assert batches.view_info(DECLARATION) == ["AC=1;AN=4;AF=0.25;N_UNLISTED=0"] * 2
    for command in ("view", "count"):
        assert batches.run_query(command)[1].count("warning") == 1
        assert batches.run_query(command, "--unlisted=missing")[1] == ""


def test_nothing_is_assumed_against_the_evidence(batches):
    sites = ["12 G T", "19 TA T", "150 A G", "300 A G", "chr2:5 A G"]
    batches.add_batch([f"{site} . . GT 0/1" for site in sites], DECLARATION)
    records = [
        "10 ACGT A . . GT 0/1 ./. 0/0",
        "20 A C . . GT 0/0 0/0 0/1",
        "100 A <DEL> . END=200 GT 1/1 ./. 0/0",
    ]
    batches.add_batch(records, DECLARATION)
    assert batches.view_cells() == [
        "10 A 0/0 0/1 ./. 0/0",
        "12 T 0/1 ./. ./. 0/0",
        "19 T 0/1 0/0 0/0 0/0",
        "20 C ./. 0/0 0/0 0/1",
        "100 <DEL> 0/0 1/1 ./. 0/0",
        "150 G 0/1 ./. 0/0 0/0",
        "300 G 0/1 0/0 0/0 0/0",
        "5 G 0/1 ./. ./. ./.",
    ]
    assert batches.count_alleles("-r", "chr1:150,chr2") == [
        "100 <DEL> 2 6 0.333333 1 0 0 1",
        "150 G 1 6 . 1 0 0 2",
        "5 G 1 2 . 0 3 0 0",
    ]


def test_small_variant_does_not_hide_a_carrier_of_an_overlapping_structural_one(batches):
    batches.add_batch(["100 A <DEL> . END=500 GT 0/1"], DECLARATION)
    batches.add_batch(["100 A G . . GT 0/0 0/0", "100 A <DEL> . END=510 GT 1/1 0/0"], DECLARATION)
    for form in ([], ["--merge-alleles"], ["--split-alleles"]):
        assert batches.view_cells(*form)[0] == "100 <DEL> 0/1 ./. 0/0"
    assert batches.count_alleles()[0] == "100 <DEL> 1 4 . 1 0 0 1"


def test_carrier_of_an_allele_far_inside_a_long_one_is_not_assumed(batches):
    batches.add_batch(["1000 A <DEL> . END=5000 GT 0/1"], DECLARATION)
    batches.add_batch(["1300 C <DEL> . END=5000 GT 1/1"], DECLARATION)
    for form in ([], ["--merge-alleles"], ["--split-alleles"]):
        assert batches.view_cells(*form)[0] == "1000 <DEL> 0/1 ./."
    assert batches.count_alleles()[0] == "1000 <DEL> 1 2 . 1 0 0 0"


def test_callable_regions_limit_the_assumption(batches, tmp_path):
    (tmp_path / "targets.bed").write_text("chr1\t10\t20\n")
    sites = ["10 A G", "11 C G", "19 ACG A", "20 C G", "21 G A"]
    batches.add_batch([f"{site} . . GT 0/1" for site in sites])
    batches.add_batch(["15 A G . . GT 0/1"], DECLARATION, "--callable", tmp_path / "targets.bed")
    for options in ([], [DECLARATION]):
        cells = [row.split()[-1] for row in batches.view_cells(*options)]
        assert cells == ["./.", "0/0", "0/1", "./.", "0/0", "./."]


def test_filters_act_on_each_batch_before_the_merge(batches):
    batches.add_batch(
        ["10 A G PASS . GT 0/1", "21 C T PASS . GT 0/1", "30 A G . . GT 0/1"], DECLARATION
    )
    assert batches.view_cells("-f", ".") == ["30 G 0/1"]
    batches.add_batch(["10 A G LowQual . GT 1/1", "20 AC A LowQual . GT 0/0"], DECLARATION)
    batches.add_batch(["5 T <*> . END=15 GT 0/0", "16 T <*> LowQual END=25 GT 0/0"])
    for form in ([], ["--merge-alleles"], ["--split-alleles"]):
        assert batches.view_cells("-f", "PASS", *form) == ["10 G 0/1 ./. 0/0", "21 T 0/1 ./. ./."]
    assert batches.count_alleles("--apply-filters=PASS,.") == [
        "10 G 1 4 0.25 1 0 1 0",
        "21 T 1 2 . 2 0 0 0",
        "30 G 1 4 0.25 1 0 0 1",
    ]
    for names, message in (("pass", "case-sensitive"), ("", "empty")):
        with pytest.raises(RuntimeError, match=message):
            batches.count_alleles("-f", names)


def test_bad_declarations_are_refused(batches, store, tmp_path):
    (tmp_path / "targets.bed").write_text("1\t10\t20\n")
    callable_option = f"--callable={tmp_path / 'targets.bed'}"
    records = ["10 TCA TCACA . . GT 0/1", "20 AA A . . GT 0/1"]
    for options, message in [
        ([DECLARATION], "chr1:20: the indel AA>A is not left-aligned"),
        ([callable_option], "needs --unlisted reference"),
        ([DECLARATION, callable_option], "name no contig of the input"),
        (["--unlisted=ref"], "not missing or reference"),
    ]:
        with pytest.raises(RuntimeError, match=message):
            batches.add_batch(records, *options)
    path = batches.add_batch(records[:1], DECLARATION)
    store.ingest_batch(path.stem, DECLARATION, path)
    with pytest.raises(RuntimeError, match="already exists"):
        store.ingest_batch(path.stem, path)


def test_evidence_in_another_site_group_and_without_nodes(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.run_command("admin", "pause-maintenance")
    batches = LiteralBatches(cluster, tmp_path)
    positions = range(100, 60_000, 10)
    batches.add_batch([f"{position + 1} C T . . GT 0/1" for position in positions], DECLARATION)
    deletions = [f"{position} AC A . . GT 0/0 0/1 0/0" for position in positions]
    records = ["10 A <DEL> . END=90000 GT 0/1 0/0 0/0", *deletions]
    batches.add_batch(records, DECLARATION, "--extent-size=1", "--samples-per-tile=1")
    expected = [
        row
        for position in positions
        for row in (f"{position} A 1 8 0.125 0 0 0 1", f"{position + 1} T 1 4 . 2 0 0 1")
    ]
    stats_path = tmp_path / "stats.json"
    assert batches.count_alleles("--stats", stats_path)[1:] == expected
    assert json.loads(stats_path.read_text())["boundary_bytes"] > 0
    cluster.kill_machines(cluster.get_machine_names()[-3:])
    assert batches.count_alleles("--stats", stats_path)[1:] == expected
    assert json.loads(stats_path.read_text())["fallback_tile_count"] > 0
