"""--min-gq and --min-dp where a batch or a record lacks the field."""

import pytest

from harness import run_program
from harness.literal_batches import COMMON_KEYS

NAMES = ("GQ", "RGQ", "GQX", "DP", "DPI")
KEYS = [*COMMON_KEYS, *(f"FORMAT {name} 1 Integer" for name in NAMES), "FORMAT DS A Float"]
GRADED_RECORD = "100 A G . . GT:GQ:DP 0/1:50:30 0/1:5:3"


def get_refusal(batches, *arguments):
    result = batches.cluster.run_command(
        *arguments, "--batch", ",".join(batches.names), check=False
    )
    assert result.returncode == 1
    return result.stderr


def count_first_allele(batches, *options):
    """Returns the AC and AN of the only allele, on which all commands must agree."""
    ((_, _, allele_count, allele_number, *_),) = map(str.split, batches.count_alleles(*options))
    (info,) = batches.view_info("--split-alleles", "--fields=GT", *options)
    assert info.startswith(f"AC={allele_count};AN={allele_number};")
    assert len(batches.run_query("calls", "--fields=GT", *options)[0]) == int(allele_count)
    return int(allele_count), int(allele_number)


@pytest.mark.parametrize(
    ("option", "record", "expected"),
    [
        ("--min-gq=20", "100 A . . . GT:RGQ 0/0:90 0/0:3", (1, 4)),
        ("--min-gq=20", "90 A . . END=120 GT:GQX 0/0:90 0/0:3", (1, 4)),
        ("--min-gq=20", "100 A G . . GT:GQ:RGQ 0/0:.:90 0/1:3:90", (1, 4)),
        ("--min-dp=10", "100 A G . . GT:DPI 0/1:30 0/1:3", (2, 4)),
    ],
)
def test_mask_reads_the_substitute_field(batches, option, record, expected):
    batches.add_batch([GRADED_RECORD], keys=KEYS)
    batches.add_batch([record], "--position-fields=GT,GQ,DP", keys=KEYS)
    assert count_first_allele(batches, option) == expected


@pytest.mark.parametrize("option", ["--min-gq=20", "--min-dp=10"])
@pytest.mark.parametrize("keys", [COMMON_KEYS, KEYS], ids=["batch", "record"])
def test_absent_field_needs_a_decision(batches, option, keys):
    batches.add_batch([GRADED_RECORD], keys=KEYS)
    batches.add_batch(["100 A G . . GT 0/1 0/0"], keys=keys)
    for command in ("view", "count", "calls"):
        message = get_refusal(batches, command, option)
        assert f'"{batches.names[1]}"' in message and "chr1:100" in message
        assert "--absent-mask-field" in message
    assert count_first_allele(batches, option, "--absent-mask-field=keep") == (2, 6)
    assert count_first_allele(batches, option, "--absent-mask-field=mask") == (1, 2)


def test_field_that_no_batch_defines_is_refused_with_the_position(batches):
    batches.add_batch(["100 A G . . GT 0/1 0/0"])
    for command in ("view", "count", "calls"):
        message = get_refusal(batches, command, "--min-gq=20")
        assert f'"{batches.names[0]}"' in message and "chr1:100" in message


def test_block_without_the_field_needs_a_decision(batches):
    batches.add_batch([GRADED_RECORD], keys=KEYS)
    batches.add_batch(["90 A <*> . END=120 GT:DP 0/0:30 0/0:3"], keys=KEYS)
    for command in (["view", "--split-alleles"], ["count"]):
        assert "chr1:90" in get_refusal(batches, *command, "--min-gq=20")
    options = ["--min-gq=20", "--min-dp=10", "--absent-mask-field=keep"]
    assert count_first_allele(batches, *options) == (1, 4)


def test_record_without_calls_needs_no_decision(batches):
    batches.add_batch([GRADED_RECORD], keys=KEYS)
    batches.add_batch(["100 A G . . GT ./. ."], keys=KEYS)
    assert count_first_allele(batches, "--min-gq=20") == (1, 2)


