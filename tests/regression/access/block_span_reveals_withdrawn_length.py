"""WDR4, WDR7: a withdrawn sample's FORMAT/LEN value survives the erasure as its record's span.

docs/withdrawal.md: maintenance "erases their cells", and "What remains" lists no cell value.

The span of a VCF 4.5 reference block is its greatest FORMAT/LEN. Where that is the withdrawn
sample's, Python's variant_length still equals the erased cell, and a region that only this sample
covered still selects the record. With --control, a remaining sample has the greatest LEN.
"""

from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

import fidelis

HEADER = [
    "##contig=<ID=chr1,length=100000>",
    GENOTYPE_DEFINITION,
    '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">',
]
REMAINING_LENGTH = 20


def check_promise(directory, is_control):
    withdrawn_length = 7 if is_control else 4321
    records = [f"chr1 100 . A <*> . . . GT:LEN 0/0:{withdrawn_length} 0/0:{REMAINING_LENGTH}"]
    path = write_vcf(directory / "input.vcf", HEADER, ["A1", "A2"], records, "4.5")
    with start_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", path)
        cluster.run_command("withdraw", "--yes", "A1", "--keep-info", "none")
        cluster.wait_for_chunks(60)
        require_condition(cluster.get_status()["erasure"]["is_complete"], "the erasure is pending")
        lengths = fidelis.connect(cluster.config_path).read()["variant_length"].tolist()
        rows = cluster.view_records("-r", "chr1:4000")[1:]
    violations = []
    if lengths != [REMAINING_LENGTH]:
        violations.append(
            f"variant_length={lengths} is the erased LEN; expected={REMAINING_LENGTH}"
        )
    if rows:
        violations.append(f"chr1:4000, which only the withdrawn sample covered, returns {rows=}")
    return violations


run_reproducer(check_promise, "the span is that of the remaining sample")
