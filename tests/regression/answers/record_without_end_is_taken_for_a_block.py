"""ANS11, ANS13, ANS16: one `ALT=.` record with SVTYPE cancels `--unlisted reference` for its batch.

docs/matrix.md: "A reference block has END or FORMAT/LEN". This record has neither. It is what
`bcftools view --trim-alt-alleles` leaves of an insertion for which the batch has only a no-call.
All 99 samples are then missing at every unlisted site of every contig, AF is defined as 0.5 for a
singleton among 100, and `--max-af` drops it. The control has an empty INFO in that record.
"""

from common import make_sample_names, run_reproducer


def find_violations(store, is_control):
    store.ingest_records(
        "single", ["A0"], ["chr1 500 . A G . PASS . GT 0/1"], "--unlisted=reference"
    )
    info = "." if is_control else "SVTYPE=ALU;SVLEN=280"
    records = [
        "chr1 1000 . A G . PASS . GT 0/1" + " 0/0" * 98,
        f"chr2 1000 . A . . PASS {info} GT ./." + " 0/0" * 98,
    ]
    store.ingest_records("cohort", make_sample_names("B", 99), records, "--unlisted=reference")
    (row,) = store.read_rows("count", "-r", "chr1:500")
    rare_rows = store.read_rows("calls", "-r", "chr1:500", "--max-af", 0.01)
    if row["AN"] == "200" and len(rare_rows) == 1:
        return []
    return [
        "chr1:500 has AN={AN} AF={AF} N_MISSING={N_MISSING}, expected AN=200; ".format(**row)
        + f"calls --max-af 0.01 has {len(rare_rows)} lines, expected 1"
    ]


run_reproducer(find_violations)
