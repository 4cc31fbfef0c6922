"""WDR7: a definition keeps a withdrawn name that precedes a quoted value inside angle brackets.

The name is parsed as part of an attribute's name. The control leaves the quotes out.
"""

from common import run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    source = "<a,alice,version=1>" if is_control else '<a,alice,version="1">'
    header_lines = [f'##FORMAT=<ID=XA,Number=1,Type=Integer,Description="",Source={source}>']
    records = ["chr1 100 . A C . . . GT:XA 0/1:1 0/1:2"]
    path = write_vcf(directory / "a.vcf", ["alice", "bob"], records, header_lines)
    cluster.ingest_batch("a", path)
    cluster.run_command("withdraw", "--yes", "alice")
    cluster.run_command("wait")
    lines = cluster.run_command("view", "-h").stdout.splitlines()
    named_lines = [line for line in lines if "alice" in line]
    return bool(named_lines), f"{named_lines=}"


run_reproducer(check_promise)
