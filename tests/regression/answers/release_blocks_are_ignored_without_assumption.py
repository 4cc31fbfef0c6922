"""ANS11, OPS15: a gVCF batch of 0.1.0 follows rules 3 and 4 only with `--unlisted reference`.

Its 99 samples are 0/0 in a record whose REF covers another batch's SNV. With `--unlisted missing`
they are unlisted, so that the singleton has a defined AF of 0.5, and `--max-af 0.01` drops it. The
control ingests the batches with the present programs.
"""

from common import make_sample_names
from earlier_store import run_stored_reproducer

SAMPLE_COUNT = 99


def fill_store(store):
    cells = " ".join(["0/0"] * SAMPLE_COUNT)
    records = [
        f"chr1 1 . A <NON_REF> . . END=99 GT {cells} 0/0",
        f"chr1 100 . ACGT A,<NON_REF> . . . GT {cells} 0/1",
        f"chr1 104 . A <NON_REF> . . END=200 GT {cells} 0/0",
    ]
    store.ingest_records("blocks", make_sample_names("G", SAMPLE_COUNT + 1), records)
    store.ingest_records("variants", ["V"], ["chr1 102 . G C . . . GT 0/1"])


def find_violations(store):
    violations = []
    for options in ([], ["--unlisted=missing"], ["--unlisted=reference"]):
        row = store.read_rows("count", "-r", "chr1:102", *options)[-1]
        values = row["ALT"], row["AN"], row["AF"]
        if values != ("C", "200", "0.005"):
            violations.append(f"count {options} has ALT, AN, AF={values}, expected AN=200")
    rows = store.read_rows("calls", "--unlisted=missing", "--max-af=0.01")
    if not any(row["SAMPLE"] == "V" for row in rows):
        violations.append("calls --max-af drops the singleton")
    return violations


run_stored_reproducer("release-0.1.0", fill_store, find_violations)
