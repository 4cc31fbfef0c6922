"""No interface reveals the sex, ploidy or values of a withdrawn sample."""

import numpy as np

import fidelis
from harness.literal_batches import COMMON_KEYS, write_literal_batch

KEYS = [*COMMON_KEYS, "INFO MLEAC A Integer", "FORMAT DP 1 Integer", "FORMAT FT 1 String"]
KEYS += ["FORMAT PL G Integer", "FORMAT GP G Float"]
REMAINING_CELLS = "0/1:300,0,.:0,1,. 1:50,0:0.25,0.75"
# The first sample is withdrawn.
RECORDS_BY_SEX = {
    "male": [
        "10 A G,T . MLEAC=2,1 GT:DP:FT 1/2:40000:low_quality 0/1:20:PASS ./.:.:.",
        f"20 A G . MLEAC=4 GT:PL:GP 0/1/1:40000,9,0,9:0,0,1,0 {REMAINING_CELLS}",
        "30 A G . . GT 0/1 0/0 0/0",
        "chrY:10 A G . . GT 0 . .",
    ],
    "female": [
        "10 A G,T . MLEAC=1,0 GT:DP:FT 0/0:30:PASS 0/1:20:PASS ./.:.:.",
        f"20 A G . MLEAC=2 GT:PL:GP 0/0:0,9,90:1,0,0 {REMAINING_CELLS}",
        "40 A T . . GT 1/1 0/0 0/0",
        "chrY:10 A G . . GT ./. . .",
    ],
}
OTHER_RECORDS = ["10 A C . . GT 0/1", "chrY:20 A G . . GT 1"]


def ingest_records(cluster, path, samples, records):
    text = write_literal_batch(path, samples, records, KEYS).read_text()
    path.write_text(text.replace("chr2", "chrY"))
    cluster.ingest_batch(path.stem, "--unlisted=reference", path)


def read_answers(cluster):
    commands = ["count", "count --unlisted=missing", "calls"]
    for form in ("", "--merge-alleles", "--split-alleles", "--unlisted=missing", "--batch=family"):
        commands += [f"view {form}", f"view -Ou {form}"]
    answers = {
        command: cluster.run_command(*command.split(), text=False).stdout for command in commands
    }
    with fidelis.connect(cluster.config_path) as client:
        for options in ({}, {"split_alleles": True}, {"batches": "family"}):
            for name, array in client.read(**options).items():
                answers[f"{name} {options}"] = (array.dtype, np.array2string(array))
    return answers


def test_answers_do_not_depend_on_the_withdrawn_sample(cluster, tmp_path):
    ingest_records(cluster, tmp_path / "other.vcf", ["other"], OTHER_RECORDS)
    answers = []
    for sex, records in RECORDS_BY_SEX.items():
        cluster.run_command("admin", "pause-maintenance")
        ingest_records(cluster, tmp_path / "family.vcf", [sex, "mother", "sister"], records)
        cluster.run_command("withdraw", "--yes", sex)
        answers.append(read_answers(cluster))
        assert not cluster.get_status()["erasure"]["has_erased_cells"]
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
        assert cluster.get_status()["erasure"]["has_erased_cells"]
        answers[-1] |= {f"erased: {key}": value for key, value in read_answers(cluster).items()}
        cluster.run_command("withdraw", "--yes", "--batch=family")
    first, second = answers
    for cells in ("0/1:20:PASS ./.:.:.", REMAINING_CELLS):
        assert cells.replace(" ", "\t").encode() in first["view --batch=family"]
    assert first.keys() == second.keys()
    assert {key: (first[key], second[key]) for key in first if first[key] != second[key]} == {}
