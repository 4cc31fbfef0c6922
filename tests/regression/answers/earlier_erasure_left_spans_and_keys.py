"""WDR7: an erasure of 727122b left the span and the FORMAT keys of the withdrawn sample.

The control ingests and erases with the present programs.
"""

from common import HEADER
from earlier_store import run_stored_reproducer

LENGTH_LINE = '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">\n'


def fill_store(store):
    records = [
        "chr1 100 . A <*> . . . GT:LEN 0/0:900 0/0:20 0/0:20",
        "chr1 500 . A G . . . GT:DP 0/1:7 0/1:. 0/0:.",
    ]
    store.ingest_records("blocks", ["S0", "S1", "S2"], records, header=HEADER + LENGTH_LINE)
    store.cluster.run_command("withdraw", "--yes", "S0")


def find_violations(store):
    def list_rows():
        rows = store.read_rows("view", "-sS1", "-rchr1:500")
        return [f"{row['POS']} {row['FORMAT']}" for row in rows]

    first_rows = list_rows()
    store.cluster.wait_for_chunks()
    return [str(rows) for rows in (first_rows, list_rows()) if rows != ["500 GT"]]


run_stored_reproducer("format-2", fill_store, find_violations)
