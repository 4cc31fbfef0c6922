"""After a withdrawal, regions find every remaining long block, and no bound shows an erased one."""

import pyarrow as pa
import pytest

from harness.backups import list_samples, run_paused
from harness.catalog_faults import fork_history, lose_and_recover_catalog, recover_and_resume
from harness.commands import wait_until
from harness.forced_recoveries import list_event_records, recover_without_files
from harness.raw_reader import RawReader
from harness.rpc import encode_fields, parse_fields
from harness.vcf_text import GENOTYPE_LINE, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)

UNLIMITED = "unlimited"
LENGTHS = {"longest": 3_000_000, "long": 200_000, "short": 20}
FAST_ERASURE = {"maintenance.erasure_delay_seconds": 1}


def ingest_blocks(cluster, directory, prefix=""):
    """Each of the two parts becomes a span."""
    header = [
        "##contig=<ID=chr1,length=10000000>",
        GENOTYPE_LINE,
        '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Block length">',
    ]
    cells = " ".join(f"0/0:{length}" for length in LENGTHS.values())
    records = [f"chr1 100 . A <*> . . . GT:LEN {cells}", "chr1 5000000 . A G . . . GT 0/1 0/1 0/1"]
    names = [prefix + name for name in LENGTHS]
    for index, record in enumerate(records, 1):
        path = write_vcf_with_header(directory / "a.vcf", header, names, [record], "4.5")
        cluster.ingest_batch("a", f"--part={index}/2", path)
    cluster.ingest_batch("a", "--commit", wait=not prefix)


def list_overhangs(frame):
    manifest = parse_fields(pa.input_stream(pa.py_buffer(frame), "zstd").read())
    spans = [parse_fields(span) for group in manifest[10] for span in parse_fields(group)[2]]
    return [UNLIMITED if span[6][0] > 2**33 else span[6][0] - span[5][0] for span in spans]


def fetch_overhangs(reader):
    """Returns each span's max_end - last_position, as a client gets it."""

    def fetch_first_field(method, value):
        return reader.call_server("coordinator", "machine-00", method, {1: value})[1][0]

    summary = parse_fields(fetch_first_field("ListBatchesRequest", b"a"))
    # ManifestPartId.attempt_id is a fixed64.
    part_id = b"\x09" + summary[2][0] + encode_fields({2: summary[10][0]})
    return list_overhangs(fetch_first_field("GetManifestPartsRequest", part_id))


def assert_block_length(cluster, length, *options):
    for position, row_count in ((99 + length, 1), (100 + length, 0)):
        assert len(cluster.view_records(f"-rchr1:{position}-{position}", *options)[1:]) == row_count


def test_bounds_follow_the_remaining_samples(start_cluster, directory):
    """Regression test for S44."""
    cluster = start_cluster(coordinator_options=FAST_ERASURE)
    ingest_blocks(cluster, directory)
    reader = RawReader(cluster, "reader")
    assert fetch_overhangs(reader) == [2**22, 2**16]
    cluster.run_command("backup", "create", directory / "backup")
    for name, length, overhang in (("longest", 200_000, 2**18), ("long", 20, 2**16)):
        cluster.run_command("admin", "pause-maintenance")
        cluster.run_command("withdraw", "--yes", name, "--keep-info=none")
        assert fetch_overhangs(reader) == [UNLIMITED] * 2
        assert_block_length(cluster, length)
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
        assert fetch_overhangs(reader) == [overhang, 2**16]
        assert_block_length(cluster, length)
        if name == "longest":
            lose_and_recover_catalog(cluster)
            assert_block_length(cluster, length)
            cluster.wait_for_chunks()
            assert fetch_overhangs(reader) == [overhang, 2**16]
            cluster.run_command("backup", "create", directory / "backup")

    (path,) = (directory / "backup").rglob("manifest*")
    assert list_overhangs(path.read_bytes()) == [UNLIMITED] * 2
    target = start_cluster(coordinator_options=FAST_ERASURE)
    target.run_command("backup", "restore", directory / "backup", "--yes")
    assert_block_length(target, 200_000)


@pytest.mark.parametrize("lost_count", [1, 2])
def test_recovery_without_the_withdrawal_finds_long_blocks(start_cluster, directory, lost_count):
    """The replaced records outlast the withdrawal's, and with `lost_count` 2 also the commit's."""
    cluster = start_cluster(coordinator_options=FAST_ERASURE)
    ingest_blocks(cluster, directory)
    commit_sequence = max(list_event_records(cluster))
    cluster.run_command("withdraw", "--yes", "short", "--keep-info=none")
    cluster.wait_for_chunks()
    records = list_event_records(cluster)
    first_lost_sequence = commit_sequence + 2 - lost_count
    recover_without_files(
        cluster,
        [path for key, paths in records.items() if key >= first_lost_sequence for path in paths],
    )
    if lost_count == 2:
        cluster.ingest_batch("a", "--commit")
    assert_block_length(cluster, 3_000_000)
    cluster.wait_for_chunks()
    assert_block_length(cluster, 3_000_000)


def test_merge_renames_a_batch_with_a_replaced_manifest(start_cluster, directory):
    """Both histories have a batch "a", and have replaced its manifest."""
    cluster = start_cluster(coordinator_options=FAST_ERASURE)

    def list_records():
        return set(cluster.directory.glob("machines/*/chunks/*/records/event.*.record"))

    def ingest_and_erase(prefix):
        former_paths = list_records()
        ingest_blocks(cluster, directory, prefix)
        paths = list_records() - former_paths
        commit_name = max(path.name for path in paths)
        contents = {path: path.read_bytes() for path in paths if path.name == commit_name}
        cluster.run_command("withdraw", "--yes", f"{prefix}longest", "--keep-info=none")
        cluster.run_command("admin", "resume-maintenance")
        wait_until(lambda: all(path.read_bytes() != contents[path] for path in contents), 120)

    fork_history(cluster, lambda: ingest_and_erase("x"), lambda: ingest_and_erase("y"))
    recover_and_resume(cluster)
    cluster.wait_for_chunks()
    lose_and_recover_catalog(cluster)
    assert sorted(list_samples(cluster)) == ["xlong", "xshort", "ylong", "yshort"]
    for name in ("xlong", "ylong"):
        assert_block_length(cluster, 200_000, "-s", name)


def test_scan_outlasts_the_measurement(start_cluster, directory):
    """Its plan has both site groups. The renewed grants must cover the first one too."""
    cluster = start_cluster(coordinator_options=FAST_ERASURE)
    ingest_blocks(cluster, directory)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "longest", "--keep-info=none")
    arguments = ("view", "-rchr1:5000000", "-o", directory / "output.vcf")
    with run_paused(cluster, directory, "scan.before_slot_read", *arguments):
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
    assert "chr1\t5000000\t" in (directory / "output.vcf").read_text()
