"""What remains on disk after a withdrawal."""

import collections
import random

import pytest

from harness import read_bcftools_records, run_program, wait_until

SMALL_TILES = ("--samples-per-tile", 8, "--extent-size", 1)
SAMPLE_COUNT = 24
SITE_COUNT = 3000
ERASED_INDEX = 11
PAGE_BYTES = 4096
HEADER = """##fileformat=VCFv4.2
##contig=<ID=chr1,length=1000000>
##INFO=<ID=MQ,Number=1,Type=Integer,Description="Mapping quality">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">
##FORMAT=<ID=TX,Number=1,Type=String,Description="Text">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"""


def fill_counts(text, path, tags="AC,AN,AF"):
    run_program("bcftools", "+fill-tags", "-o", path, "--", "-t", tags, input=text)
    return path


def write_batch(directory, name):
    """All batches have the same cells, except for those of sample ERASED_INDEX."""
    generators = [random.Random(index) for index in range(SAMPLE_COUNT)]
    generators[ERASED_INDEX] = random.Random(name)
    lines = [HEADER + "\t".join(f"{name}{index}" for index in range(SAMPLE_COUNT))]
    for position in range(1, SITE_COUNT + 1):
        calls = [
            f"{source.choice('0012.')}/{source.choice('01')}:{source.randrange(100)}:"
            f"t{source.randrange(10)}"
            for source in generators
        ]
        lines.append("\t".join([f"chr1\t{position}\t.\tA\tG,T\t.\t.\tMQ=9\tGT:DP:TX", *calls]))
    return fill_counts("\n".join(lines) + "\n", directory / f"{name}.vcf")


def read_remaining_records(path, erased_samples):
    text = run_program("bcftools", "view", "-s", "^" + ",".join(erased_samples), path).stdout
    return read_bcftools_records(fill_counts(text, path.with_suffix(".remaining.vcf")))


def list_chunk_files(cluster):
    return list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))


def read_data_payloads(cluster):
    """Returns each batch's tile and site chunks, without page checksums and trailers."""
    paths = list_chunk_files(cluster)
    data_slots = {tuple(path.name.split("-")[:3]) for path in paths if "secondary" in path.name}
    payloads = collections.defaultdict(list)
    for path in paths:
        if (slot := tuple(path.name.split("-")[:3])) in data_slots:
            content = path.read_bytes()[:-PAGE_BYTES]
            offsets = range(0, len(content), PAGE_BYTES)
            payloads[slot[0]].append(b"".join(content[i : i + PAGE_BYTES - 4] for i in offsets))
    return [sorted(chunks) for chunks in payloads.values()]


@pytest.fixture
def store(start_cluster):
    options = {"maintenance.erasure_delay_seconds": 0}
    return start_cluster(machine_count=11, coordinator_options=options)


def test_remaining_bytes_do_not_depend_on_the_erased_cells(store, tmp_path):
    for name in ("a", "b"):
        text = write_batch(tmp_path, name).read_text()
        path = fill_counts(text, tmp_path / "annotated.vcf", "AC_Het")
        store.ingest_batch(name, *SMALL_TILES, path, wait=True)
    first_payloads, second_payloads = read_data_payloads(store)
    assert first_payloads != second_payloads

    store.run_command("withdraw", "--yes", f"a{ERASED_INDEX}", f"b{ERASED_INDEX}")
    store.wait_for_chunks()
    first_payloads, second_payloads = read_data_payloads(store)
    assert first_payloads != second_payloads, "AC_Het is stored until the decision"
    store.run_command("withdraw", "--yes", "--keep-info", "MQ")
    store.wait_for_chunks()
    status = store.get_status()
    assert status["erasure"]["has_erased_cells"]
    # Equal bytes from different cells: no decoder can tell which cells were there.
    first_payloads, second_payloads = read_data_payloads(store)
    assert first_payloads == second_payloads
    # Every other file is a current parity chunk, and is a function of those bytes.
    assert len(list_chunk_files(store)) == status["chunk_count"]
    assert list(store.directory.glob("machines/*/chunks/*/*.partial")) == []
    assert "0 corrupt; skipped 0 nodes and 0 stripes" in store.run_command("admin", "scrub").stdout

    expected = read_remaining_records(tmp_path / "a.vcf", [f"a{ERASED_INDEX}"])
    for layout in ("position", "sample"):
        assert store.view_records("--batch", "a", "--layout", layout) == expected


def test_erasure_is_complete_only_after_a_machine_has_returned(store, tmp_path):
    path = write_batch(tmp_path, "a")
    store.ingest_batch("a", *SMALL_TILES, "--position-fields", "GT", path, wait=True)
    store.ingest_batch("b", *SMALL_TILES, write_batch(tmp_path, "b"), wait=True)
    old_files = set(list_chunk_files(store))
    store.kill_machines(store.get_machine_names()[-3:])
    store.run_command("withdraw", "--yes", "a0")
    store.run_command("withdraw", "--yes", "--keep-info", "MQ", "a1", "a20")
    store.run_command("withdraw", "--yes", "--batch", "b")
    store.wait_for_chunks()
    erasure = store.get_status()["erasure"]
    assert (erasure["pending_stripe_count"], erasure["has_erased_cells"]) == (0, False)
    assert erasure["pending_deletion_count"] > 0

    store.start_cluster()
    wait_until(lambda: store.get_status()["erasure"]["has_erased_cells"])
    store.wait_for_chunks()
    files = list_chunk_files(store)
    assert len(files) == store.get_status()["chunk_count"]
    assert len({path.name.split("-")[0] for path in files}) == 1
    assert old_files - set(files)
    assert store.view_records() == read_remaining_records(path, ["a0", "a1", "a20"])


def test_scans_of_other_samples_succeed_during_erasures(store, tmp_path):
    path = write_batch(tmp_path, "a")
    store.ingest_batch("a", *SMALL_TILES, path, wait=True)
    selection = ("-s", "a7,a15,a23")
    expected_records = store.view_records("--no-info", *selection)
    expected_counts = store.run_command("count", *selection).stdout
    for index in (0, 8, 16, 1):
        store.run_command("withdraw", "--yes", f"a{index}")
        is_complete = False
        while not is_complete:
            assert store.view_records("--no-info", *selection) == expected_records
            assert store.run_command("count", *selection).stdout == expected_counts
            is_complete = store.get_status()["erasure"]["has_erased_cells"]


def test_erasure_waits_for_the_delay_unless_awaited(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 3600})
    cluster.ingest_batch("a", write_batch(tmp_path, "a"), wait=True)
    old_files = set(list_chunk_files(cluster))
    cluster.run_command("withdraw", "--yes", "a0")
    # The leader has transposed a later batch, so it has had its chance to erase.
    cluster.ingest_batch("b", write_batch(tmp_path, "b"))
    wait_until(lambda: cluster.get_status()["lagging_chunk_count"] == 0)
    assert cluster.get_status()["erasure"]["pending_stripe_count"] > 0
    assert old_files < set(list_chunk_files(cluster))
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