def test_mask_does_not_reveal_the_field_of_a_withdrawn_sample(batches):
    records = ["100 A G . . GT:GQ 0/1:50 0/1:. 0/1:.", "200 A G . . GT 0/1 0/1 0/1"]
    batches.add_batch(records, keys=KEYS)
    batches.cluster.run_command("withdraw", "--yes", f"{batches.names[0]}-0")
    for _ in ("before the erasure", "after it"):
        for region in ("chr1:100", "chr1:200"):
            options = ["--min-gq=20", "-r", region]
            for selection, count in (([], 2), (["-s", f"{batches.names[0]}-1"], 1)):
                assert count_first_allele(batches, *options, *selection) == (0, 0)
                for decision, expected in (("keep", (count, 2 * count)), ("mask", (0, 0))):
                    decided = [*options, *selection, f"--absent-mask-field={decision}"]
                    assert count_first_allele(batches, *decided) == expected
        batches.cluster.wait_for_chunks()


def test_substitute_of_a_withdrawn_sample_needs_no_position_major_copy(batches):
    records = ["100 A G . . GT:GQ:RGQ 0/0:.:50 0/1:50:. 0/1:5:."]
    batches.add_batch(records, "--position-fields=GT,GQ", keys=KEYS)
    batches.cluster.wait_for_chunks()
    batches.cluster.run_command("withdraw", "--yes", f"{batches.names[0]}-0")
    for _ in ("before the erasure", "after it"):
        assert count_first_allele(batches, "--min-gq=20", "--layout=position") == (1, 2)
        batches.cluster.wait_for_chunks()


def test_unused_substitute_needs_no_position_major_copy(batches):
    batches.add_batch([GRADED_RECORD], "--position-fields=GT,GQ", keys=KEYS)
    batches.cluster.wait_for_chunks()
    assert count_first_allele(batches, "--min-gq=20", "--layout=position") == (1, 2)


def test_mask_removes_the_dosage(batches):
    records = ["100 A G,T . . GT:DS:GQ 1/2:1,1:5 0/1:1,0:50", "200 A G . . DS:GQ 1:5 1:50"]
    batches.add_batch([*records, "300 A G . . DS 1 1"], keys=KEYS)
    assert "chr1:300" in get_refusal(batches, "view", "--min-gq=20")
    assert batches.view_cells("--fields=DS", "--min-gq=20", "--absent-mask-field=mask") == [
        "100 G,T . 1,0",
        "200 G . 1",
        "300 G . .",
    ]


@pytest.mark.parametrize("option", ["--all-sites", "--variants=chr1:100:A:G,chr1:200:A:G"])
def test_masked_pgen_has_the_sites_of_an_unselected_batch(batches, tmp_path, option):
    """Regression test for H113."""
    batches.add_batch([GRADED_RECORD], "--unlisted=reference", keys=KEYS)
    batches.add_batch(["200 A G . . GT:GQ 0/1:50"], "--unlisted=reference", keys=KEYS)
    selection = [f"--batch={batches.names[0]}", "--min-gq=20", option]
    batches.cluster.run_command("view", *selection, "-o", tmp_path / "masked.pgen")
    prefix = tmp_path / "masked"
    options = ["--memory", 1000, "--threads", 1, "--out", prefix]
    run_program("plink2", "--pfile", prefix, "--export", "vcf", *options)
    rows = (line.split() for line in prefix.with_suffix(".vcf").read_text().splitlines())
    calls = {row[1]: row[9:] for row in rows if not row[0].startswith("#")}
    assert (calls["100"], calls["200"]) == (["0/1", "./."], ["0/0", "0/0"])


def test_decisions_change_the_shard_digest(batches, tmp_path):
    batches.add_batch([GRADED_RECORD], keys=KEYS)
    batches.cluster.run_command("freeze", "create", "release")
    digests = set()
    for option in (
        "--no-info",
        "--absent-mask-field=keep",
        "--absent-mask-field=mask",
        "--half-call=haploid",
        "--min-gq=20",
        "--min-gq=30",
        "--min-dp=20",
        "--unlisted=missing",
        "--unlisted=reference",
        "--apply-filters=.",
        "--max-af=0.5",
    ):
        batches.cluster.run_command(
            "view", "--freeze=release", "--shard=1/2", option, "-o", tmp_path / "x.pgen"
        )
        digests |= {
            line for line in (tmp_path / "x.pvar").read_text().split() if "_digest=" in line
        }
    assert len(digests) == 11
