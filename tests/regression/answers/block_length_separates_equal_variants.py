"""ANS7, ANS10: another sample's FORMAT/LEN gives one variant a separate row in each batch.

docs/querying.md: `--merge-alleles` joins records as `bcftools merge` does, unless their END or
SVLEN differ. docs/matrix.md: with `--split-alleles` an allele is "always in one row". These records
have neither END nor SVLEN; each starts a block for a reference sample, as VCF 4.5 allows. The
control has equal block lengths.
"""

from common import HEADER, run_reproducer


def find_violations(store, is_control):
    header = HEADER.replace("VCFv4.2", "VCFv4.5")
    header += '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">\n'
    for name, length in (("A", 50), ("B", 50 if is_control else 20)):
        records = [
            f"chr1 {position} . A {allele},<*> . PASS . GT:LEN 0/1:. 0/0:{length}"
            for position, allele in ((100, "G"), (200, "*"), (300, "A[chr2:5["))
        ]
        store.ingest_records(name, [f"{name}0", f"{name}1"], records, header=header)
    violations = []
    for command in (["view", "--merge-alleles"], ["count"]):
        positions = [row["POS"] for row in store.read_rows(*command)]
        if positions != ["100", "200", "300"]:
            violations.append(f"{' '.join(command)} has rows at POS={positions}")
    return violations


run_reproducer(find_violations)
