"""ANS1, ING7: VCF output, the default, changes floats that 32 bits hold exactly.

docs/querying.md: "Cells are returned as they were ingested", and the site columns of one whole
batch are "Unchanged". docs/input.md allows only the rounding to 32 bits. `view` and `calls` print 6
significant digits, as bcftools does; no document says so. The control has values of 6 digits.
"""

import struct

from common import HEADER, run_reproducer


def find_violations(store, is_control):
    quality, dosage = ("123456", "0.999999") if is_control else ("1234567", "0.9999999")
    header = HEADER + '##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">\n'
    record = f"chr1 100 . A G {quality} PASS . GT:DS 0/1:{dosage}"
    store.ingest_records("floats", ["S0"], [record], header=header)
    row = store.read_rows("view")[0]
    values = {
        "QUAL": (quality, row["QUAL"]),
        "DS in view": (dosage, row["S0"].split(":")[1]),
        "DS in calls": (dosage, store.read_rows("calls")[0]["DS"]),
    }
    return [
        f"{name} was {expected} and is {actual}"
        for name, (expected, actual) in values.items()
        if struct.pack("f", float(expected)) != struct.pack("f", float(actual))
    ]


run_reproducer(find_violations)
