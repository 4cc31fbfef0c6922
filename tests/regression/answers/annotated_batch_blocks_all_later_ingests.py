"""MEM5, ING1, VIS6: after one batch that defines 1,600 INFO keys, every ingest into the store
fails.

docs/input.md accepts a header of 256 MiB, and docs/ingest.md says of a failure: "run the same
command again". The response that begins an ingest lists the key definitions of all stored batches.
Over 64 KiB it is replaced by the error "the request has succeeded, but its response ... was lost",
on a healthy cluster and for every later batch. The control defines 100 keys.
"""

from common import HEADER, run_reproducer


def find_violations(store, is_control):
    header = HEADER + "".join(
        f'##INFO=<ID=population_frequency_{index:04},Number=A,Type=Integer,Description="Annotation">\n'
        for index in range(100 if is_control else 1600)
    )
    records = ["chr1 100 . A G . PASS . GT 0/1"]
    store.ingest_records("annotated", ["A0"], records, header=header)
    for _ in range(3):
        try:
            store.ingest_records("plain", ["B0"], records)
            return []
        except RuntimeError as error:
            message = str(error).rpartition("fidelis: ")[2].strip()
            if "was lost" not in message:
                raise
    return [f"3 of 3 attempts to ingest a plain batch fail: {message}"]


run_reproducer(find_violations)
