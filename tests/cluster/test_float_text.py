"""Text has the exact value of each stored Float, and six digits of a computed AF."""

import pytest

from harness.literal_batches import COMMON_KEYS

KEYS = [*COMMON_KEYS, "INFO AF A Float", "INFO X . Float", "FORMAT Y . Float"]
VALUES = "1234567,0.9999999,-1.2345678e-09,0.1,1e+06,3.4028235e+38"


def test_stored_floats_are_exact_in_every_text(batches, tmp_path):
    info = f"AF=0.33333334;X={VALUES}"
    # INFO is formatted by column from 64 rows on.
    records = [f"{position} A G . {info} GT:Y 0/1:{VALUES} 0 0" for position in range(1, 101)]
    batches.add_batch(records, keys=KEYS)
    assert batches.view_info() == [info] * 100
    assert batches.view_info("-rchr1:1") == [info]
    assert batches.view_cells("-rchr1:1") == [f"1 G 0/1:{VALUES} 0:. 0:."]
    assert batches.run_query("calls", "-rchr1:1")[0][0][-1] == VALUES
    assert batches.view_info("--split-alleles")[0].startswith(f"X={VALUES};")
    export = ["view", "--allow-ploidy-conflicts", "-o", tmp_path / "output.pgen"]
    batches.cluster.run_command(*export, "--batch", *batches.names)
    assert (tmp_path / "output.pvar").read_text().split()[-1] == info

    (name,) = batches.names
    expected = ["AF=0.333333"] * 100
    assert batches.view_info("--info=AF", f"-s{name}-0,{name}-1") == expected
    batches.cluster.run_command("withdraw", "--yes", "--keep-info=X", f"{name}-2")
    assert batches.view_info("--info=AF") == batches.view_info("--info=AF", "-G") == expected


@pytest.mark.parametrize(
    ("copy_count", "sample_count", "expected"), [(7, 71, "0.0985916"), (1, 1024, "0.000976563")]
)
def test_count_prints_the_frequency_of_view(batches, copy_count, sample_count, expected):
    batches.add_batch(["5 A G . . GT" + " 1" * copy_count + " 0" * (sample_count - copy_count)])
    assert f"AF={expected}" in batches.view_info("--split-alleles")[0].split(";")
    assert batches.count_alleles()[0].split()[4] == expected
