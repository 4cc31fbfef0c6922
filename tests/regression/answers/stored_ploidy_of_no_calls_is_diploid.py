"""ANS13: in a batch of 727122b, a haploid sample whose no-calls are `./.` is assumed to be 0/0.

That version counted the no-calls, and stored a ploidy of 2, which queries do not check. The control
ingests the batches with the present programs.
"""

from earlier_store import run_stored_reproducer


def fill_store(store):
    records = [f"chr1 {10 + i} . A G . . . GT {'./.' if i else '1'}" for i in range(20)]
    store.ingest_records("haploid", ["H0"], records, "--unlisted=reference")
    store.ingest_records("other", ["S0"], ["chr1 500 . A G . . . GT 0/1"], "--unlisted=reference")


def find_violations(store):
    (row,) = store.read_rows("view", "-r", "chr1:500")
    return [] if row["H0"] == "0" else ["the haploid sample is {H0}, with {INFO}".format(**row)]


run_stored_reproducer("format-2", fill_store, find_violations)
