"""`ingest --part`, `--commit` and `--abort`."""

import shutil
import time

import pytest

from harness import read_bcftools_records, run_program, wait_until
from harness.ingest_checks import (
    assert_both_layouts_return,
    get_visible_state,
    withdraw_batches_at_exit,
)
from harness.ingest_parts import PartedBatch, count_chunk_files, resume_process, split_vcf
from harness.literal_batches import write_literal_batch
from harness.private_records import predict_records
from harness.small_vcf import write_small_vcf

SAMPLES = [f"sample{index}" for index in range(8)]


@pytest.fixture(scope="module")
def store(start_module_cluster):
    return start_module_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 0})


@pytest.fixture
def whole_path(tmp_path):
    return write_small_vcf(tmp_path / "whole.vcf", SAMPLES, site_count=30)


@pytest.fixture
def batch(store, whole_path):
    with withdraw_batches_at_exit(store), PartedBatch(store) as batch:
        batch.paths = split_vcf(whole_path, 3)
        yield batch
    batch.run_ingest("--abort")


def replace_text(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def wait_for_reclamation(cluster):
    cluster.wait_for_chunks()
    wait_until(lambda: count_chunk_files(cluster) == cluster.get_status()["chunk_count"])


def test_parts_are_invisible_until_all_are_committed(store, batch, whole_path):
    batch.ingest_part(2)
    assert "missing parts: 1,3 (part_count=3)" in batch.get_refusal("--commit")
    assert "parted: 1 of 3 finished; missing: 1,3\n" in store.run_command("status").stdout
    batch.ingest_part(3)
    batch.ingest_part(1)
    assert get_visible_state(store) == ([], "", "")

    assert "8 samples, 30 sites" in batch.run_ingest("--commit").stderr
    assert "already saved" in batch.run_ingest("--commit").stderr
    assert "already saved" in batch.ingest_part(2)
    assert "already saved" in batch.run_ingest(*batch.paths).stderr
    assert "different content" in batch.get_refusal("--part=2/3", batch.paths[0])
    assert "not ingested in 2 parts" in batch.get_refusal("--part=1/2", batch.paths[0])
    assert "is committed" in batch.get_refusal("--abort")
    assert_both_layouts_return(store, read_bcftools_records(whole_path))
    assert store.get_status()["uncommitted_batches"] == []


def test_repeated_part_stores_nothing_and_abort_frees_everything(store, batch, whole_path):
    batch.ingest_part(1)
    wait_for_reclamation(store)
    chunk_count = count_chunk_files(store)
    assert "already saved" in batch.ingest_part(1)
    assert count_chunk_files(store) == chunk_count > 0

    running = batch.start_part(2, failpoint="ingest.before_commit")
    batch.run_ingest("--abort")
    exit_code, errors = resume_process(running)
    assert (exit_code, "aborted" in errors) == (1, True), errors
    assert "has no parts" in batch.get_refusal("--commit")
    wait_until(lambda: count_chunk_files(store) == 0)
    store.ingest_batch("successor", whole_path)


def test_conflicting_part_is_refused_by_name(store, batch, whole_path, tmp_path):
    batch.ingest_part(1)
    other_path = tmp_path / "other.vcf"
    for old, new, message in [
        ("sample7", "stranger", 'only part 2/3 has sample "stranger"'),
        ("Type=Integer", "Type=Float", "FORMAT/DP has Type=Float, but Type=Integer"),
        ("length=1000000", "length=999999", "contig chr1 has length=999999"),
        ("chr1", "1", 'contig "1" conflicts with "chr1"'),
    ]:
        replace_text(shutil.copyfile(batch.paths[1], other_path), old, new)
        assert message in batch.get_refusal("--part=2/3", other_path)
    write_small_vcf(other_path, SAMPLES[:-1])
    for arguments, message in [
        (["--part=2/3", other_path], 'part 2/3 lacks sample "sample7"'),
        (["--part=1/3", batch.paths[1]], 'part 1/3 of batch "parted" is finished with different'),
        (["--part=2/4", batch.paths[1]], "in 3 parts, and this is part 2/4"),
        (["--part=2/3", "--unlisted=reference", batch.paths[1]], "another --unlisted"),
        (["--part=2/3", "--position-fields=GT", batch.paths[1]], "--position-fields"),
        ([whole_path], "has no --part"),
    ]:
        assert message in batch.get_refusal(*arguments)
    batch.ingest_part(2)
    batch.ingest_part(3)
    batch.run_ingest("--commit")
    assert store.view_records() == read_bcftools_records(whole_path)


def test_invalid_arguments_are_refused(batch, whole_path):
    for part in ("0/3", "4/3", "1/1001", "1", "1/2/3", "a/b", "1/99999999999999999999"):
        assert "invalid part" in batch.get_refusal(f"--part={part}", whole_path)
    for arguments in (["--commit", whole_path], ["--commit", "--abort"], ["--part=1/2"], []):
        result = batch.run_ingest(*arguments, check=False)
        assert (result.returncode != 0, "--help" in result.stderr) == (True, True)


def test_overlapping_parts_are_refused_and_kept(store, batch):
    replace_text(batch.paths[2], "chr1\t2100\t", "chr1\t2000\t")
    for part_number in (3, 2, 1):
        batch.ingest_part(part_number)
    message = batch.get_refusal("--commit")
    assert "chr1:1100-2000 of part 2 overlap chr1:2000-3000 of part 3" in message
    assert "3 of 3 finished" in store.run_command("status").stdout


def test_commit_compares_ref_with_a_batch_that_follows_the_part(store, batch, tmp_path):
    for part_number in (1, 2, 3):
        batch.ingest_part(part_number)
    path = write_literal_batch(tmp_path / "late.vcf", ["late"], ["1500 C T . . GT 0/1"])
    store.ingest_batch("late", path)
    assert "part 2: REF conflict at chr1:1500" in batch.get_refusal("--commit")
    store.run_command("withdraw", "--yes", "--batch=late")
    replace_text(path, "\tC\t", "\tA\t")
    store.ingest_batch("late", path)
    batch.run_ingest("--commit")


def test_parts_with_different_headers_equal_one_ingest(store, batch, tmp_path):
    """Each has its own contig and keys, in VCF or BCF, and the last part begins first."""
    paths = [
        write_small_vcf(tmp_path / f"{contig}.vcf", samples, contig=contig, field=field)
        for contig, field, samples in [
            ("chr9", "DP", SAMPLES),
            ("chr2", "GQ", SAMPLES[::-1]),
            ("chr5", "XA", SAMPLES),
        ]
    ]
    replace_text(paths[0], "\t.\t.\tGT:", "\tFirst\tONE=a\tGT:")
    replace_text(paths[2], "\t.\t.\tGT:", "\tLast\tTWO=b;ONE=c\tGT:")
    replace_text(paths[2], "chr5\t2000\t", "undeclared\t2000\t")
    run_program("bcftools", "view", "--no-version", "-Ob", "-o", tmp_path / "2.bcf", paths[1])
    batch.paths = [paths[0], tmp_path / "2.bcf", paths[2]]

    def read_outputs():
        binary = store.run_command("view", "-Ou", text=False).stdout
        decoded = run_program("bcftools", "view", "-H", input=binary, text=False).stdout
        header = store.run_command("view", "-h").stdout.splitlines()
        return store.view_records(), decoded, sorted(header), store.run_command("count").stdout

    store.ingest_batch(batch.name, *batch.paths)
    expected = read_outputs()
    store.run_command("withdraw", "--yes", "--batch", batch.name)

    batch.ingest_part(3)
    for process in [batch.start_part(2), batch.start_part(1)]:
        exit_code, errors = resume_process(process)
        assert exit_code == 0, errors
    batch.run_ingest("--commit")
    assert read_outputs() == expected
    assert all("already saved" in batch.ingest_part(number) for number in (1, 2, 3))


@pytest.mark.parametrize("has_blocks", [False, True])
def test_absent_cells_equal_those_of_one_ingest(store, batch, tmp_path, has_blocks):
    records = ["chr1:100 A G . . GT 0/1 0/0"]
    records.append("200 A <*> . END=600 GT 0/0 ./." if has_blocks else "200 A G . . GT 0/0 0/1")
    for position, call in [(100, "0/1"), (300, "0"), (500, "1"), (700, "0/0")]:
        records.append(f"chrX:{position} A G . . GT {call} 0/1")
    batch.paths = split_vcf(write_literal_batch(tmp_path / "own.vcf", ["m", "f"], records), 6)
    loci = ["chr1:400", "chr1:900", "chrX:50", "chrX:400", "chrX:800"]
    other_records = [f"{locus} C T . . GT 0/1" for locus in loci]
    store.ingest_batch("other", write_literal_batch(tmp_path / "other.vcf", ["o"], other_records))
    (tmp_path / "callable.bed").write_text("chr1\t0\t800\nchrX\t0\t1000\n")
    options = ["--unlisted=reference", "--callable", tmp_path / "callable.bed"]

    store.ingest_batch(batch.name, *options, tmp_path / "own.vcf")
    expected = store.view_records(), store.run_command("count").stdout
    store.run_command("withdraw", "--yes", "--batch", batch.name)
    cells = {f"{row[0]}:{row[1]}": row[10:] for row in map(str.split, expected[0])}
    assert cells["chr1:400"][0] == "0/0"
    assert has_blocks or (cells["chrX:400"], cells["chrX:800"]) == (["0", "0/0"], ["0/0", "0/0"])

    for process in [batch.start_part(number, *options) for number in range(6, 0, -1)]:
        exit_code, errors = resume_process(process)
        assert exit_code == 0, errors
    batch.run_ingest("--commit")
    assert (store.view_records(), store.run_command("count").stdout) == expected


def test_stale_writer_is_fenced_and_its_chunks_are_deleted(store, batch, whole_path, tmp_path):
    stale_path = write_small_vcf(tmp_path / "stale.vcf", SAMPLES, seed=2)
    for path in [*batch.paths, whole_path, stale_path]:
        replace_text(path, "sample3", "withdrawn")
    batch.ingest_part(1)
    stale = batch.start_ingest("--part=2/3", stale_path, failpoint="ingest.before_commit")
    assert store.get_status()["uncommitted_batches"] == [
        {"batch_name": "parted", "part_count": 3, "missing_parts": [2, 3], "running_parts": [2]}
    ]
    successor = batch.start_part(2, failpoint="ingest.before_commit")
    exit_code, errors = resume_process(stale)
    assert (exit_code, "was fenced" in errors) == (1, True), errors
    assert resume_process(successor)[0] == 0
    batch.ingest_part(3)
    batch.run_ingest("--commit")
    wait_for_reclamation(store)
    assert_both_layouts_return(store, read_bcftools_records(whole_path))

    expected = predict_records(store, ["withdrawn"], "-s", "^withdrawn")
    store.run_command("withdraw", "--yes", "withdrawn")
    wait_until(lambda: store.get_status()["erasure"]["has_erased_cells"])
    assert store.view_records() == expected


def test_write_window_is_shared_until_its_holder_is_inactive(batch):
    window_timeout_seconds = 10
    start_time = time.monotonic()
    holder = batch.start_part(1, "--write-window=1", failpoint="ingest.stripe_placed")
    batch.start_part(2, "--write-window=1", failpoint="ingest.stripe_placed").terminate()
    assert time.monotonic() - start_time >= window_timeout_seconds
    resume_process(batch.processes[-1])
    assert resume_process(holder)[0] == 0


def test_finished_part_outlives_the_ingest_timeout_and_then_expires(start_cluster, whole_path):
    cluster = start_cluster(
        coordinator_options={"ingest_timeout_seconds": 6, "part_retention_seconds": 9}
    )
    batch = PartedBatch(cluster)
    start_time = time.monotonic()
    batch.run_ingest("--part=1/2", whole_path)
    wait_until(lambda: not cluster.get_status()["uncommitted_batches"])
    assert time.monotonic() - start_time >= 9
    assert "expired" in batch.get_refusal("--commit")
    wait_until(lambda: count_chunk_files(cluster) == 0)


def test_finished_parts_survive_the_loss_of_etcd_and_three_disks(cluster, whole_path, tmp_path):
    def recover_from_loss(wiped_machines):
        cluster.stop_cluster()
        for directory in cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(directory)
        cluster.wipe_machines(wiped_machines)
        cluster.start_cluster()
        cluster.run_command("admin", "recover-catalog")

    aborted = PartedBatch(cluster, "aborted")
    aborted.run_ingest("--part=1/2", write_small_vcf(tmp_path / "aborted.vcf", ["aborted"]))
    aborted.run_ingest("--abort")
    wait_until(lambda: count_chunk_files(cluster) == 0)
    with PartedBatch(cluster) as batch:
        batch.paths = split_vcf(whole_path, 3)
        batch.ingest_part(3)
        batch.start_part(2, failpoint="ingest.before_commit").kill()
        batch.ingest_part(1)
        recover_from_loss(cluster.get_machine_names()[:3])
        assert cluster.get_status()["uncommitted_batches"] == [
            {"batch_name": "parted", "part_count": 3, "missing_parts": [2], "running_parts": []}
        ]
        batch.ingest_part(2)
        batch.run_ingest("--commit")
    wait_for_reclamation(cluster)
    # The committed batch has abandoned stripe indexes.
    recover_from_loss([])
    wait_for_reclamation(cluster)
    for layout in ("position", "sample"):
        assert cluster.view_records("--layout", layout) == read_bcftools_records(whole_path)
    assert cluster.get_status()["uncommitted_batches"] == []
