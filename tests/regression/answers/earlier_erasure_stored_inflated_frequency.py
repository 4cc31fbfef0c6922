"""ANS16, WDR6: an erasure of 727122b stored an AF without the samples inside their LEN blocks.

The control ingests and erases with the present programs.
"""

from common import HEADER
from earlier_store import run_stored_reproducer

LINES = [
    '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">\n',
    '##INFO=<ID=AF,Number=A,Type=Float,Description="Allele frequency">\n',
]


def fill_store(store):
    records = [
        "chr1 90 . A <*> . . . GT:LEN 0/0:10 0/0:50 0/0:50",
        "chr1 100 . A G . . AF=0.167 GT 0/1 . .",
        "chr1 200 . A G . . AF=0.167 GT 0/1 0/0 0/0",
    ]
    store.ingest_records("blocks", ["S0", "S1", "S2"], records, header=HEADER + "".join(LINES))
    store.cluster.run_command("withdraw", "--yes", "S2")


def find_violations(store):
    actual = [row["INFO"] for row in store.read_rows("view", "-G")][1:]
    return [] if actual == ["AF=.", "AF=0.25"] else [f"the variants have {actual}"]


run_stored_reproducer("format-2", fill_store, find_violations)
