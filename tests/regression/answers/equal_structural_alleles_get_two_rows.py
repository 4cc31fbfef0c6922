"""ANS10: one structural allele gets two rows, each with a part of its carriers and a defined AF.

docs/matrix.md: "Symbolic alleles match when their span and the absolute value of SVLEN agree",
"Letter case never separates rows", and with `--split-alleles` an allele is "always in one row".
The second batch has the first one's alleles with REF=N, which ingest accepts as any base; with a
lower-case base in a breakend; and beside another ALT allele. The control spells them equally.
"""

from common import run_reproducer

RECORDS = [
    "chr1 1000 . A <DEL> . PASS END=2000;SVLEN=-1000 GT 0/1 0/0",
    "chr1 3000 . G G]chr2:100] . PASS SVTYPE=BND GT 0/1 0/0",
    # Before VCF 4.4, SVLEN is the difference in length, which for an inversion is 0.
    "chr1 4000 . A <INV> . PASS END=4100;SVLEN=0 GT 0/1 0/0",
]
RESPELLED_RECORDS = [
    "chr1 1000 . N <DEL> . PASS END=2000;SVLEN=-1000 GT 0/1 0/0",
    "chr1 3000 . g g]chr2:100] . PASS SVTYPE=BND GT 0/1 0/0",
    "chr1 4000 . A <INV>,<DUP> . PASS END=4100;SVLEN=0,100 GT 0/1 0/0",
]


def find_violations(store, is_control):
    store.ingest_records("first", ["A0", "A1"], RECORDS, "--unlisted=reference")
    records = RECORDS if is_control else RESPELLED_RECORDS
    store.ingest_records("second", ["B0", "B1"], records, "--unlisted=reference")
    rows = [row for row in store.read_rows("count") if row["ALT"] != "<DUP>"]
    violations = []
    for position in ("1000", "3000", "4000"):
        matches = [row for row in rows if row["POS"] == position]
        if [(row["AC"], row["AN"]) for row in matches] != [("2", "8")]:
            texts = [
                "{REF}>{ALT} END={END} AC={AC} AN={AN} AF={AF}".format(**row) for row in matches
            ]
            violations.append(f"POS={position} has {texts}, expected one row with AC=2 AN=8")
    return violations


run_reproducer(find_violations)
