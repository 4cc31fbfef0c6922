"""Maintenance builds, repairs and erases sparse chunks and counts chunks."""

import hashlib
import os
import signal

import pytest
from earlier_stores import load_earlier_store

from harness import Cluster, Cohort, wait_until
from harness.catalog_faults import lose_and_recover_catalog
from harness.chunk_files import list_chunks

COHORT = Cohort(samples_per_batch=2560, site_count=120)
# 20 tiles, so 2 sparse chunks, a counts chunk and its replica.
INGEST_OPTIONS = ("--samples-per-tile=128", "--extent-size=1M")
SPARSE_CHUNK_COUNT = 4
MASKS = ("--min-gq=20", "--min-dp=10")
QUERIES = (("count",), ("count", *MASKS), ("calls",), ("calls", "--max-af=0.01", *MASKS))


def list_sparse_chunks(cluster):
    return {chunk for chunk in list_chunks(cluster) if chunk.is_sparse}


def read_answers(cluster, *options):
    return [cluster.run_command(*query, *options).stdout for query in QUERIES]


def wait_for_sparse_chunks(cluster, chunk_count=SPARSE_CHUNK_COUNT):
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    chunks = list_sparse_chunks(cluster)
    assert len(chunks) == chunk_count
    assert cluster.get_status()["chunk_count"] == len(list_chunks(cluster))
    return chunks


def arm_failpoint(cluster, name, action):
    """Returns the path that exists once a process has hit the failpoint."""
    path = cluster.directory.parent / "failpoints" / name
    path.with_suffix(".hit").unlink(missing_ok=True)
    path.with_suffix(".new").write_text(action)
    path.with_suffix(".new").rename(path)
    return path.with_suffix(".hit")


def withdraw_sample(cluster, sample_index):
    name = COHORT.get_sample_names()[sample_index]
    cluster.run_command("withdraw", "--yes", "--keep-info=none", name)


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("sparse")
    (directory / "failpoints").mkdir()
    cluster = start_module_cluster(
        directory / "cluster",
        machine_count=9,
        rack_count=3,
        coordinator_options={"maintenance.erasure_delay_seconds": 0},
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(directory / "failpoints")},
    )
    cluster.ingest_batch("batch", COHORT.write_batch(directory), *INGEST_OPTIONS)
    return cluster


@pytest.fixture
def cluster(module_cluster):
    """Has all its chunks, and paused maintenance."""
    module_cluster.start_cluster()
    wait_for_sparse_chunks(module_cluster)
    module_cluster.run_command("admin", "pause-maintenance")
    return module_cluster


def delete_sparse_chunks(cluster):
    for chunk in list_sparse_chunks(cluster):
        chunk.path.unlink()


def corrupt_sparse_chunks(cluster):
    for chunk in list_sparse_chunks(cluster):
        content = bytearray(chunk.path.read_bytes())
        content[20] ^= 1
        chunk.path.write_bytes(content)


@pytest.mark.parametrize("damage_chunks", [delete_sparse_chunks, corrupt_sparse_chunks])
def test_damage_changes_no_answer_or_margin(cluster, damage_chunks):
    # A forced layout reads no sparse chunk.
    expected_answers = read_answers(cluster, "--layout=sample")
    expected_status = cluster.get_status()
    assert expected_status["storage"]["sparse_bytes"] > 0
    # The restart empties the nodes' caches.
    cluster.stop_cluster()
    damage_chunks(cluster)
    cluster.start_cluster()
    assert read_answers(cluster) == expected_answers
    cluster.run_command("admin", "scrub", check=False)
    status = cluster.get_status()
    assert status["missing_chunk_count"] == SPARSE_CHUNK_COUNT
    assert status["margin"] == expected_status["margin"]
    wait_for_sparse_chunks(cluster)
    assert cluster.get_status()["storage"] == expected_status["storage"]
    assert read_answers(cluster) == expected_answers


@pytest.mark.parametrize(
    "name", ["sparse_build_before_store", "sparse_build_before_response", "sparse_before_publish"]
)
def test_crashed_build_is_repeated_and_leaves_no_file(cluster, name):
    expected_answers = read_answers(cluster)
    delete_sparse_chunks(cluster)
    hit_path = arm_failpoint(cluster, name, "kill")
    cluster.get_status()
    cluster.run_command("admin", "resume-maintenance")
    wait_until(hit_path.exists)
    assert read_answers(cluster) == expected_answers
    cluster.start_cluster()
    wait_for_sparse_chunks(cluster)
    assert not list(cluster.directory.glob("machines/*/chunks/*/*.partial"))
    assert read_answers(cluster) == expected_answers


def test_erasure_replaces_the_chunks_of_the_sample_on_a_returning_machine_too(cluster):
    old_chunks = list_sparse_chunks(cluster)
    machine = next(chunk.machine for chunk in old_chunks if chunk.is_secondary)
    expected_answers = read_answers(
        cluster, "--layout=sample", "-s", f"^{COHORT.get_sample_names()[5]}"
    )
    assert read_answers(cluster) != expected_answers
    withdraw_sample(cluster, 5)
    assert read_answers(cluster) == expected_answers

    cluster.kill_machines([machine])
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    erasure = cluster.get_status()["erasure"]
    assert (erasure["has_erased_cells"], erasure["pending_machines"]) == (False, [machine])
    assert read_answers(cluster) == expected_answers

    cluster.start_cluster()
    wait_until(lambda: cluster.get_status()["erasure"]["is_complete"])
    # Only the sparse chunk of the other 10 tiles may remain.
    assert len(old_chunks & list_sparse_chunks(cluster)) <= 1
    assert not any(chunk.path.exists() for chunk in old_chunks if chunk.is_secondary)
    wait_for_sparse_chunks(cluster)
    assert read_answers(cluster) == expected_answers


