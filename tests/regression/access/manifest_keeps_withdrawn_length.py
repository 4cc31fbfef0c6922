"""WDR4, SEC11: after a complete erasure, the manifest still gives a withdrawn sample's FORMAT/LEN.

SiteSpan.max_end is the greatest end of a site chunk's records. Where a withdrawn sample's block
ends last, a reader who requests the manifest computes that cell from it. With --control, a
remaining sample has the greatest LEN.
"""

import pyarrow as pa
from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

from harness.raw_reader import RawReader
from harness.rpc import encode_fields, parse_fields

HEADER = [
    "##contig=<ID=chr1,length=100000>",
    GENOTYPE_DEFINITION,
    '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">',
]


def fetch_span_length(reader):
    """Returns max_end - last_position of the only SiteSpan."""

    def fetch_first_field(method, value):
        return reader.call_server("coordinator", "machine-00", method, {1: value})[1][0]

    summary = parse_fields(fetch_first_field("ListBatchesRequest", b"first"))
    # ManifestPartId.attempt_id is a fixed64.
    part_id = b"\x09" + summary[2][0] + encode_fields({2: summary[10][0]})
    frame = fetch_first_field("GetManifestPartsRequest", part_id)
    manifest = parse_fields(pa.input_stream(pa.py_buffer(frame), "zstd").read())
    span = parse_fields(parse_fields(manifest[10][0])[2][0])
    return span[6][0] - span[5][0]


def check_promise(directory, is_control):
    withdrawn_length = 7 if is_control else 4321
    records = [f"chr1 100 . A <*> . . . GT:LEN 0/0:{withdrawn_length} 0/0:20"]
    path = write_vcf(directory / "input.vcf", HEADER, ["A1", "A2"], records, "4.5")
    with start_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", path)
        cluster.run_command("withdraw", "--yes", "A1", "--keep-info", "none")
        cluster.wait_for_chunks(60)
        require_condition(cluster.get_status()["erasure"]["is_complete"], "the erasure is pending")
        length = fetch_span_length(RawReader(cluster, "reader"))
    return [f"the manifest gives the erased LEN={length}"] if length == withdrawn_length else []


run_reproducer(check_promise, "the manifest does not give the withdrawn sample's LEN")
