"""Batches in which each sample's FORMAT/LEN blocks start at other positions."""

import collections
import random

import pytest

from harness.literal_batches import COMMON_KEYS, write_literal_batch

LENGTH_KEYS = [*COMMON_KEYS, "FORMAT LEN 1 Integer", "FORMAT GQ 1 Integer"]
LOCAL_KEYS = [*LENGTH_KEYS, "FORMAT LGT 1 String", "FORMAT LAA . Integer"]


@pytest.mark.parametrize("options", [[], ["-rchr1:20"], ["--non-reference"]])
def test_masked_stored_row_has_no_frequency_inside_blocks(batches, options):
    records = ["10 A <*> . . GT:LEN:GQ . 0/0:50:40 .", "20 A G . . GT:GQ 0/1:40 . 0/1:5"]
    batches.add_batch(records, keys=LENGTH_KEYS)
    assert batches.view_info("--min-gq=20", *options)[-1] == "AC=1;AN=2;N_UNLISTED=0"


def test_genotypes_from_lgt_have_no_frequency_inside_blocks(batches, tmp_path):
    records = ["10 A G,<*> . . LGT:LAA:LEN 0/1:1 0/0:.:50", "20 A G . . LGT:LAA 0/1:1 ."]
    batches.add_batch(records, keys=LOCAL_KEYS)
    expected = ["AC=1,0;AN=4;AF=0.25,0;N_UNLISTED=0", "AC=1;AN=2;N_UNLISTED=0"]
    assert batches.view_info("--fields=GT") == expected
    assert batches.view_info("--fields=GT", "-rchr1:20") == expected
    batches.cluster.run_command("view", "--batch", *batches.names, "-o", tmp_path / "output.pgen")
    assert (tmp_path / "output.pvar").read_text().split()[-1] == expected[1]


def add_shuffled_files(batches, records, generator, *options):
    """Ingests files of 40 positions, each with the records of all contigs, in random order."""
    records_by_file = collections.defaultdict(list)
    for record in records:
        records_by_file[int(record.split()[0].partition(":")[2]) // 40].append(record)
    name = batches.directory.name
    samples = [f"{name}-{index}" for index in range(len(records[0].split()) - 6)]
    paths = [
        write_literal_batch(batches.directory / f"{index}.vcf", samples, file_records, LENGTH_KEYS)
        for index, file_records in records_by_file.items()
    ]
    generator.shuffle(paths)
    batches.cluster.ingest_batch(name, *options, *paths)
    batches.names.append(name)


@pytest.mark.parametrize("file_options", [None, [], ["--extent-size=1"]])
def test_staggered_blocks_cross_site_groups_and_tiles(batches, file_options):
    generator = random.Random(1)
    records, expected_rows = [], []
    for contig in ("chr1", "chr2"):
        blocks = [(0, ".")] * 7
        for position in range(1, 6001):
            cells, calls = [], []
            for index, (end, call) in enumerate(blocks):
                cell = "."
                if end <= position:
                    cell = call = generator.choice(["0/0", "0/0", "0", "./.", "0/1"])
                    if call != "0/1":
                        length = generator.choice([1, 2, 9, 90])
                        blocks[index] = (position + length, call)
                        cell += f":{length}"
                cells.append(cell)
                calls.append(call.replace("./.", "."))
            records.append(f"{contig}:{position} A G,<*> . . GT:LEN {' '.join(cells)}")
            expected_rows.append(calls)
    if file_options is None:
        batches.add_batch(records, "--extent-size=1", "--samples-per-tile=3", keys=LENGTH_KEYS)
    else:
        add_shuffled_files(batches, records, generator, "--samples-per-tile=3", *file_options)
    for options, expected in (
        ([], expected_rows),
        (["-rchr1:70-80,chr1:100,chr2:200"], [*expected_rows[69:80], *expected_rows[99::6100]]),
    ):
        rows = batches.view_cells("--split-alleles", "--fields=GT", *options)
        assert [row.replace("./.", ".").split()[2:] for row in rows] == expected
        allele_numbers = [int(row.split()[3]) for row in batches.count_alleles(*options)]
        assert allele_numbers == [sum(map(str.isdigit, "".join(calls))) for calls in expected]


def test_rows_do_not_read_one_record_per_sample(batches):
    """Reading every open record for every row visits 10^10 cells, and exceeds the timeout."""
    sample_count = 2000
    records = []
    for offset in range(2 * sample_count):
        cells = ["."] * sample_count
        cells[offset % sample_count] = f"0/0:{sample_count - 1}"
        cells[(offset + 1) % sample_count] = "0/1"
        records.append(f"{offset + 1} A G,<*> . . GT:LEN {' '.join(cells)}")
    batches.add_batch(records, keys=LENGTH_KEYS)
    result = batches.cluster.run_command("count", "-H", "--batch", *batches.names, timeout=40)
    lines = result.stdout.splitlines()[sample_count:]
    assert [int(line.split()[5]) for line in lines] == [2 * sample_count] * sample_count


def test_recomputed_frequency_is_missing_where_a_sample_may_be_in_a_block(batches, tmp_path):
    records = [
        "10 A G,<*> . AF=0.5,0 GT:LEN 0/1 0/0:50 1/1",
        "20 A G . AF=0.5 GT 0/1 . 1/1",
    ]
    batches.add_batch(records, keys=[*LENGTH_KEYS, "INFO AF A Float"])
    (name,) = batches.names
    subset, expected = f"-s{name}-0,{name}-1", ["AF=0.25,0", "AF=."]
    assert batches.view_info() == ["AF=0.5,0", "AF=0.5"]
    assert batches.view_info(f"-s{name}-0,{name}-2") == ["AF=0.75,0", "AF=0.75"]
    assert batches.view_info(subset) == expected
    assert batches.view_info(subset, "--non-reference") == expected
    batches.cluster.run_command("view", subset, "-o", tmp_path / "output.pgen")
    assert (tmp_path / "output.pvar").read_text().split()[-1] == expected[1]

    batches.cluster.run_command("withdraw", "--yes", f"{name}-2")
    assert batches.view_info() == batches.view_info("-G") == expected
    batches.cluster.wait_for_chunks()
    assert batches.view_info() == batches.view_info("-G") == expected
