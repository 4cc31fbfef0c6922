"""`admin restripe` replaces a batch's stripes, whatever runs or fails beside it."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from harness.backups import (
    ingest_samples,
    read_answers,
    run_killed,
    run_paused,
)
from harness.batch_inputs import generate_batch
from harness.catalog_faults import lose_and_recover_catalog
from harness.chunk_files import list_chunks
from harness.users import add_user, run_as

# A paused client renews nothing.
OPTIONS = {"maintenance.erasure_delay_seconds": 0, "ingest_timeout_seconds": 600}
QUERIES = ("view --layout sample", "view --layout position", "count")
RESTRIPE = ("admin", "restripe", "--yes")
CANCELLED = "was cancelled by a withdrawal, by a later restripe or by its timeout"


def list_stripes(cluster):
    return {chunk.stripe for chunk in list_chunks(cluster)}


def check_stored_stripes(cluster):
    """Returns the stripes on the disks, which must be the catalog's."""
    cluster.wait_for_chunks()
    status = cluster.get_status()
    stripes = list_stripes(cluster)
    assert len(stripes) == int(status["stripe_count"])
    assert status["margin"] >= 3
    return stripes


def start_grown_cluster(start_cluster, directory, **options):
    """Returns 10 machines with the batch "a" in the stripes of 7."""
    cluster = start_cluster(**{"coordinator_options": OPTIONS, **options})
    ingest_samples(cluster, directory, "a", "--unlisted", "reference")
    cluster.wait_for_chunks()
    cluster.machine_count = 10
    cluster.start_cluster()
    return cluster


def test_growth_to_24_machines_reaches_the_storage_target_beside_scans(start_cluster, directory):
    cluster = start_cluster(coordinator_options=OPTIONS)
    path = generate_batch(directory / "a.bcf", 400, 1500)
    cluster.ingest_batch("a", "--samples-per-tile=8", "--extent-size=4K", path, wait=True)
    cluster.run_command("freeze", "create", "v1")
    answers = read_answers(cluster, "view --freeze v1", *QUERIES)
    former_status = cluster.get_status()
    assert former_status["storage"]["ratio_to_one_layout"] > 4.5
    former_stripes = list_stripes(cluster)
    cluster.machine_count = 24
    cluster.start_cluster()

    queries = {"sample": "view --layout sample", "position": "view --layout position"}
    queries |= {"auto": "view", "counts": "count"}
    with contextlib.ExitStack() as stack:
        # These are planned with the former stripes, and read nothing until those are deleted.
        for name, query in queries.items():
            arguments = (*query.split(), "-o", directory / f"{name}.txt")
            stack.enter_context(run_paused(cluster, directory, "scan.before_slot_read", *arguments))
        with ThreadPoolExecutor(1) as executor:
            restripe = executor.submit(cluster.run_command, *RESTRIPE)
            while not restripe.done():
                assert read_answers(cluster, "view --freeze v1", *QUERIES) == answers
        assert "from 1 to 17 data chunks" in restripe.result().stderr
        assert cluster.get_status()["margin"] >= former_status["margin"]
        assert not check_stored_stripes(cluster) & former_stripes
        assert cluster.get_status()["margin"] == former_status["margin"] == 4
    for name, query in queries.items():
        assert (directory / f"{name}.txt").read_text() == cluster.run_command(*query.split()).stdout

    storage = cluster.get_status()["storage"]
    assert storage["one_layout_bytes"] == former_status["storage"]["one_layout_bytes"]
    assert int(storage["parity_bytes"]) < 0.25 * int(storage["one_layout_bytes"])
    assert "Restriped 0 batches" in cluster.run_command(*RESTRIPE).stderr
    cluster.kill_machines(["machine-01", "machine-09", "machine-17"])
    assert read_answers(cluster, "view --freeze v1") == {
        key: value for key, value in answers.items() if key not in QUERIES
    }


def test_killed_restripe_and_recovered_catalog_keep_the_answers(start_cluster, directory):
    cluster = start_grown_cluster(start_cluster, directory)
    answers = read_answers(cluster, *QUERIES)
    former_stripes = list_stripes(cluster)
    assert "role" in run_as(cluster, add_user(cluster, "writer", "ingester"), *RESTRIPE).stderr
    assert "no batch" in cluster.run_command(*RESTRIPE, "--batch=b", check=False).stderr
    steps = ("restripe.begun", "ingest.chunk_written", "ingest.stripe_recorded")
    for failpoint in (*steps, "restripe.before_commit"):
        run_killed(cluster, directory, failpoint, *RESTRIPE)
        assert read_answers(cluster, *QUERIES) == answers
    lose_and_recover_catalog(cluster)
    assert read_answers(cluster, *QUERIES) == answers
    assert former_stripes <= list_stripes(cluster)

    run_killed(cluster, directory, "restripe.after_commit", *RESTRIPE)
    lose_and_recover_catalog(cluster)
    assert read_answers(cluster, *QUERIES) == answers
    assert not check_stored_stripes(cluster) & former_stripes
    assert "Restriped 0 batches" in cluster.run_command(*RESTRIPE).stderr
    cluster.run_command("admin", "scrub")


