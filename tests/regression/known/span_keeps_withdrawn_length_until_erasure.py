"""WDR7: until the erasure, a record's span is a withdrawn sample's FORMAT/LEN.

With --control the erasure has shortened it.
"""

from common import IS_CONTROL, run_reproducer, write_vcf


def check_promise(cluster, directory):
    header_lines = ['##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">']
    records = ["chr1 100 . A <*> . . . GT:LEN 0/0:4321 0/0:20"]
    path = write_vcf(directory / "a.vcf", ["withdrawn", "kept"], records, header_lines, "4.5")
    cluster.ingest_batch("a", path)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    if IS_CONTROL:
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
    rows = cluster.view_records("-r", "chr1:4000")[1:]
    return bool(rows), f"a position that only the withdrawn sample covered has {rows=}"


run_reproducer(check_promise)
