"""WDR7: header lines with irregular spaces, brackets or attributes keep a withdrawn name.

The lines of the control are regular.
"""

from common import run_reproducer, write_vcf

IRREGULAR_LINES = [
    '##FILTER=<ID=X<10,Description= "alice lacks DP >= 10">',
    "##FILTER=<ID=Y<10,Description=alice lacks DP >= 10>",
    '##FILTER=<ID=Z,Description="",alice=1>',
    '##FORMAT=<ID=XA,Number=alice,Type=alice,Description="">',
    "##ALT=<ID=DEL,length=alice>",
    "##ALT=alice",
    "##SAMPLE=<ID=age<10,File=/data/alice.bam,Depth=>30>",
]
REGULAR_LINES = ['##FILTER=<ID=X<10,Description="alice lacks DP >= 10">']


def check_promise(cluster, directory, is_control):
    records = ["chr1 100 . A C . X<10 . GT:XA 0/1:a 0/1:b"]
    header_lines = REGULAR_LINES if is_control else IRREGULAR_LINES
    path = write_vcf(directory / "a.vcf", ["alice", "bob"], records, header_lines)
    cluster.ingest_batch("a", path)
    cluster.run_command("withdraw", "--yes", "alice")
    *lines, row = cluster.run_command("view", "-f", "X<10").stdout.splitlines()
    named_lines = [line for line in lines if "alice" in line]
    is_row_intact = row.endswith("X<10\t.\tGT:XA\t0/1:b")
    return bool(named_lines) or not is_row_intact, f"{named_lines=} {row=}"


run_reproducer(check_promise)
