"""ANS13: no-calls that are written as `.` make diploid samples haploid, or of unknown ploidy.

docs/matrix.md: a sample's ploidy is that of at least 90% of its calls, and 2 without a call on an
autosome. "Where the ploidy of no sample of a batch is known, its samples stay unlisted and AF is
undefined." All calls of the trio are diploid. In 3 of its 20 records on chr1, and in its only one
on chr2, every GT is `.`. The control writes `./.`.
"""

from common import run_reproducer


def find_violations(store, is_control):
    records = [f"{contig} 500 . A G . PASS . GT 0/1" for contig in ("chr1", "chr2")]
    store.ingest_records("single", ["A0"], records, "--unlisted=reference")
    no_calls = " ".join(["./." if is_control else "."] * 3)
    records = [
        f"chr1 {1000 + index} . A G . PASS . GT {no_calls if index < 3 else '0/1 0/1 0/0'}"
        for index in range(20)
    ]
    records.append(f"chr2 1000 . A G . PASS . GT {no_calls}")
    store.ingest_records("trio", ["CHILD", "FATHER", "MOTHER"], records, "--unlisted=reference")
    return [
        f"{row['#CHROM']}:500 has CHILD={row['CHILD']} and {row['INFO']}, expected 0/0 and AN=8"
        for row in store.read_rows("view", "--split-alleles", "-r", "chr1:500,chr2:500")
        if row["CHILD"] != "0/0"
    ]


run_reproducer(find_violations)
