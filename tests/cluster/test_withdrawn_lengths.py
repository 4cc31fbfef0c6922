"""No span, manifest or commit record reveals a withdrawn sample's FORMAT/LEN."""

import contextlib
import io
import random
import struct

import pyarrow as pa
import pytest
from earlier_stores import reserve_fixed_ports

from harness import REPOSITORY_DIRECTORY, Cluster
from harness.catalog_faults import lose_and_recover_catalog
from harness.errors import PromiseViolationError, require_condition
from harness.modes import IS_CONTROL
from harness.raw_reader import CONFLICT, SERVED, SITE_KIND, RawReader
from harness.rpc import encode_fields, parse_fields
from harness.servers import start_fast_erasure_cluster
from harness.stored_deployment import restore_deployment
from harness.vcf_text import GENOTYPE_LINE, write_chr1_vcf, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)


# Its withdrawn sample had LEN=900 at POS=100, and its last record has POS=500.
ARCHIVE_PATH = "tests/fixtures/format-2/earlier_erasure_left_spans_and_keys.tar.xz"
REMAINING_LENGTH = 20
# The exact end of the remaining records, and its rounded bound.
EXPECTED_ENDS = {500, 499 + 65536}
CHECKSUM_SIZE_BYTES = 4


def ingest_and_withdraw(cluster, directory, withdrawn_length, variant):
    header = [
        "##contig=<ID=chr1,length=10000000>",
        GENOTYPE_LINE,
        '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">',
    ]
    records = [
        f"chr1 100 . A <*> . . . GT:LEN 0/0:{withdrawn_length} 0/0:{REMAINING_LENGTH}",
        "chr1 500 . A G . . . GT 0/1 0/1",
    ]
    path = write_vcf_with_header(directory / "input.vcf", header, ["A1", "A2"], records, "4.5")
    if "parts" in variant:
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
    for path in directory.glob("machines/*/chunks/*/records/event.*.record"):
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


@pytest.mark.parametrize(
    "variant",
    ["default", "long-block", "earlier-store", "parts", "long-block-parts"],
    indirect=True,
)
def test_commit_records_lose_withdrawn_length(directory, variant):
    """Regression test for S44. After a complete erasure, the nodes' commit records give a withdrawn
    sample's FORMAT/LEN.

    They hold the manifest and each part's description, whose SiteSpan.max_end must not depend on
    it. The variant "parts" ingests in parts, the variant "long-block" uses a LEN above 65,536, and
    the variant "earlier-store" opens a store of 727122b. In the control, a remaining sample has the
    greatest LEN.
    """
    cluster_directory = directory / "cluster"
    with contextlib.ExitStack() as stack:
        if "earlier-store" in variant and not IS_CONTROL:
            stack.enter_context(reserve_fixed_ports())
            cluster_directory.mkdir()
            restore_deployment(REPOSITORY_DIRECTORY / ARCHIVE_PATH, cluster_directory)
            cluster = stack.enter_context(
                start_fast_erasure_cluster(cluster_directory, machine_count=7)
            )
        else:
            cluster = stack.enter_context(start_fast_erasure_cluster(cluster_directory))
            length = 3_000_000 if "long-block" in variant else 900
            ingest_and_withdraw(cluster, directory, 7 if IS_CONTROL else length, variant)
        cluster.wait_for_chunks()
        require_condition(
            cluster.get_status()["erasure"]["has_erased_cells"], "the erasure is pending"
        )
        ends = read_stored_ends(cluster_directory)
        rows = cluster.view_records()
        lose_and_recover_catalog(cluster)
        assert cluster.view_records() == rows
        ends |= read_stored_ends(cluster_directory)
    require_condition(ends, "no commit record has a SiteSpan")
    violations = [f"a commit record has max_end={end}" for end in sorted(ends - EXPECTED_ENDS)]
    if violations:
        raise PromiseViolationError(violations)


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


