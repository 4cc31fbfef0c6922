"""WDR4: after a complete erasure, the nodes' commit records give a withdrawn sample's FORMAT/LEN.

They hold the manifest and each part's description, whose SiteSpan.max_end must not depend on it.
--parts ingests in parts, --long-block uses a LEN above 65,536, and --earlier-store opens a store
of 727122b. With --control, a remaining sample has the greatest LEN.
"""

import contextlib
import sys

import pyarrow as pa
from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

from harness import REPOSITORY_DIRECTORY
from harness.rpc import parse_fields
from harness.stored_deployment import lock_fixed_ports, restore_deployment

HEADER = [
    "##contig=<ID=chr1,length=10000000>",
    GENOTYPE_DEFINITION,
    '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">',
]
# Its withdrawn sample had LEN=900 at POS=100, and its last record has POS=500.
ARCHIVE_PATH = "tests/fixtures/format-2/earlier_erasure_left_spans_and_keys.tar.xz"
REMAINING_LENGTH = 20
# The exact end of the remaining records, and its rounded bound.
EXPECTED_ENDS = {500, 499 + 65536}
CHECKSUM_SIZE_BYTES = 4


def ingest_and_withdraw(cluster, directory, withdrawn_length):
    records = [
        f"chr1 100 . A <*> . . . GT:LEN 0/0:{withdrawn_length} 0/0:{REMAINING_LENGTH}",
        "chr1 500 . A G . . . GT 0/1 0/1",
    ]
    path = write_vcf(directory / "input.vcf", HEADER, ["A1", "A2"], records, "4.5")
    if "--parts" in sys.argv:
        cluster.ingest_batch("first", "--part=1/1", path)
        cluster.ingest_batch("first", "--commit")
    else:
        cluster.ingest_batch("first", path)
    block_end = 99 + max(withdrawn_length, REMAINING_LENGTH)
    for position, row_count in ((block_end, 1), (block_end + 1, 0)):
        rows = cluster.view_records(f"-rchr1:{position}-{position}")[1:]
        require_condition(len(rows) == row_count, f"{position=} has {rows=}")
    cluster.run_command("withdraw", "--yes", "A1", "--keep-info", "none")


def read_stored_ends(directory):
    """Returns each SiteSpan.max_end in the commit records under `directory`."""
    ends = set()
    for path in directory.rglob("event.*.record"):
        for frame in parse_fields(path.read_bytes()[:-CHECKSUM_SIZE_BYTES])[2]:
            content = parse_fields(pa.input_stream(pa.py_buffer(frame), "zstd").read())
            # Manifest.format_version is a varint, and PartDescription.site_groups is a map.
            is_manifest = content[1] and isinstance(content[1][0], int)
            groups = (
                content[10] if is_manifest else [parse_fields(entry)[2][0] for entry in content[5]]
            )
            for group in groups:
                ends.update(parse_fields(span)[6][0] for span in parse_fields(group)[2])
    return ends


def check_promise(directory, is_control):
    cluster_directory = directory / "cluster"
    with contextlib.ExitStack() as stack:
        if "--earlier-store" in sys.argv and not is_control:
            stack.enter_context(lock_fixed_ports())
            cluster_directory.mkdir()
            restore_deployment(REPOSITORY_DIRECTORY / ARCHIVE_PATH, cluster_directory)
            cluster = stack.enter_context(start_cluster(cluster_directory, machine_count=7))
        else:
            cluster = stack.enter_context(start_cluster(cluster_directory))
            length = 3_000_000 if "--long-block" in sys.argv else 900
            ingest_and_withdraw(cluster, directory, 7 if is_control else length)
        cluster.wait_for_chunks()
        require_condition(cluster.get_status()["erasure"]["is_complete"], "the erasure is pending")
        ends = read_stored_ends(cluster_directory)
    require_condition(ends, "no commit record has a SiteSpan")
    return [f"a commit record has max_end={end}" for end in sorted(ends - EXPECTED_ENDS)]


run_reproducer(check_promise, "no stored max_end depends on the withdrawn sample's LEN")
