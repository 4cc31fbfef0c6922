"""Every command judges a row by the same samples and calls."""

import pytest

from harness.literal_batches import COMMON_KEYS

REFERENCE = "--unlisted=reference"


def list_positions(batches, *options):
    """Returns the positions of the selected rows, on which all commands and row forms agree."""
    pvar_path = batches.directory / "x.pvar"
    results = [
        {int(row[1]) for row in batches.run_query(*command, *options)[0]}
        for command in (["count"], ["view", "--split-alleles"], ["view", "-G", "--split-alleles"])
    ]
    batches.cluster.run_command(
        *("view", "--split-alleles", "--allow-ploidy-conflicts", *options),
        *("--batch", ",".join(batches.names), "-o", pvar_path.with_suffix(".pgen")),
    )
    lines = pvar_path.read_text().splitlines()
    results.append({int(line.split()[1]) for line in lines if not line.startswith("#")})
    assert results == [results[0]] * len(results)
    return sorted(results[0])


@pytest.mark.parametrize("padding_count", [0, 130])
def test_stray_call_on_chromosome_y_hides_no_missing_call(batches, tmp_path, padding_count):
    """Regression test for W159. The last two samples of each batch have chrY."""

    def add_batch(records):
        padding = " ." * padding_count
        common = [f"{position} A G . . GT{padding} . 1 0" for position in range(10, 17)]
        lines = [f"{site} . . GT{padding} {calls}" for site, calls in records.items()]
        batches.add_batch([f"chrY:{line}" for line in common + lines], REFERENCE)

    add_batch({"100 A G": "0 1 .", "200 A G": "1 1 0", "300 A G,T": "2 2 .", "400 A G": ". 1 0"})
    # At 400, the stray call is derived in the row of G.
    add_batch({"200 A G": "0 0 0", "400 A T": "0 1 ."})
    options = ["-rchrY:100-", "--max-missing-fraction"]
    assert list_positions(batches, *options, 0.2) == [200]
    assert list_positions(batches, *options, 0.25) == [100, 200, 300, 400]
    assert [row[1] for row in batches.run_query("calls", *options, 0.2)[0]] == ["200", "200"]
    assert [row[1] for row in batches.run_query("view", "--merge-alleles", *options, 0.2)[0]] == [
        "200"
    ]
    assert batches.run_query("count", "--per-sample", *options, 0.2)[0][-1][1:3] == ["1", "0"]
    groups_path = tmp_path / "groups.tsv"
    groups_path.write_text(
        "".join(f"{batches.names[0]}-{padding_count + index}\tall\n" for index in range(3))
    )
    rows = batches.run_query("count", "--carriers", "--groups", groups_path, *options, 0.2)[0]
    assert [row[1] for row in rows] == ["200", "400"]
    # Without a sample that has chrY, the fraction is that of all samples.
    samples = f"-s{batches.names[0]}-{padding_count},{batches.names[1]}-{padding_count}"
    assert list_positions(batches, samples, *options, 0) == [200]


def test_record_without_genotypes_is_filtered_alike(batches):
    """Regression test for W190."""
    keys = [*COMMON_KEYS, "FORMAT DS A Float"]
    records = ["100 A G . . DS 2 1.9", "200 A G . . GT:DS 0/1:1 0/0:0", "300 A G . . GT 0/0 0/0"]
    batches.add_batch(records, REFERENCE, keys=keys)
    assert list_positions(batches, "--max-ac=0") == [300]
    assert list_positions(batches, "--max-missing-fraction=1") == [200, 300]
    assert list_positions(batches, "--non-reference") == [100, 200]
    assert [row[1] for row in batches.run_query("calls")[0]] == ["200"]
    batches.add_batch(["100 A G . . GT 0/0"], REFERENCE)
    assert list_positions(batches, "--non-reference") == [100, 200]


def test_stored_unlisted_count_is_not_returned_for_another_selection(batches):
    """Regression test for W193."""
    keys = [*COMMON_KEYS, "INFO N_UNLISTED 1 Integer"]
    batches.add_batch(["100 A G . N_UNLISTED=7 GT 0/1 ./."], keys=keys)
    assert batches.view_info("-G") == ["N_UNLISTED=7"]
    sample = f"-s{batches.names[0]}-0"
    assert batches.view_info(sample) == ["."]
    assert batches.view_info(sample, "-G", "--info=N_UNLISTED") == ["N_UNLISTED=0"]
    batches.add_batch(["200 A G . . GT 0/1 0/0"])
    assert batches.view_info("-rchr1:100", "-G", "--info=N_UNLISTED") == ["N_UNLISTED=2"]
    rows, stderr = batches.run_query("view", "-rchr1:100", "-G")
    assert rows[0][7] == "." and "N_UNLISTED are omitted" in stderr
