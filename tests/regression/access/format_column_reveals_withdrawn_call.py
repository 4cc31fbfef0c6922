"""WDR7: the FORMAT column keeps keys for which only the withdrawn sample had a value.

docs/withdrawal.md: "Vector lengths, integer widths and ploidies in the output are those of the
remaining samples"; each record's field widths remain only "on the servers".

A joint caller adds PGT and PID to a record only where a sample has a phased variant. Both sites
below have a remaining carrier, so the site list reveals nothing. But after the erasure, one record
still has the keys without any value, which marks the withdrawn sample's variant. With --control,
the values belong to a remaining sample.
"""

from common import GENOTYPE_DEFINITION, run_reproducer, start_cluster, write_vcf

HEADER = [
    "##contig=<ID=chr1,length=1000>",
    GENOTYPE_DEFINITION,
    '##FORMAT=<ID=PGT,Number=1,Type=String,Description="Phased genotype">',
    '##FORMAT=<ID=PID,Number=1,Type=String,Description="Phase group">',
]


def check_promise(directory, is_control):
    cells = "0/1:.:. 0/1:0|1:20_A_C" if is_control else "0/1:0|1:20_A_C 0/1:.:."
    records = ["chr1 10 . A C . . . GT 0/0 0/1", f"chr1 20 . A C . . . GT:PGT:PID {cells}"]
    with start_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", write_vcf(directory / "a.vcf", HEADER, ["A1", "A2"], records))
        cluster.run_command("withdraw", "--yes", "A1", "--keep-info", "none")
        cluster.wait_for_chunks(60)
        rows = [record.split("\t") for record in cluster.view_records()[1:]]
    return [
        f"position={row[1]} has FORMAT={row[8]} although the remaining cell is {row[9]}"
        for row in rows
        if "PGT" in row[8] and "|" not in row[9]
    ]


run_reproducer(check_promise, "each FORMAT key has a value of a remaining sample")
