"""Reservations, expiry, and retries around the commit."""

import os
import signal
import subprocess

import pytest

from harness import read_bcftools_records, wait_until
from harness.rpc import encode_message, open_connection, send_request
from harness.small_vcf import write_small_vcf


@pytest.fixture(scope="module")
def failpoint_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("failpoints")


@pytest.fixture(scope="module")
def store(start_module_cluster, failpoint_directory):
    return start_module_cluster(
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(failpoint_directory)}
    )


@pytest.fixture
def start_paused_ingest(failpoint_directory):
    """Returns an ingest that is paused just before it asks for the commit."""
    ingests = []

    def start_ingest(store, name, path):
        (failpoint_directory / "ingest.before_commit").write_text("pause")
        ingests.append(
            store.start_command("ingest", "--batch", name, path, stderr=subprocess.PIPE, text=True)
        )
        # The file is renamed before the process stops, and an earlier SIGCONT would be lost.
        assert os.WIFSTOPPED(os.waitpid(ingests[-1].pid, os.WUNTRACED)[1])
        return ingests[-1]

    yield start_ingest
    for ingest in ingests:
        ingest.kill()
        ingest.wait()


def resume_refused_ingest(ingest):
    ingest.send_signal(signal.SIGCONT)
    message = ingest.communicate()[1]
    assert ingest.returncode != 0
    return message


def list_stored_slots(store):
    """Returns the names of the chunk files without their version and generation."""
    paths = store.directory.glob("machines/*/chunks/*/*.chunk")
    return {path.name.rsplit("-", 2)[0] for path in paths}


def test_expired_attempt_frees_its_samples_and_cannot_commit(
    start_cluster, failpoint_directory, start_paused_ingest, tmp_path
):
    store = start_cluster(
        coordinator_options={"ingest_timeout_seconds": 6},
        environment={"FIDELIS_FAILPOINT_DIRECTORY": str(failpoint_directory)},
    )
    path = write_small_vcf(tmp_path / "input.vcf", ["expiring"])
    paused = start_paused_ingest(store, "abandoned", path)
    wait_until(
        lambda: store.run_command("ingest", "--batch=successor", path, check=False).returncode == 0
    )
    assert "not renewed" in resume_refused_ingest(paused)
    assert "abandoned" not in store.run_command("batches").stdout


def test_later_attempt_replaces_one_of_the_same_name(store, start_paused_ingest, tmp_path):
    paused = start_paused_ingest(
        store, "replaced", write_small_vcf(tmp_path / "old.vcf", ["twice"])
    )
    path = write_small_vcf(tmp_path / "new.vcf", ["twice"], seed=2)
    store.ingest_batch("replaced", path)
    assert "aborted" in resume_refused_ingest(paused)
    assert store.view_records("--batch=replaced") == read_bcftools_records(path)


def test_delayed_request_of_a_killed_ingest_does_not_replace_its_rerun(
    store, failpoint_directory, start_paused_ingest, tmp_path
):
    text = 'manifest { attempt_id: 1 batch_name: "rerun" sample_names: "rerun" }'
    message = encode_message("coordinator", "BeginIngestRequest", text)
    (failpoint_directory / "begin_before_transaction").write_text("pause")
    with open_connection(store, "coordinator", store.directory / "admin") as connection:
        send_request(connection, "BeginIngestRequest", message)
        wait_until((failpoint_directory / "begin_before_transaction.hit").exists)
    rerun = start_paused_ingest(store, "rerun", write_small_vcf(tmp_path / "a.vcf", ["rerun"]))
    store.signal_machines(["machine-00"], signal.SIGCONT)
    # This takes more transactions than the delayed request has left.
    store.ingest_batch("unrelated", write_small_vcf(tmp_path / "b.vcf", ["unrelated"]))

    rerun.send_signal(signal.SIGCONT)
    errors = rerun.communicate()[1]
    assert rerun.returncode == 0, errors


def test_conflict_that_arises_during_an_ingest_is_refused(store, start_paused_ingest, tmp_path):
    paused = start_paused_ingest(
        store, "plain", write_small_vcf(tmp_path / "a.vcf", ["a"], contig="17")
    )
    store.ingest_batch("prefixed", write_small_vcf(tmp_path / "b.vcf", ["b"], contig="chr17"))
    assert "chr17" in resume_refused_ingest(paused)
    assert "plain" not in store.run_command("batches").stdout


@pytest.mark.parametrize("loses_machine", [False, True], ids=["lost_file", "lost_machine"])
def test_commit_waits_until_lost_primaries_are_repaired(
    start_cluster, failpoint_directory, start_paused_ingest, tmp_path, loses_machine
):
    """During a pause only an open ingest is repaired, so a repair precedes the commit."""
    store = start_cluster(environment={"FIDELIS_FAILPOINT_DIRECTORY": str(failpoint_directory)})
    store.run_command("admin", "pause-maintenance")
    path = write_small_vcf(tmp_path / "input.vcf", ["damaged"])
    ingest = start_paused_ingest(store, "damaged", path)
    written_slots = list_stored_slots(store)
    chunk_path = min(store.directory.glob("machines/*/chunks/*/*.chunk"))
    if loses_machine:
        store.wipe_machines([chunk_path.relative_to(store.directory).parts[1]])
    else:
        chunk_path.unlink()
    ingest.send_signal(signal.SIGCONT)

    message = ingest.communicate()[1]
    assert ingest.returncode == 0, message
    assert list_stored_slots(store) == written_slots
    status = store.get_status()
    assert status["is_paused"]
    assert (status["missing_chunk_count"], status["margin"]) == (0, 3)
    assert store.view_records("--batch=damaged") == read_bcftools_records(path)


@pytest.mark.parametrize(
    "step", ["begin_after_transaction", "commit_after_transaction", "commit_after_records"]
)
def test_step_repeated_on_another_coordinator_commits_once(
    store, failpoint_directory, tmp_path, step
):
    path = write_small_vcf(tmp_path / "input.vcf", [step])
    (failpoint_directory / step).touch()
    store.ingest_batch(step, path)
    assert (failpoint_directory / f"{step}.hit").exists()
    store.start_cluster()
    store.ingest_batch(step, path)
    assert store.run_command("samples").stdout.split().count(step) == 1
    assert store.view_records("--batch", step) == read_bcftools_records(path)
