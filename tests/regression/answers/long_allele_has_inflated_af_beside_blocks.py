"""ANS16: a deletion of over 200 bases gets a defined AF that ignores every batch with short blocks.

docs/matrix.md: "A joint call, split into carrier-only batches or batches with blocks, keeps its AC,
AN, AF and carriers". Called blocks of 100 bases cover all 99 other samples without a gap. They are
missing, as the documented limit of 200 bases says, but AF is then 0.5 instead of 0.005 or
undefined. With `--unlisted reference` the same limit makes AF undefined. The control deletes 150
bases.
"""

from common import make_sample_names, run_reproducer


def find_violations(store, is_control):
    record = f"chr1 1000 . A <DEL> . PASS END={1150 if is_control else 1350} GT 0/1"
    store.ingest_records("carrier", ["A0"], [record])
    blocks = [
        f"chr1 {position} . A <NON_REF> . . END={position + 99} GT" + " 0/0" * 99
        for position in range(900, 1500, 100)
    ]
    store.ingest_records("blocks", make_sample_names("B", 99), blocks)
    (row,) = store.read_rows("count")
    if row["AF"] in (".", "0.005"):
        return []
    return ["a singleton among 100 covered samples has AN={AN} AF={AF}".format(**row)]


run_reproducer(find_violations)
