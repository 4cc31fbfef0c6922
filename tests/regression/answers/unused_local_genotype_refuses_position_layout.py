"""`count --layout position` refuses a batch whose header defines an LGT that no record has.

The batch has a position-major copy of GT, its only field. The control does not define LGT.
"""

from common import HEADER, run_reproducer

LOCAL_LINE = '##FORMAT=<ID=LGT,Number=1,Type=String,Description="Local genotype">\n'


def find_violations(store, is_control):
    header = HEADER if is_control else HEADER + LOCAL_LINE
    records = ["chr1 10 . A G . . . GT 0/1"]
    store.ingest_records("cohort", ["S0"], records, "--position-fields=GT", header=header)
    store.cluster.wait_for_chunks()
    result = store.run_query("count", "--layout=position")
    return [result.stderr.strip()] if result.returncode != 0 else []


run_reproducer(find_violations)
