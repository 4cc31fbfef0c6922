"""Part writers and committers are killed, paused and duplicated while 3 machines fail."""

import contextlib
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from scenario import TIMEOUT_SECONDS

from harness import wait_until
from harness.etcd_gateway import find_etcd_leader, list_voters
from harness.ingest_parts import PartedBatch, count_chunk_files, resume_process, split_vcf
from harness.small_vcf import write_small_vcf

SEED = int(os.environ.get("FIDELIS_FAULT_SEED", "1"))
WRITER_FAILPOINTS = [
    "ingest.reserved",
    "ingest.stripe_placed",
    "ingest.chunk_written",
    "ingest.stripe_written",
    "ingest.stripe_recorded",
    "ingest.before_commit",
]
# The stopped writers must not delay each other.
WIDE_WINDOW = "--write-window=64"
LAYOUTS = ("position", "sample", "auto")


@contextlib.contextmanager
def record_scans(cluster):
    """Yields a list that receives the records of consecutive scans. No scan may fail."""
    scans = []
    is_stopping = threading.Event()

    def scan_repeatedly():
        while not is_stopping.wait(0.05):
            scans.append(cluster.view_records("--layout", LAYOUTS[len(scans) % len(LAYOUTS)]))

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(scan_repeatedly)
        try:
            yield scans
        finally:
            is_stopping.set()
            future.result()


@pytest.mark.parametrize("machine_fault", ["wipe", "pause"])
def test_batch_is_all_or_nothing_and_equals_one_ingest(start_cluster, tmp_path, machine_fault):
    """Regression test for T15. A forced layout exists before the commit, and no scan may fail."""
    print(f"replay with FIDELIS_FAULT_SEED={SEED}")
    generator = random.Random(f"{SEED} {machine_fault}")
    cluster = start_cluster(machine_count=10)
    cluster.ingest_batch(
        "earlier", write_small_vcf(tmp_path / "earlier.vcf", ["earlier"]), wait=True
    )
    records_before = cluster.view_records()
    samples = [f"sample{index}" for index in range(24)]
    path = write_small_vcf(tmp_path / "whole.vcf", samples, site_count=300, seed=SEED)
    # The same samples and sites with other cells, which no scan may ever return.
    stale_path = write_small_vcf(tmp_path / "stale.vcf", samples, site_count=300, seed=SEED + 1)
    cluster.ingest_batch("single", path)
    records_after = cluster.view_records()
    cluster.run_command("withdraw", "--yes", "--batch=single")
    leader = find_etcd_leader(cluster)
    victims = [leader, *generator.sample(sorted(set(list_voters(cluster)) - {leader}), 2)]

    part_count = len(WRITER_FAILPOINTS)
    with (
        PartedBatch(cluster) as batch,
        PartedBatch(cluster) as stale_batch,
        record_scans(cluster) as scans,
    ):
        batch.paths = split_vcf(path, part_count)
        stale_batch.paths = split_vcf(stale_path, part_count)
        part_numbers = generator.sample(range(1, part_count + 1), part_count)
        stale_writers = [
            stale_batch.start_part(number, WIDE_WINDOW, failpoint=failpoint)
            for number, failpoint in zip(part_numbers, WRITER_FAILPOINTS, strict=True)
        ]
        generator.shuffle(stale_writers)
        for writer in stale_writers[::2]:
            writer.kill()
        # This part is finished before the machines fail, and the others while they do.
        batch.ingest_part(part_numbers[0], WIDE_WINDOW)
        duplicates = [[batch.start_part(number) for _ in range(2)] for number in part_numbers]
        if machine_fault == "wipe":
            cluster.wipe_machines(victims)
        else:
            cluster.signal_machines(victims, signal.SIGSTOP)
        try:
            for writers in duplicates:
                outcomes = sorted(map(resume_process, writers))
                assert outcomes[0][0] == 0, outcomes
                assert outcomes[1][0] == 0 or "fenced" in outcomes[1][1], outcomes
            assert resume_process(stale_writers[1])[0] == 1

            batch.start_ingest("--commit", failpoint="ingest.before_commit").kill()
            paused_committer = batch.start_ingest("--commit", failpoint="ingest.before_commit")
            assert cluster.view_records() == records_before
            # A commit does not await the second layout, without which `--layout position` fails.
            wait_until(lambda: cluster.get_status()["lagging_chunk_count"] == 0, TIMEOUT_SECONDS)
            for committer in [
                *(batch.start_ingest("--commit") for _ in range(2)),
                paused_committer,
            ]:
                exit_code, errors = resume_process(committer)
                assert exit_code == 0, errors
                assert cluster.view_records() == records_after
            assert [resume_process(writer)[0] for writer in stale_writers[3::2]] == [1, 1]
            wait_until(lambda: records_after in scans, TIMEOUT_SECONDS)
        finally:
            cluster.signal_machines(victims, signal.SIGCONT)

    before_count = scans.index(records_after)
    assert before_count > 0
    assert scans == [records_before] * before_count + [records_after] * (len(scans) - before_count)
    cluster.start_cluster()
    cluster.wait_for_chunks(TIMEOUT_SECONDS)
    wait_until(
        lambda: count_chunk_files(cluster) == cluster.get_status()["chunk_count"],
        TIMEOUT_SECONDS,
        "the deletion of the stale writers' chunks",
    )
    for layout in ("position", "sample"):
        assert cluster.view_records("--layout", layout) == records_after
