"""ANS14: with `--merge-alleles -f PASS`, the 1/1 carrier of a filtered record is 0/0, and counts in
AF.

docs/matrix.md: "the samples of a batch whose record fails are missing". One batch has a passing
A>T. The other has a passing A>G and a failing A>T. `--split-alleles` makes that batch missing for
T, and without `-f` the merged row has no AF. The control omits `-f`.
"""

from common import run_reproducer


def find_violations(store, is_control):
    store.ingest_records("first", ["A0"], ["chr1 100 . A G,T . PASS . GT 1/2"])
    records = ["chr1 100 . A G . PASS . GT 0/0 0/1", "chr1 100 . A T . LowQual . GT 1/1 0/0"]
    store.ingest_records("second", ["CARRIER", "B1"], records)
    return [
        f"ALT={row['ALT']} has CARRIER=0/0 and {row['INFO']}"
        for row in store.read_rows(
            "view", "--merge-alleles", *([] if is_control else ["-f", "PASS"])
        )
        if "T" in row["ALT"] and row["CARRIER"] == "0/0" and ";AF=" in row["INFO"]
    ]


run_reproducer(find_violations)