def test_erasure_keeps_the_sparse_chunk_of_other_tiles(cluster):
    old_chunks = list_sparse_chunks(cluster)
    withdraw_sample(cluster, 2000)
    assert len(old_chunks & wait_for_sparse_chunks(cluster)) == 1


@pytest.mark.parametrize(
    ("name", "sample_index"), [("sparse_build_before_store", 6), ("sparse_before_publish", 7)]
)
def test_build_from_before_a_withdrawal_is_erased(cluster, name, sample_index):
    # One sample of each sparse chunk.
    names = [COHORT.get_sample_names()[index] for index in (sample_index, -sample_index)]
    expected_answers = read_answers(cluster, "--layout=sample", "-s", "^" + ",".join(names))
    delete_sparse_chunks(cluster)
    hit_path = arm_failpoint(cluster, name, "pause")
    cluster.get_status()
    try:
        cluster.run_command("admin", "resume-maintenance")
        wait_until(hit_path.exists)
        # A file's name without its generation identifies the build.
        paths = cluster.directory.glob("machines/*/chunks/*/*-[34][0-9]-*ary-*")
        old_builds = {path.stem.rpartition("-")[0] for path in paths}
        assert old_builds
        cluster.run_command("withdraw", "--yes", "--keep-info=none", *names)
    finally:
        for machine in cluster.get_machine_names():
            for process_id in cluster.get_process_ids(machine):
                os.kill(process_id, signal.SIGCONT)
    assert read_answers(cluster) == expected_answers
    wait_until(lambda: cluster.get_status()["erasure"]["is_complete"])
    paths = cluster.directory.glob("machines/*/chunks/*/*")
    assert not old_builds & {path.stem.rpartition("-")[0] for path in paths}
    wait_for_sparse_chunks(cluster)
    assert read_answers(cluster) == expected_answers


def test_drain_copies_the_chunks_and_keeps_the_replica_in_another_rack(cluster):
    expected_answers = read_answers(cluster)
    old_chunks = list_sparse_chunks(cluster)
    replica = next(chunk for chunk in old_chunks if chunk.is_secondary)
    cluster.run_command("admin", "resume-maintenance")
    cluster.run_command("admin", "drain", replica.machine)
    chunks = wait_for_sparse_chunks(cluster)
    cluster.run_command("admin", "drain", "--cancel", replica.machine)
    assert replica.machine not in {chunk.machine for chunk in chunks}
    assert sorted(chunk.version for chunk in chunks) == sorted(c.version for c in old_chunks)
    machines = {
        chunk.machine
        for chunk in chunks
        if (chunk.stripe, chunk.slot_index) == (replica.stripe, replica.slot_index)
    }
    assert sum(not machines.isdisjoint(rack) for rack in cluster.get_racks().values()) == 2
    assert read_answers(cluster) == expected_answers


def test_catalog_recovery_rebuilds_and_batch_withdrawal_deletes_the_chunks(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.ingest_batch("batch", COHORT.write_batch(tmp_path), *INGEST_OPTIONS)
    old_chunks = wait_for_sparse_chunks(cluster)
    expected_answers = read_answers(cluster)
    lose_and_recover_catalog(cluster)
    assert read_answers(cluster) == expected_answers
    assert not old_chunks & wait_for_sparse_chunks(cluster)
    assert read_answers(cluster) == expected_answers
    cluster.run_command("withdraw", "--yes", "--batch=batch")
    wait_for_sparse_chunks(cluster, chunk_count=0)


def test_store_of_format_3_gains_the_chunks_and_keeps_its_primaries(directory, exit_stack):
    def fill_store(cluster):
        path = Cohort(samples_per_batch=256, site_count=100).write_batch(directory)
        cluster.ingest_batch("batch", path, *INGEST_OPTIONS, wait=True)
        cluster.run_command("admin", "pause-maintenance")

    def describe_primary_files():
        return {
            chunk.path: (chunk.path.stat().st_ino, hashlib.sha256(chunk.path.read_bytes()).digest())
            for chunk in list_chunks(cluster)
            if not (chunk.is_sparse or chunk.is_secondary)
        }

    cluster = Cluster(directory / "cluster")
    load_earlier_store(cluster, exit_stack, "format-3/two_tiles", fill_store)
    old_files = describe_primary_files()
    exit_stack.enter_context(cluster)
    expected_answers = read_answers(cluster)
    status = cluster.get_status()
    assert (status["lagging_chunk_count"], status["margin"]) == (3, 4)
    wait_for_sparse_chunks(cluster, chunk_count=3)
    assert describe_primary_files() == old_files
    assert read_answers(cluster) == expected_answers
