"""The fields that decide a call are read under any declaration, or the query fails."""

import pytest

from harness.literal_batches import COMMON_KEYS

LOCAL_KEYS = ["FORMAT LGT 1 String", "FORMAT LAA . Integer", "INFO AC A Integer"]
TEXT_KEYS = [*COMMON_KEYS, *(f"FORMAT {name} . String" for name in ("DP", "GQ", "MIN_DP"))]
COMMANDS = [["count"], ["calls"], ["view", "--split-alleles"]]


def test_each_record_is_read_by_its_own_genotype_field(batches):
    records = ["10 A G . AC=1 GT 0/1 0/0", "20 A G,T . AC=0,2 LGT:LAA /0|1:2 |0/1:2"]
    batches.add_batch(records, keys=[*COMMON_KEYS, *LOCAL_KEYS])
    assert batches.count_alleles()[::2] == ["10 G 1 4 0.25 0 0 0 0", "20 T 2 4 0.5 0 0 0 0"]
    rows, _ = batches.run_query("calls", "--fields=GT,LGT")
    assert [row[5:] for row in rows] == [["0/1", "."], ["0|1", "/0|1"], ["0/1", "|0/1"]]
    assert batches.view_info("--non-reference", f"-s{batches.names[0]}-0") == ["AC=1", "AC=0,1"]


def test_query_may_name_the_genotype_that_lgt_gives(batches):
    batches.add_batch(["20 A G,T . . LGT:LAA 0/1:2 1/1:1"], keys=LOCAL_KEYS)
    assert batches.view_cells() == ["20 G,T 0/1:2 1/1:1"]
    assert batches.view_cells("--fields=GT") == ["20 G,T 0/2 1/1"]
    assert batches.view_cells("-G", "--split-alleles", "--max-af=0.3") == ["20 T"]


@pytest.mark.parametrize("cell", ["0/2:1", "0/1:.", "0/1:3", "het:1"])
def test_unreadable_local_genotype_is_an_error(batches, cell):
    batches.add_batch([f"20 A G,T . . LGT:LAA {cell}"], keys=LOCAL_KEYS)
    assert batches.view_cells() == [f"20 G,T {cell}"]
    for command in COMMANDS:
        with pytest.raises(RuntimeError, match=f'batch "{batches.names[0]}".*FORMAT/LGT'):
            batches.run_query(*command)


def test_masks_and_blocks_read_numbers_of_type_string(batches):
    batches.add_batch(["20 A G . . GT:DP:GQ 0/1:30:9 0/1:9:30.5 0/1:.:."], keys=TEXT_KEYS)
    batches.add_batch(["10 A <*> . END=30 GT:DP:MIN_DP 0/0:30:25 0/0:30:2"], keys=TEXT_KEYS)
    options = ["--split-alleles", "--fields=GT,DP"]
    assert batches.view_cells(*options, "--min-dp=10") == ["20 G 0/1:30 ./.:9 ./.:. 0/0:25 ./.:."]
    assert batches.count_alleles("--min-dp=10") == ["20 G 1 4 0.25 3 0 1 0"]
    assert batches.count_alleles("--min-gq=10", "--absent-mask-field=mask") == [
        "20 G 1 2 0.5 4 0 0 0"
    ]


def test_unreadable_mask_value_is_an_error(batches):
    batches.add_batch(["20 A G . . GT:GQ 0/1:high"], keys=TEXT_KEYS)
    for command in COMMANDS:
        with pytest.raises(RuntimeError, match=f'batch "{batches.names[0]}".*GQ.*"high"') as error:
            batches.run_query(*command, "--min-gq=10")
        assert "no readable source" not in str(error.value)


def test_unreadable_local_genotype_blocks_no_erasure(batches, store):
    batches.add_batch(["20 A G . AC=3 LGT:LAA het:1 0/1:1 0/1:1"], keys=LOCAL_KEYS)
    store.run_command("withdraw", "--yes", f"{batches.names[0]}-2")
    assert batches.view_info("-G") == batches.view_info() == ["AC=1"]
    with pytest.raises(RuntimeError, match="FORMAT/LGT"):
        batches.view_info("--non-reference")
    store.wait_for_chunks()
    assert store.get_status()["erasure"]["has_erased_cells"]
    assert batches.view_info("-G") == batches.view_info() == ["AC=1"]


def test_lgt_without_its_local_alleles_is_returned_across_batches(batches):
    for site in ("20 ACG A", "21 C G"):
        batches.add_batch([f"{site} . . LGT:LAA 0/1:1"], "--unlisted=reference", keys=LOCAL_KEYS)
    assert batches.view_cells("--fields=LGT") == ["20 A 0/1 .", "21 G . 0/1"]


@pytest.mark.parametrize("options", [[], ["--min-gq=5"]])
def test_calls_of_lgt_may_differ_in_ploidy_between_tiles(batches, options):
    record = "20 A G . . LGT:LAA:GQ 1:1:9 0/1:1:9 0/1/1:1:9"
    batches.add_batch([record], "--samples-per-tile=1", keys=[*LOCAL_KEYS, "FORMAT GQ 1 Integer"])
    rows, _ = batches.run_query("calls", "--fields=GT", *options)
    assert [row[-1] for row in rows] == ["1", "0/1", "0/1/1"]


def test_position_layout_needs_lgt_only_for_records_without_gt(batches, store):
    records = ["10 A G . . GT 0/1", "20 A G . . GT:LGT:LAA 1/1:1/1:1", "900 A G . . LGT:LAA 0/1:1"]
    batches.add_batch(records, "--position-fields=GT,LAA", keys=[*COMMON_KEYS, *LOCAL_KEYS])
    batches.add_batch(["15 A T . . GT 0/1"])
    store.wait_for_chunks()
    for command in (["count"], ["calls", "--fields=GT"], ["view", "--fields=GT"]):
        arguments = [*command, "--unlisted=reference", "-rchr1:1-100"]
        rows, _ = batches.run_query(*arguments, "--layout=position")
        assert len(rows) == 3
        assert rows == batches.run_query(*arguments, "--layout=sample")[0]
        with pytest.raises(RuntimeError, match='no position-major copy of field "LGT"'):
            batches.run_query(*command, "--layout=position")
