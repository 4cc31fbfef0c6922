"""WDR7: a definition's Source attribute still names a withdrawn sample.

With --control the name is in the Description.
"""

from common import IS_CONTROL, run_reproducer, write_vcf


def check_promise(cluster, directory):
    attributes = 'Description="DONOR1.bam"' if IS_CONTROL else 'Description="",Source="DONOR1.bam"'
    header_lines = [f"##FORMAT=<ID=DP,Number=1,Type=Integer,{attributes}>"]
    records = ["chr1 100 . A G . . . GT:DP 0/1:9 0/0:8"]
    path = write_vcf(directory / "a.vcf", ["DONOR1", "OTHER"], records, header_lines)
    cluster.ingest_batch("a", path)
    assert "DONOR1.bam" in cluster.run_command("view", "-h").stdout
    cluster.run_command("withdraw", "--yes", "DONOR1")
    has_name = "DONOR1" in cluster.run_command("view", "-h").stdout
    return has_name, f"after the withdrawal, the header {has_name=}"


run_reproducer(check_promise)
