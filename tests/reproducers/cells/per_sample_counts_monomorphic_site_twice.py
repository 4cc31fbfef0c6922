"""CNT7 (W161): a sample's call at a monomorphic site counts once.

Two batches have a record without an allele at one position, with ALT=. and ALT=<NON_REF>. Each
sample has N_CALLED=2. The control spells both records alike.
"""

from cells_helpers import ingest_records, read_rows
from common import IS_CONTROL, run_reproducer


def check_promise(cluster, directory):
    for name, alternate in [("a", "."), ("b", "." if IS_CONTROL else "<NON_REF>")]:
        ingest_records(cluster, directory, name, 1, [f"chr1 100 . A {alternate} . . . GT 0/0"])
    called_counts = [row[1] for row in read_rows(cluster, "count", "--per-sample")]
    return called_counts != ["1", "1"], f"{called_counts=}"


run_reproducer(check_promise)
