"""ING10, ANS11: in a batch of 727122b, a region beyond a site page's stored end misses a record.

That version stored too short a span for an END inside REF, for several ENDs under Number=1, and for
a lower-case allele with only SVLEN. The control ingests the batches with the present programs.
"""

from earlier_store import run_stored_reproducer

SITES_BY_BATCH = {
    "short_end": "ACGT A . . END=100",
    "several_ends": "A <DEL>,<DUP> . . END=150,180",
    "lower_case": "A <del> . . SVLEN=-80",
}


def fill_store(store):
    for name, site in SITES_BY_BATCH.items():
        store.ingest_records(name, [name], [f"chr1 100 . {site} GT 0/1"])


def find_violations(store):
    return [
        f"-r chr1:102 misses the record 100 {site}"
        for name, site in SITES_BY_BATCH.items()
        if not store.read_rows("view", "--batch", name, "-r", "chr1:102")
    ]


run_stored_reproducer("format-2", fill_store, find_violations)