def test_manifest_loses_withdrawn_length(directory):
    """Regression test for S44. After a complete erasure, the manifest still gives a withdrawn
    sample's FORMAT/LEN.

    SiteSpan.max_end is the greatest end of a site chunk's records. Where a withdrawn sample's block
    ends last, a reader who requests the manifest computes that cell from it. In the control, a
    remaining sample has the greatest LEN.
    """
    header = [
        "##contig=<ID=chr1,length=100000>",
        GENOTYPE_LINE,
        '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">',
    ]
    withdrawn_length = 7 if IS_CONTROL else 4321
    records = [f"chr1 100 . A <*> . . . GT:LEN 0/0:{withdrawn_length} 0/0:20"]
    path = write_vcf_with_header(directory / "input.vcf", header, ["A1", "A2"], records, "4.5")
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", path)
        cluster.run_command("withdraw", "--yes", "A1", "--keep-info", "none")
        cluster.wait_for_chunks(60)
        require_condition(
            cluster.get_status()["erasure"]["has_erased_cells"], "the erasure is pending"
        )
        length = fetch_span_length(RawReader(cluster, "reader"))
    assert length != withdrawn_length, f"the manifest gives the erased LEN={length}"


HEADER_LINES = [
    "##fileformat=VCFv4.5",
    "##contig=<ID=chr1,length=10000000>",
    '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">',
    '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">',
    "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tfirst\tsecond",
]
BLOCK_COUNT = 200


def read_varint(stream):
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte - 128 + (read_varint(stream) << 7)


def decode_zigzag(value):
    return (value >> 1) ^ -(value & 1)


