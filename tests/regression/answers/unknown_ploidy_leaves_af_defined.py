"""ANS12, ANS13: AF is defined, and too high, where no sample of a batch has a known ploidy.

docs/matrix.md: "Where the ploidy of no sample of a batch is known, its samples stay unlisted and AF
is undefined." The header gives chrX no length, so the 49 males of one batch have a diploid and a
haploid run, and an unknown ploidy between them. They are counted in N_MISSING there, and a
singleton among 50 samples gets AF=0.5. The control puts the singleton inside the haploid run.
"""

from common import HEADER, make_sample_names, run_reproducer


def find_violations(store, is_control):
    header = HEADER.replace("ID=chrX,length=156040895", "ID=chrX")
    records = [f"chrX {3000400 if is_control else 3000200} . A G . PASS . GT 0/1"]
    store.ingest_records("single", ["A0"], records, "--unlisted=reference", header=header)
    records = [
        "chrX 3000100 . A G . PASS . GT 0/1" + " 0/0" * 48,
        "chrX 3000300 . A G . PASS . GT 1" + " 0" * 48,
        "chrX 3000500 . A G . PASS . GT 1" + " 0" * 48,
    ]
    names = make_sample_names("M", 49)
    store.ingest_records("males", names, records, "--unlisted=reference", header=header)
    return [
        "POS={POS} has AN={AN} AF={AF} N_MISSING={N_MISSING} N_UNLISTED={N_UNLISTED}, "
        "expected AF=. and N_UNLISTED=49".format(**row)
        for row in store.read_rows("count")
        if row["AN"] == "2" and (row["AF"], row["N_UNLISTED"]) != (".", "49")
    ]


run_reproducer(find_violations)
