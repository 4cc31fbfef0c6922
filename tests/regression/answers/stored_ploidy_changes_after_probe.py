"""ANS13: in a batch of 727122b, a sample of unknown ploidy is assumed to be 0/0.

11% of its calls are haploid, but they follow the 131,072 records that a query probes. That version
counted its no-calls as diploid. The control ingests the batches with the present programs.
"""

from earlier_store import run_stored_reproducer


def fill_store(store):
    calls = ["0/1", "0/1", "./."] * 44_000 + ["1"] * 11_000
    records = [f"chr1 {1000 + index} . A G . . . GT {call}" for index, call in enumerate(calls)]
    store.ingest_records("mixed", ["M0"], records, "--unlisted=reference")
    store.ingest_records("other", ["S0"], ["chr1 500 . A G . . . GT 0/1"], "--unlisted=reference")


def find_violations(store):
    (row,) = store.read_rows("view", "-r", "chr1:500")
    return [] if row["M0"] == "./." else ["the sample is {M0}, with {INFO}".format(**row)]


run_stored_reproducer("format-2", fill_store, find_violations)
