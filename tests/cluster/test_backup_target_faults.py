"""A backup's file system fails each system call, or loses its power at each failpoint."""

import collections
import re
import shutil
import signal
import types

import pytest

from harness import REPOSITORY_DIRECTORY
from harness.backups import arm_failpoint, ingest_small_batch, list_samples
from harness.syscall_traces import FILE_CALLS, drop_unsynced_changes, run_traced

CHANGING_CALLS = ("pwrite64", "fsync", "mkdir", "rename", "unlink", "rmdir")


def read_batch_files(backup):
    return {path.relative_to(backup): path.read_bytes() for path in backup.glob("batches/**/*.*")}


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    """The next run keeps a batch, copies one, replaces erased chunks and prunes a batch."""
    directory = tmp_path_factory.mktemp("store")
    cluster = start_module_cluster()
    previous, backup = directory / "previous", directory / "backup"
    for name in ("kept", "erased", "pruned"):
        ingest_small_batch(cluster, directory, name, [f"{name}0", f"{name}1"])
    cluster.run_command("backup", "create", previous)
    cluster.run_command("withdraw", "--yes", "erased0")
    cluster.run_command("withdraw", "--yes", "--batch", "pruned")
    ingest_small_batch(cluster, directory, "new", ["new0"])
    cluster.wait_for_chunks()
    arguments = ("backup", "create", backup, "--prune-batch", "pruned")

    def run_creation(**options):
        shutil.rmtree(backup, ignore_errors=True)
        shutil.copytree(previous, backup)
        return run_traced(cluster, backup, arguments, **options)

    run = run_creation()
    run.result.check_returncode()
    return types.SimpleNamespace(
        cluster=cluster,
        backup=backup,
        arguments=arguments,
        run_creation=run_creation,
        calls=run.calls,
        files=read_batch_files(backup),
        complete_backup=shutil.copytree(backup, directory / "complete"),
    )


def list_faults(calls, name):
    """Returns options of run_traced() that fail each call alone, and with all later ones."""
    counts = collections.Counter(call.paths[0] for call in calls if call.name == name)
    paths = {path for call in calls for path in call.paths}
    single_faults = [
        {"injection": f"{name}:error=EIO:when={number}", "paths": [path]}
        for path, count in counts.items()
        for number in range(1, count + 1)
    ]
    lasting_faults = [
        {"injection": f"{name}:error=EIO:when={number}+", "paths": paths}
        for number in range(1, counts.total() + 1)
    ]
    return single_faults, lasting_faults


def check_backup(store, result, description):
    verification = store.cluster.run_command("backup", "verify", store.backup, check=False)
    assert verification.returncode == 0, (description, result.stderr, verification.stderr)
    if result.returncode == 0:
        assert "3 batches" in verification.stderr, description
        assert read_batch_files(store.backup) == store.files, description


def has_discarded_error(run):
    """Whether a failed call could have lost data. The closing of a file that was read cannot."""
    written_paths = set()
    for call in run.calls:
        is_writing = call.name in CHANGING_CALLS or call.paths[0] in written_paths
        if "(INJECTED)" in call.text and is_writing and call.name != "newfstatat":
            return run.result.returncode == 0
        if call.name == "pwrite64":
            written_paths.add(call.paths[0])
        elif call.name == "close":
            written_paths.discard(call.paths[0])
    return False


@pytest.mark.parametrize("name", FILE_CALLS)
def test_create_succeeds_or_keeps_the_previous_snapshot(store, name):
    """Regression test for L65 (close), L73 (fsync) and S68 (the reads after the commit)."""
    single_faults, lasting_faults = list_faults(store.calls, name)
    injection_count = 0
    for fault in single_faults + lasting_faults:
        run = store.run_creation(**fault)
        if not run.has_injected_fault() and fault in lasting_faults:
            break
        injection_count += run.has_injected_fault()
        assert run.result.returncode in (0, 1) and not has_discarded_error(run), fault
        check_backup(store, run.result, fault)
    assert injection_count > 0


def test_silently_lost_write_replaces_nothing(store):
    """Regression test for L65: the file system reports no error, but stores nothing."""
    for call in store.calls:
        if call.name == "pwrite64":
            size_bytes = call.text.rpartition("= ")[2]
            run = store.run_creation(injection=f"pwrite64:retval={size_bytes}", paths=call.paths)
            assert run.has_injected_fault() and run.result.returncode == 1, call
            check_backup(store, run.result, call)


def list_failpoints(prefix):
    texts = (path.read_text() for path in (REPOSITORY_DIRECTORY / "src" / "backup").glob("*.cc"))
    return sorted({name for text in texts for name in re.findall(rf'"({prefix}\.\w+)"', text)})


@pytest.mark.parametrize("failpoint", [*list_failpoints("backup"), "after_exit"])
def test_power_fails_during_create(store, directory, failpoint):
    """Regression test for T13."""
    run = store.run_creation(environment=arm_failpoint(store.cluster, directory, failpoint, "kill"))
    assert run.result.returncode == (0 if failpoint == "after_exit" else -signal.SIGKILL)
    drop_unsynced_changes(run.calls)
    check_backup(store, run.result, failpoint)
    check_backup(store, store.cluster.run_command(*store.arguments), failpoint)


def test_power_fails_after_a_run_has_adopted_unsynced_files(store, directory):
    environment = arm_failpoint(store.cluster, directory, "backup.chunk_copied", "kill")
    killed_run = store.run_creation(environment=environment)
    run = run_traced(store.cluster, store.backup, store.arguments)
    run.result.check_returncode()
    assert drop_unsynced_changes(killed_run.calls + run.calls) == 0
    check_backup(store, run.result, "adoption")


def test_failed_read_changes_no_order(store, start_cluster, directory):
    """Regression test for H139: only a file that stays unreadable leaves out its batch."""
    cluster = start_cluster()
    backup = store.complete_backup
    arguments = ("backup", "restore", backup, "--yes")

    def run_restore(*options, **fault):
        environment = arm_failpoint(cluster, directory, "restore.before_commit", "kill")
        return run_traced(cluster, backup, (*arguments, *options), environment=environment, **fault)

    calls = run_restore("--batch=kept").calls
    for name in FILE_CALLS:
        single_faults, lasting_faults = list_faults(calls, name)
        for fault in single_faults + lasting_faults:
            result = run_restore("--batch=kept", **fault).result
            assert result.returncode in (1, -signal.SIGKILL), (fault, result.stderr)
            assert fault in lasting_faults or "is incomplete" not in result.stderr, fault
    assert list_samples(cluster) == []

    tile_path = next(call.paths[0] for call in calls if call.paths[0].stem == "00000000")
    run = run_traced(cluster, backup, arguments, injection="pread64:error=EIO", paths=[tile_path])
    assert run.result.returncode == 1 and f"cannot read {tile_path}" in run.result.stderr
    assert list_samples(cluster) == ["erased1", "new0"]