def test_killed_coordinator_and_expiry_leave_one_set_of_stripes(start_cluster, directory):
    failpoints = directory / "server-failpoints"
    failpoints.mkdir()
    cluster = start_grown_cluster(
        start_cluster,
        directory,
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(failpoints)},
        coordinator_options={"ingest_timeout_seconds": 20},
    )
    answers = read_answers(cluster, *QUERIES)
    former_stripes = list_stripes(cluster)
    run_killed(cluster, directory, "restripe.before_commit", *RESTRIPE)
    assert list_stripes(cluster) > former_stripes
    wait_until(lambda: list_stripes(cluster) == former_stripes, timeout=180)

    names = ("restripe_after_begin", "restripe_before_transaction", "restripe_after_transaction")
    for name in names:
        (failpoints / name).write_text("kill")
    cluster.run_command(*RESTRIPE)
    assert all((failpoints / f"{name}.hit").exists() for name in names)
    cluster.start_cluster()
    assert not check_stored_stripes(cluster) & former_stripes
    assert read_answers(cluster, *QUERIES) == answers


def test_withdrawal_cancels_a_restripe_and_is_erased(start_cluster, directory):
    cluster = start_grown_cluster(start_cluster, directory)
    former_stripes = list_stripes(cluster)
    for name, failpoint in (("a1", "ingest.stripe_recorded"), ("a5", "restripe.before_commit")):
        with run_paused(cluster, directory, failpoint, *RESTRIPE, error_text=CANCELLED):
            cluster.run_command("withdraw", "--yes", name, "--keep-info", "MQ")
            assert check_stored_stripes(cluster) == former_stripes
            assert cluster.get_status()["erasure"]["is_complete"]
        assert check_stored_stripes(cluster) == former_stripes
    answers = read_answers(cluster, *QUERIES)
    cluster.run_command(*RESTRIPE)
    assert not check_stored_stripes(cluster) & former_stripes
    assert read_answers(cluster, *QUERIES) == answers

    # The new stripes are erased like any others.
    cluster.run_command("withdraw", "--yes", "a9", "--keep-info", "MQ")
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["is_complete"]
    answers = read_answers(cluster, *QUERIES)
    lose_and_recover_catalog(cluster)
    assert read_answers(cluster, *QUERIES) == answers


def test_withdrawal_before_the_start_of_a_restripe_is_named(start_cluster, directory):
    """Regression test for D117."""
    cluster = start_grown_cluster(start_cluster, directory)
    former_stripes = list_stripes(cluster)
    error_text = "its erasure is pending"
    with run_paused(cluster, directory, "restripe.planned", *RESTRIPE, error_text=error_text):
        cluster.run_command("admin", "pause-maintenance")
        cluster.run_command("withdraw", "--yes", "a1", "--keep-info", "MQ")
    cluster.run_command("admin", "resume-maintenance")
    assert check_stored_stripes(cluster) == former_stripes
    assert cluster.get_status()["erasure"]["is_complete"]


def test_backup_spans_a_restripe_and_copies_nothing_after_it(start_cluster, directory):
    cluster = start_cluster(coordinator_options=OPTIONS)
    # The backup pauses after its first page, which has 32 stripes.
    path = generate_batch(directory / "a.bcf", 40, 20)
    cluster.ingest_batch("a", "--samples-per-tile=1", path, wait=True)
    chunk_count = len(list_stripes(cluster))
    assert chunk_count > 32
    cluster.machine_count = 10
    cluster.start_cluster()
    # Without their second layout, the new stripes would have less margin.
    arguments = (*RESTRIPE, "--timeout=2")
    with run_paused(cluster, directory, "restripe.begun", *arguments, error_text="second layout"):
        cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("admin", "resume-maintenance")
    assert len(check_stored_stripes(cluster)) == chunk_count

    backup, other_backup = directory / "backup", directory / "other"
    with run_paused(cluster, directory, "backup.page_listed", "backup", "create", backup):
        with run_paused(cluster, directory, "restripe.before_commit", *RESTRIPE):
            cluster.run_command("backup", "create", other_backup)
        check_stored_stripes(cluster)
    for path in (backup, other_backup):
        assert f"read {chunk_count} chunks" in cluster.run_command("backup", "verify", path).stderr
        assert "copied 0 chunks" in cluster.run_command("backup", "create", path).stderr