def read_bits(stream, count, width):
    bits = int.from_bytes(stream.read((count * width + 7) // 8), "little")
    return [(bits >> (index * width)) & ((1 << width) - 1) for index in range(count)]


def read_level(stream, count):
    form, width = divmod(stream.read(1)[0], 64)
    values = read_bits(stream, count, width)
    assert form == 0, f"uniform values need no higher level: {form=}"
    return values


def read_packed(stream, count):
    encoded_base, transform = divmod(read_varint(stream), 4)
    base = decode_zigzag(encoded_base)
    values = []
    for residual in read_level(stream, count):
        origin = values[-1] if transform == 2 and values else base
        values.append(origin + (decode_zigzag(residual) if transform else residual))
    return values


def read_stored_spans(cluster):
    """Returns the reference lengths in the first page of each site chunk file."""
    spans = []
    for path in cluster.directory.glob("machines/*/chunks/*/*.chunk"):
        content = path.read_bytes()
        magic, version, index_size = struct.unpack_from("<4sII", content)
        if (magic, version) != (b"FDSC", 2):
            continue
        stream = io.BytesIO(content[index_size:])
        # The first position, and the low and high bits of the distances, precede the lengths.
        read_varint(stream)
        read_packed(stream, BLOCK_COUNT - 1)
        read_packed(stream, BLOCK_COUNT - 1)
        spans.append(read_packed(stream, BLOCK_COUNT))
    assert spans, "no file is a site chunk"
    return spans


def test_erasure_of_all_samples_removes_lengths(directory):
    """Regression test for S51. A complete erasure leaves no FORMAT/LEN of a withdrawn sample in the
    stored spans.

    Both samples of a batch with reference blocks are withdrawn by name. The control keeps the
    second, whose blocks have one base. The spans are decoded as in
    docs/internals/format/site-chunk.md.
    """
    lengths = random.Random(1).sample(range(2, 1024), BLOCK_COUNT)
    records = [
        f"chr1\t{2000 * index + 1}\t.\tA\t<*>\t.\t.\t.\tGT:LEN\t0/0:{length}\t0/0:1"
        for index, length in enumerate(lengths)
    ]
    path = directory / "batch.vcf"
    path.write_text("\n".join(HEADER_LINES + records) + "\n")
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("batch", path, wait=True)
        assert lengths in read_stored_spans(cluster), "the decoded spans differ from the input's"
        sample_names = ["first"] if IS_CONTROL else ["first", "second"]
        cluster.run_command("withdraw", "--yes", *sample_names)
        cluster.wait_for_chunks()
        assert cluster.get_status()["erasure"]["has_erased_cells"]
        kept_length_counts = [
            sum(span == length for span, length in zip(spans, lengths, strict=True))
            for spans in read_stored_spans(cluster)
        ]
    assert not any(kept_length_counts), (
        f"after a complete erasure, the chunk files have {kept_length_counts=} of a withdrawn "
        f"sample's {BLOCK_COUNT} FORMAT/LEN values"
    )


def test_nodes_hide_withdrawn_length_before_erasure(directory, cluster):
    """Regression test for S44. Until the erasure, a node sends any reader the site chunk with a
    withdrawn FORMAT/LEN.

    It is the record's stored span, which only the client library shortens. In the control the
    erasure has rewritten that chunk.
    """
    header_lines = ['##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">']
    records = ["chr1 100 . A <*> . . . GT:LEN 0/0:900 0/0:20"]
    path = write_chr1_vcf(directory / "a.vcf", ["withdrawn", "kept"], records, header_lines)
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
    if error_code == SERVED:
        raise PromiseViolationError(f"a read of the former site chunk has {error_code=}")


def test_site_tasks_hide_withdrawn_length_before_erasure(directory, cluster):
    """Regression test for S44. Two batches differ only in the withdrawn samples' FORMAT/LEN.

    A grant from between two withdrawals reads no span either, and an ingest still compares REF.
    """

    def read_spans(task, masked_span=2**31 - 1):
        """Returns the outcomes of a read of both sites, and of a search for chr1:2000."""
        region = encode_fields({2: 2, 3: 2 * 1999, 4: 2 * 2000})
        selections = [{7: encode_fields({2: bytes([0, 2])})}, {8: region}]
        operator = {2: 1, 15: masked_span}
        return [reader.run_site_task(task, operator | fields) for fields in selections]

    header_lines = ['##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">']
    for name, length in (("a", 1000), ("b", 4000)):
        records = [f"chr1 100 . A <*> . . . GT:LEN 0/0:{length} 0/0:30 0/0:20"]
        records.append("chr1 500 . A G . . . GT 0/1 0/1 0/1")
        samples = [f"{name}{index}" for index in range(3)]
        path = write_chr1_vcf(directory / "a.vcf", samples, records, header_lines, "4.5")
        cluster.ingest_batch(name, path, wait=True)
    reader = RawReader(cluster, "reader")
    assert read_spans(reader.plan_site_task("a")) != read_spans(reader.plan_site_task("b"))
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "a0", "b0")
    outcomes = read_spans(reader.plan_site_task("a"))
    assert [error_code for error_code, _ in outcomes] == [SERVED, SERVED]
    assert read_spans(reader.plan_site_task("b")) == outcomes
    assert read_spans(reader.plan_site_task("a"), masked_span=0) == [(CONFLICT, b"")] * 2
    for position, row_count in ((129, 1), (130, 0), (500, 1), (501, 0)):
        assert len(cluster.view_records("--batch=b", f"-rchr1:{position}")[1:]) == row_count
    for reference, exit_code in (("C", 1), ("A", 0)):
        records = [f"chr1 500 . {reference} T . . . GT 0/1", "chr1 600 . C T . . . GT 0/1"]
        path = write_chr1_vcf(directory / "c.vcf", ["c"], records)
        assert cluster.run_command("ingest", "--batch=c", path, check=False).returncode == exit_code

    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    task = reader.plan_site_task("a")
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "a1")
    assert read_spans(task) == [(CONFLICT, b"")] * 2


def test_span_omits_withdrawn_length_before_erasure(directory, cluster):
    """Regression test for S15. Until the erasure, a record's span is a withdrawn sample's
    FORMAT/LEN.

    In the control the erasure has shortened it.
    """
    header_lines = ['##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">']
    records = ["chr1 100 . A <*> . . . GT:LEN 0/0:4321 0/0:20"]
    path = write_chr1_vcf(directory / "a.vcf", ["withdrawn", "kept"], records, header_lines, "4.5")
    cluster.ingest_batch("a", path)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    if IS_CONTROL:
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
    rows = cluster.view_records("-r", "chr1:4000")[1:]
    assert not rows, f"a position that only the withdrawn sample covered has {rows=}"
