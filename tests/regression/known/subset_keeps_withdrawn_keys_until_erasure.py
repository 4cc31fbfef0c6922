"""WDR7: until the erasure, a sample subset has a FORMAT key that only a withdrawn sample had.

With --control the erasure has marked that key.
"""

from common import IS_CONTROL, run_reproducer, write_vcf


def check_promise(cluster, directory):
    header_lines = ['##FORMAT=<ID=PS,Number=1,Type=Integer,Description="Phase set">']
    records = ["chr1 100 . A C . . . GT:PS 0|1:100 0/1:. 0/0:."]
    path = write_vcf(directory / "a.vcf", ["withdrawn", "kept", "other"], records, header_lines)
    cluster.ingest_batch("a", path)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    if IS_CONTROL:
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
    keys = cluster.view_records("-s", "kept")[1].split("\t")[8]
    return keys != "GT", f"the subset has FORMAT={keys}"


run_reproducer(check_promise)
