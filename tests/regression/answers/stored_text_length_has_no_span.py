"""ING10, ANS16: 727122b stored no span for a FORMAT/LEN of Type String.

A query that needs it gives the right answer, or names the batch and the remedy. The control
ingests with the present programs.
"""

from common import HEADER
from earlier_store import run_stored_reproducer

LENGTH_LINE = '##FORMAT=<ID=LEN,Number=1,Type=String,Description="Block length">\n'


def fill_store(store):
    store.ingest_records("variants", ["carrier"], ["chr1 130 . A G . . . GT 0/1"])
    for name, info in (("length", "."), ("end", "END=149")):
        records = [f"chr1 100 . A <*> . . {info} GT:LEN 0/0:50 0/0:20"]
        store.ingest_records(name, [f"{name}0", f"{name}1"], records, header=HEADER + LENGTH_LINE)


def find_violations(store):
    violations = []
    for name in ("length", "end"):
        result = store.run_query("count", "-H", f"--batch=variants,{name}")
        is_refused = 'batch "length"' in result.stderr and "ingest it again" in result.stderr
        if not is_refused and result.stdout.split()[4:7] != ["1", "4", "0.25"]:
            violations.append(f"{name}: {result.stdout.split()[4:7]} {result.stderr}")
        if len(store.read_rows("view", f"--batch={name}")) != 1:
            violations.append(f"{name}: the export lacks its record")
    return violations


run_stored_reproducer("format-2", fill_store, find_violations)
