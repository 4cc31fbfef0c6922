"""WDR7: a FILTER with "<" in its ID and ">" in its Description keeps a withdrawn sample's name.

The two characters are taken for a pair of brackets, so the ID includes the Description. The
Description of the control has no ">".
"""

from common import run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    condition = "DP of 10" if is_control else "DP >= 10"
    header_lines = [f'##FILTER=<ID=DP<10,Description="Proband alice lacks {condition}">']
    records = ["chr1 100 . A C . DP<10 . GT 0/1 0/1"]
    path = write_vcf(directory / "a.vcf", ["alice", "bob"], records, header_lines)
    cluster.ingest_batch("a", path)
    cluster.run_command("withdraw", "--yes", "alice")
    lines = cluster.run_command("view", "-h").stdout.splitlines()
    filter_lines = [line for line in lines if line.startswith("##FILTER=<ID=DP")]
    return len(filter_lines) != 1 or "alice" in filter_lines[0], f"{filter_lines=}"


run_reproducer(check_promise)
