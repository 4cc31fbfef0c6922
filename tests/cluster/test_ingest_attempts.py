"""Reservations, expiry, and retries around the commit."""

import signal
import subprocess

import pytest

from harness import read_bcftools_records, wait_until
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
        wait_until(lambda: not (failpoint_directory / "ingest.before_commit").exists())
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


def test_conflict_that_arises_during_an_ingest_is_refused(store, start_paused_ingest, tmp_path):
    paused = start_paused_ingest(
        store, "plain", write_small_vcf(tmp_path / "a.vcf", ["a"], contig="17")
    )
    store.ingest_batch("prefixed", write_small_vcf(tmp_path / "b.vcf", ["b"], contig="chr17"))
    assert "chr17" in resume_refused_ingest(paused)
    assert "plain" not in store.run_command("batches").stdout


def test_commit_waits_until_lost_primaries_are_repaired(store, start_paused_ingest, tmp_path):
    store.run_command("admin", "pause-maintenance")
    old_chunks = set(store.directory.glob("machines/*/chunks/*/*.chunk"))
    path = write_small_vcf(tmp_path / "input.vcf", ["damaged"])
    ingest = start_paused_ingest(store, "damaged", path)
    new_chunk = min(set(store.directory.glob("machines/*/chunks/*/*.chunk")) - old_chunks)
    machine = new_chunk.relative_to(store.directory).parts[1]
    store.kill_machines([machine])
    new_chunk.unlink()
    ingest.send_signal(signal.SIGCONT)
    store.start_cluster()
    with pytest.raises(subprocess.TimeoutExpired):
        ingest.wait(timeout=2)
    assert "damaged" not in store.run_command("batches").stdout

    store.run_command("admin", "resume-maintenance")
    assert ingest.wait() == 0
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
