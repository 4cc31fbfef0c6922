"""ANS13, ANS11: the homozygous carrier of an 801-base deletion is 0/0 for the same `<DEL>`.

docs/matrix.md: nothing is assumed "for a carrier of an overlapping allele", except for "a small
variant inside a symbolic allele", and "Rule 2 does not apply to a structural variant where the
batch has an overlapping one, because they may be two estimates of one event". Both fail when the
batch spells its deletion in bases, with SVTYPE, SVLEN and END. The control spells it as `<DEL>`.
"""

from common import run_reproducer


def find_violations(store, is_control):
    def make_record(position, alleles, calls):
        info = f"END={position + 801};SVTYPE=DEL;SVLEN=-801"
        return f"chr1 {position} . {alleles} . PASS {info} GT {calls}"

    records = [make_record(position, "A <DEL>", "0/1 0/0") for position in (2000, 5000)]
    store.ingest_records("symbolic", ["A0", "A1"], records, "--unlisted=reference")
    alleles = "A <DEL>" if is_control else "A" + "CG" * 400 + "T A"
    records = [make_record(position, alleles, "1/1 0/0") for position in (2000, 5003)]
    store.ingest_records("resolved", ["CARRIER", "B1"], records, "--unlisted=reference")
    return [
        f"the 1/1 carrier is 0/0 for ALT={row['ALT']} at POS={row['POS']}"
        for row in store.read_rows("view", "--split-alleles")
        if row["CARRIER"] == "0/0"
    ]


run_reproducer(find_violations)
