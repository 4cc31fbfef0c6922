"""AF is defined only where every absent sample is accounted for."""

import pytest

from harness.literal_batches import COMMON_KEYS, write_literal_batch

DECLARATION = "--unlisted=reference"
LENGTH_KEYS = [*COMMON_KEYS, "FORMAT LEN 1 Integer", "FORMAT GQ 1 Integer"]


@pytest.mark.parametrize(
    "info", ["SVTYPE=ALU", "SVLEN=280", "END=.", "END=900;SVTYPE=DEL", "END=900;SVLEN=-800"]
)
def test_trimmed_structural_record_is_no_block(batches, info):
    batches.add_batch(["500 A G . . GT 0/1"], DECLARATION)
    batches.add_batch([f"100 A . . {info} GT ./. 0/0"], DECLARATION)
    assert batches.count_alleles() == ["500 G 1 6 0.166667 0 0 0 2"]


def test_long_allele_beside_blocks(batches):
    starts = (1000, 2000, 3000, 4000, 5000)
    batches.add_batch([f"{start} A <DEL> . END={start + 400} GT 0/1" for start in starts])
    records = [
        "900 A <*> . END=1500 GT 0/0",
        "1900 A <*> . END=2299 GT 0/0",
        "2300 A <*> . END=2500 GT 0/0",
        "2900 A <*> . END=3050 GT 0/0",
        "3900 A <*> . END=4500 GT 0/0",
        "4250 A <DEL> . END=4400 GT 1/1",
        "5000 A G . . GT 0/0",
        "5001 A <*> . END=5249 GT 0/0",
        "5250 A <DEL> . END=5400 GT 1/1",
    ]
    batches.add_batch(records)
    assert [row for row in batches.count_alleles() if int(row.split()[0]) in starts] == [
        "1000 <DEL> 1 4 0.25 0 0 1 0",
        "2000 <DEL> 1 4 0.25 0 0 1 0",
        "3000 <DEL> 1 2 0.5 1 0 0 0",
        "4000 <DEL> 1 2 . 1 0 0 0",
        "5000 <DEL> 1 2 0.5 1 0 0 0",
        "5000 G 0 4 0 0 0 1 0",
    ]
    for command in ("count", "calls", "view", "view --merge-alleles", "view --split-alleles"):
        rows = batches.run_query(*command.split(), "--max-af=0.3", "-rchr1:1-3100")[0]
        assert [row[1] for row in rows] == ["1000", "2000"]
        with pytest.raises(RuntimeError, match=r"chr1:4000, .* between 0\.25 and 0\.5,"):
            batches.run_query(*command.split(), "--max-af=0.3", "-rchr1:1-4100")


def test_any_sample_of_unknown_ploidy_leaves_the_frequency_undefined(batches, tmp_path):
    batches.add_batch(["chrX:200 A G . . GT 0/1", "chrY:200 A G . . GT 1"], DECLARATION)
    records = ["chrX:100 A G . . GT 0/1 0/0", "chrX:300 A G . . GT 1 0/0", "chrY:9 A G . . GT 1 ."]
    batches.add_batch(records, DECLARATION)
    assert batches.count_alleles("-rchrX:200") == ["200 G 1 4 . 1 0 0 1"]
    assert batches.view_info("-rchrX:200") == ["AC=1;AN=4;N_UNLISTED=0"]
    assert batches.count_alleles("-rchrY:200") == ["200 G 1 2 0.5 1 0 0 1"]
    with pytest.raises(RuntimeError, match="ploidy is unknown"):
        batches.count_alleles("-rchrX:200", "--max-af=0.2")
    male, female = (f"{batches.names[1]}-{index}" for index in (0, 1))
    assert batches.count_alleles("-rchrX:200", f"-s^{male}") == ["200 G 1 4 0.25 0 0 0 1"]
    lines = [f"{batches.names[0]}-0\tothers", f"{male}\tothers", f"{female}\tfemales"]
    (tmp_path / "groups.tsv").write_text("\n".join(lines) + "\n")
    rows = batches.count_alleles("-rchrX:200", "--groups", tmp_path / "groups.tsv")
    assert rows == ["200 G 1 2 . 1 0 0 0 others", "200 G 0 2 0 0 0 0 1 females"]


