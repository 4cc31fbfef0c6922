"""A query returns each INFO key that it names or fails, and otherwise names the omitted keys."""

import pytest

from harness.literal_batches import COMMON_KEYS

KEYS = [
    *COMMON_KEYS,
    "INFO AC A Integer",
    "INFO AN 1 Integer",
    "INFO CSQ 1 String",
    "FORMAT GQ 1 Integer",
]
RECORD = "100 A G . AC=3;AN=4;CSQ=stop GT:GQ 0/1:50 1/1:5"


def test_named_counts_are_computed_without_the_genotype_column(batches):
    batches.add_batch([RECORD], keys=KEYS)
    subset = ["-G", "-s", f"{batches.names[0]}-0"]
    assert batches.view_info(*subset, "--info=AC,AN") == ["AC=1;AN=2"]
    assert batches.view_info("-G", "--info=AF,CSQ") == ["CSQ=stop;AF=0.75"]
    assert batches.view_info("-G", "--info=AC", "--min-gq=20") == ["AC=1"]
    assert batches.run_query("view", *subset)[1].count("AC,AN") == 1
    assert batches.run_query("view", "-G")[1] == ""
    batches.add_batch([RECORD], keys=KEYS)
    rows, stderr = batches.run_query("view", "--fields=GQ", "--info=AN,N_UNLISTED")
    assert rows[0][7:] == ["AN=8;N_UNLISTED=0", "GQ", "50", "5", "50", "5"] and stderr == ""


def test_named_counts_are_computed_in_records_that_lack_them(batches):
    records = [
        "100 A G . AC=7;AN=9 GT:GQ 0/1:50 1/1:5",
        "200 A G,T . AN=9;CSQ=stop GT:GQ 0/1:50 2/2:5",
        "300 A G . . GT:GQ ./1:50 0/0:5",
        "400 A . . . GT:GQ 0/0:50 0/0:5",
        "500 A G . . GQ 50 5",
    ]
    batches.add_batch(records, keys=KEYS)
    expected = ["AC=7;AN=9", "AN=9;AC=1,2", "AC=1;AN=3", "AN=4", "."]
    for options in ([], ["-G"], ["--fields=GQ"]):
        assert batches.view_info(*options, "--info=AC,AN") == expected
    assert batches.view_info("-G", "-rchr1:300", "--info=AC") == ["AC=1"]
    assert batches.view_info("-G") == ["AC=7;AN=9", "AN=9;CSQ=stop", ".", ".", "."]
    expected = ["AC=1;AN=2", "AN=2;AC=1,0", "AC=1;AN=1", "AN=2", "."]
    assert batches.view_info("-s", f"{batches.names[0]}-0", "--info=AC,AN") == expected
    batches.cluster.run_command("withdraw", "--yes", f"{batches.names[0]}-1")
    assert batches.view_info("-G", "--info=AC,AN") == expected


def test_lacking_count_of_another_type_is_refused(batches):
    batches.add_batch(["300 A G . . GT 0/1 0/0"], keys=[*COMMON_KEYS, "INFO AF A String"])
    result = batches.cluster.run_command("view", "--info=AF", check=False)
    assert result.returncode == 1 and "--split-alleles" in result.stderr
    assert batches.view_info("--info=AF", "--split-alleles") == ["AF=0.25"]


@pytest.mark.parametrize(
    ("decision", "remedy"), [([], "--keep-info CSQ"), (["--keep-info=none"], "cannot be restored")]
)
def test_hidden_key_is_refused_or_reported(batches, decision, remedy):
    batches.add_batch([RECORD], keys=KEYS)
    batches.add_batch([RECORD], keys=KEYS)
    batches.cluster.run_command("withdraw", "--yes", *decision, f"{batches.names[1]}-0")
    result = batches.cluster.run_command("view", "--info=CSQ", check=False)
    assert result.returncode == 1 and batches.names[1] in result.stderr and remedy in result.stderr
    assert batches.run_query("view")[1].count("CSQ") == 1
    for option in ("--no-info", "--info=AC", f"-s{batches.names[0]}-0"):
        assert batches.run_query("view", option)[1] == ""
