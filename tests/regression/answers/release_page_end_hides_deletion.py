"""ING10: in a batch of 0.1.0, a region misses a `<DEL>` that has SVLEN and no END.

The header is that of VCF 4.2 and defines END, so queries trust the stored page ends. The control
ingests the batch with the present programs.
"""

from earlier_store import run_stored_reproducer


def fill_store(store):
    store.ingest_records("deletion", ["S0"], ["chr1 100 . A <DEL> . . SVLEN=-80 GT 0/1"])


def find_violations(store):
    rows = store.read_rows("view", "-r", "chr1:150")
    return [] if rows else ["-r chr1:150 misses the deletion of 100-180"]


run_stored_reproducer("release-0.1.0", fill_store, find_violations)
