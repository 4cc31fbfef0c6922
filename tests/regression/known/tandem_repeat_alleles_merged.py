"""ANS10: <CNV:TR> alleles of one span with different repeat counts are different alleles."""

from common import IS_CONTROL, run_reproducer, write_vcf

HEADER_LINES = [
    '##INFO=<ID=SVLEN,Number=A,Type=Integer,Description="Length">',
    '##INFO=<ID=RUS,Number=.,Type=String,Description="Repeat unit">',
    '##INFO=<ID=RUC,Number=.,Type=Float,Description="Repeat count">',
]


def check_promise(cluster, directory):
    for batch, repeat_count, length in (("a", 12, 30), ("b", 45, 33 if IS_CONTROL else 30)):
        record = f"chr1 100 . T <CNV:TR> . . SVLEN={length};RUS=CAG;RUC={repeat_count} GT 0/1"
        path = write_vcf(directory / f"{batch}.vcf", [f"{batch}1"], [record], HEADER_LINES, "4.4")
        cluster.ingest_batch(batch, path)
    output = cluster.run_command("count", "-H", "--carriers").stdout
    allele_counts = [int(row.split("\t")[4]) for row in output.splitlines()]
    return allele_counts != [
        1,
        1,
    ], f"alleles of 12 and 45 repeats: AC={allele_counts}, expected [1, 1]"


run_reproducer(check_promise)