def test_no_calls_have_no_ploidy(batches):
    batches.add_batch(["50 A G . . GT 0/1"], DECLARATION)
    calls = ["0/1 1 0/0/1", ". . .", "./. ./. ./.", ". . 0/0/1"]
    batches.add_batch([f"{10 + i} A G . . GT {row}" for i, row in enumerate(calls)], DECLARATION)
    assert batches.view_cells("-rchr1:50") == ["50 G 0/1 0/0 0 0/0/0"]


def test_samples_inside_length_blocks_count_in_their_own_batch(batches):
    records = [
        "100 A <*> . . GT:LEN:GQ 0/0:50:40 0/0:100:40 0:100:5 0/0:20:40",
        "150 A T,<*> . . GT:LEN:GQ 0/1:.:40 . . .",
    ]
    batches.add_batch(records, keys=LENGTH_KEYS)
    for region in ("chr1", "chr1:150"):
        assert batches.count_alleles("-r", region) == ["150 T 1 5 0.2 1 0 2 0"]
        split_options = ["--split-alleles", "--fields=GT", "-r", region]
        assert batches.view_cells(*split_options) == ["150 T 0/1 0/0 0 ."]
        assert batches.view_info(*split_options) == ["AC=1;AN=5;AF=0.2;N_UNLISTED=0"]
        assert batches.view_cells(*split_options, "--min-gq=20") == ["150 T 0/1 0/0 . ."]
    assert batches.count_alleles("--min-gq=20") == ["150 T 1 4 0.25 2 0 1 0"]
    assert batches.view_cells("--fields=GT")[1] == "150 T,<*> 0/1 . . ."
    with pytest.raises(RuntimeError, match="give --split-alleles"):
        batches.view_cells("--max-af=0.3")
    batches.add_batch(["150 A G . . GT 0/1"], DECLARATION)
    assert batches.count_alleles()[1] == "150 G 1 7 0.142857 1 0 3 0"
    assert "AF=" not in batches.view_info("--merge-alleles")[1]


def test_filtered_record_of_a_merged_allele_leaves_the_frequency_undefined(batches):
    batches.add_batch(["100 A T PASS . GT 0/1"])
    batches.add_batch(["100 A G PASS . GT 0/0 0/1", "100 A T LowQual . GT 1/1 0/0"])
    assert "AF=" not in batches.view_info("--merge-alleles", "-fPASS")[0]


def test_carrier_of_a_filtered_record_is_not_reference_in_a_merged_row(batches):
    batches.add_batch(["100 A T PASS . GT 0/1"])
    records = ["100 A G PASS . GT 0/0 0|1 0/1 0/0 0", "100 A C,T LowQual . GT 2/2 2|0 0/0 0/1 2"]
    batches.add_batch(records)
    options = ["--merge-alleles", "-fPASS"]
    assert batches.view_cells(*options) == ["100 T,G 0/1 ./. .|2 0/2 0/0 ."]
    assert batches.view_info(*options) == ["AC=1,2;AN=7;N_UNLISTED=0"]


def test_missing_cell_has_the_ploidy_of_its_row(batches):
    batches.add_batch(["chrY:50 A G . . GT 0/1"])
    batches.add_batch(["chrY:10 A <*> . END=99 GT 0 ."])
    batches.add_batch(["chrY:200 A G . . GT 1 ."], DECLARATION)
    assert batches.view_cells("--split-alleles")[0] == "50 G 0/1 0 ./. 0 ./."


def test_dosage_without_a_genotype_stays_diploid(batches):
    keys = [*COMMON_KEYS, "FORMAT DS A Float"]
    batches.add_batch(["50 A G . . DS 1"], keys=keys)
    batches.add_batch(["50 A G . . GT:DS 1:1 .:0.5"], keys=keys)
    assert batches.view_cells() == ["50 G ./.:1 1:1 .:0.5"]


def test_refusal_names_the_first_row_with_an_undefined_frequency(cluster, tmp_path):
    """Regression test for T10. Every block has such a row, and in the first it comes last."""
    first_position, site_count = 3000, 30_000
    positions = range(1, site_count + 1)
    for name, listed in (("all", positions), ("some", [*range(1, first_position), site_count])):
        samples = [f"{name}{index}" for index in range(64)]
        records = [f"{position} A G . . GT {'0/1 ' * len(samples)}" for position in listed]
        cluster.ingest_batch(name, write_literal_batch(tmp_path / f"{name}.vcf", samples, records))
    for _ in range(10):
        result = cluster.run_command("view", "--threads=8", "--max-af=0.9", check=False)
        assert f"needs the AF of chr1:{first_position}," in result.stderr
