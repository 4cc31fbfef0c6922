"""SEC11: until the erasure, a node sends any reader the site chunk with a withdrawn FORMAT/LEN.

It is the record's stored span, which only the client library shortens. With --control the erasure
has rewritten that chunk.
"""

from common import IS_CONTROL, run_reproducer, write_vcf

from harness.raw_reader import SERVED, SITE_KIND, RawReader


def check_promise(cluster, directory):
    header_lines = ['##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">']
    records = ["chr1 100 . A <*> . . . GT:LEN 0/0:900 0/0:20"]
    path = write_vcf(directory / "a.vcf", ["withdrawn", "kept"], records, header_lines)
    cluster.ingest_batch("a", path, wait=True)
    reader = RawReader(cluster, "reader")
    site_chunk, grant = reader.plan_tile("kept", SITE_KIND)
    assert reader.read_page(site_chunk, grant) == SERVED
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    if IS_CONTROL:
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
    error_code = reader.read_page(site_chunk, reader.plan_tile("kept", SITE_KIND)[1])
    return error_code == SERVED, f"a read of the former site chunk has {error_code=}"


run_reproducer(check_promise)
