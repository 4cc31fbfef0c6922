"""What a forced recovery has lacked returns with the next one, or with a restore."""

import random
import shutil
import signal
import time

import pytest

from harness import wait_until
from harness.catalog_faults import delete_etcd_data
from harness.chunk_files import list_chunks
from harness.forced_recoveries import (
    ingest_samples,
    list_event_records,
    list_last_event_records,
    recover_with_files,
    recover_without_files,
)
from harness.literal_batches import COMMON_KEYS, write_literal_batch


def list_samples(cluster, *options):
    return cluster.run_command("samples", *options).stdout.split()


def withdraw(cluster, *arguments, **options):
    return cluster.run_command("withdraw", "--yes", *arguments, **options)


def ingest_wide_stripe(cluster):
    """Returns the chunks of a stripe with 4 tiles, in a batch of the samples S0 to S39."""
    generator = random.Random(1)
    records = [
        f"{position} A G . . GT:DP" + "".join(f" 0/1:{generator.randrange(200)}" for _ in range(40))
        for position in range(1, 501)
    ]
    samples = [f"S{index}" for index in range(40)]
    keys = [*COMMON_KEYS, "FORMAT DP 1 Integer"]
    path = write_literal_batch(cluster.directory / "a.vcf", samples, records, keys)
    cluster.ingest_batch("a", "--samples-per-tile=10", path, wait=True)
    chunks = list_chunks(cluster)
    (stripe,) = {chunk.stripe for chunk in chunks if chunk.slot_index == 6}
    return [chunk for chunk in chunks if chunk.stripe == stripe]


def test_erased_stripe_returns(start_cluster):
    """Regression test for L77."""
    cluster = start_cluster(machine_count=10)
    stripe = ingest_wide_stripe(cluster)[0].stripe
    withdraw(cluster, "S0")
    cluster.wait_for_chunks()
    expected = cluster.view_records()
    paths = [
        chunk.path for chunk in list_chunks(cluster) if chunk.version and chunk.stripe == stripe
    ]
    contents = recover_without_files(cluster, paths)
    assert cluster.get_status()["margin"] < 0
    assert "nothing was changed" in cluster.run_command("admin", "recover-catalog").stderr

    assert "batch_count=1" in recover_with_files(cluster, contents)
    cluster.wait_for_chunks(timeout=60)
    assert cluster.view_records() == expected
    assert cluster.get_status()["erasure"]["is_complete"]


def test_position_major_chunk_returns(start_cluster):
    """Regression test for L78."""
    cluster = start_cluster(machine_count=10)
    chunks = ingest_wide_stripe(cluster)
    expected = cluster.view_records()
    # A tile and the parity.
    lost_chunks = [chunk for chunk in chunks if chunk.slot_index in {1, 4, 5, 6}]
    contents = recover_without_files(cluster, [chunk.path for chunk in lost_chunks])
    assert cluster.get_status()["margin"] < 0

    (path,) = [chunk.path for chunk in lost_chunks if chunk.is_secondary]
    assert "batch_count=1" in recover_with_files(cluster, {path: contents[path]})
    cluster.wait_for_chunks(timeout=60)
    assert cluster.view_records() == expected


@pytest.mark.parametrize("kept_chunk_count", [0, 1])
def test_former_stripes_of_a_restriped_batch_return(cluster, kept_chunk_count):
    """Regression test for L79. With one chunk, the first recovery restores the new stripe."""
    ingest_samples(cluster, "a", ["A", "B"])
    expected = cluster.view_records()
    former_chunks = list_chunks(cluster)
    holders = sorted({chunk.machine for chunk in former_chunks if not chunk.is_secondary})[:3]
    cluster.kill_machines(holders)
    cluster.machine_count = 13
    machines = [f"machine-{index:02}" for index in range(13)]
    cluster.start_cluster("--only", ",".join(sorted(set(machines) - set(holders))))
    wait_until(lambda: cluster.get_status()["live_machine_count"] == 10)
    cluster.run_command("admin", "restripe", "--yes")
    cluster.wait_for_chunks()

    former_stripes = {chunk.stripe for chunk in former_chunks}
    chunks = sorted(list_chunks(cluster), key=lambda chunk: chunk.slot_index)
    new_paths = [chunk.path for chunk in chunks if chunk.stripe not in former_stripes]
    assert new_paths
    paths = [chunk.path for chunk in chunks if chunk.path not in new_paths[:kept_chunk_count]]
    contents = recover_without_files(cluster, paths)
    assert list_samples(cluster) == ["A", "B"] * kept_chunk_count

    contents = {path: content for path, content in contents.items() if path not in new_paths}
    assert "batch_count=1" in recover_with_files(cluster, contents)
    cluster.wait_for_chunks(timeout=60)
    assert cluster.view_records() == expected


def test_restored_withdrawal_replaces_no_batch(cluster, start_cluster, tmp_path):
    """Regression test for L83. Regression test for L87."""
    backup = tmp_path / "backup"
    ingest_samples(cluster, "b", ["B", "P"])
    withdraw(cluster, "P")
    for name in ("a", "parted"):
        ingest_samples(cluster, name, [f"{name}-former"])
        withdraw(cluster, "--batch", name)
    ingest_samples(cluster, "a", ["A"])
    cluster.run_command("backup", "create", backup)
    cluster.stop_cluster()

    target = start_cluster()
    target.run_command("backup", "restore", backup, "--yes", "--batch=a")
    target.wait_for_chunks()
    paths = [chunk.path for chunk in list_chunks(target)]
    ingest_samples(target, "parted", ["P"], "--part=1/1", "--allow-reused-names")
    target.run_command("backup", "restore", backup, "--yes")
    recover_with_files(target, recover_without_files(target, paths))
    target.ingest_batch("parted", "--commit")
    assert list_samples(target) == ["A", "B", "P"]


@pytest.mark.parametrize("is_last_event", [False, True])
def test_withdrawal_after_a_lost_one_is_erased(cluster, tmp_path, is_last_event):
    """Regression test for W116. Without the watermark, no gap reveals a lost last event."""
    path = write_literal_batch(tmp_path / "a.vcf", list("ABC"), ["100 A G . . GT 0/0 1/1 0/1"])
    cluster.ingest_batch("a", path, wait=True)
    withdraw(cluster, "A")
    paths = list_last_event_records(cluster)
    if not is_last_event:
        cluster.run_command("freeze", "create", "first")
    cluster.wait_for_chunks()
    if is_last_event:
        paths += cluster.directory.glob("machines/*/chunks/*/records/watermark")
    recover_without_files(cluster, paths)

    # The second recovery finds one withdrawal, and chunks that have erased one.
    cluster.run_command("admin", "pause-maintenance")
    withdraw(cluster, "B")
    assert not cluster.get_status()["erasure"]["has_erased_cells"]
    recover_without_files(cluster, [])
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    assert cluster.get_status()["erasure"]["has_erased_cells"]
    assert cluster.run_command("count", "-H").stdout.split()[4:6] == ["1", "2"]

    # A catalog with only the commit shows what the chunks hold.
    later_records = list(list_event_records(cluster).values())[1:]
    recover_without_files(cluster, [path for paths in later_records for path in paths])
    assert cluster.view_records()[1].split()[9:] == ["./.", "./.", "0/1"]


@pytest.mark.parametrize("has_record", [True, False])
def test_withdrawal_reaches_a_reused_name_of_an_omitted_batch(cluster, has_record):
    """Regression test for S66."""
    ingest_samples(cluster, "a", ["A", "S"])
    withdraw(cluster, "S")
    ingest_samples(cluster, "b", ["X"])
    withdraw(cluster, "--batch=b")
    cluster.wait_for_chunks()
    paths = ingest_samples(cluster, "b", ["B", "S"], "--allow-reused-names")
    contents = recover_without_files(
        cluster, paths if has_record else list_last_event_records(cluster)
    )
    assert list_samples(cluster) == ["A"]

    result = withdraw(cluster, "--batch=b", check=False)
    assert result.returncode == 1 and "repeat this withdrawal" in result.stderr
    result = withdraw(cluster, "S", check=False)
    assert result.returncode == 1 and "--allow-reused-names" in result.stderr
    withdraw(cluster, "--allow-reused-names", "S")
    withdraw(cluster, "S")
    recover_with_files(cluster, contents)
    assert list_samples(cluster) == ["A", "B"]


def test_withdrawal_reaches_a_reused_name_of_a_withdrawn_batch(cluster, start_cluster, tmp_path):
    """Regression test for S86."""
    backup = tmp_path / "backup"
    ingest_samples(cluster, "a", ["A", "S"])
    withdraw(cluster, "S")
    ingest_samples(cluster, "b", ["B", "S"], "--allow-reused-names")
    cluster.run_command("backup", "create", backup)
    withdraw(cluster, "--batch=b")
    result = withdraw(cluster, "S", check=False)
    assert result.returncode == 1 and "--allow-reused-names" in result.stderr
    withdraw(cluster, "--allow-reused-names", "S")
    withdraw(cluster, "S")
    # The files of the withdrawn batch keep the cells, which it reports.
    assert cluster.run_command("backup", "create", backup, check=False).returncode == 1
    cluster.stop_cluster()

    target = start_cluster()
    target.run_command("backup", "restore", backup, "--yes", "--batch=b")
    assert list_samples(target) == ["B"]


@pytest.mark.parametrize("has_record", [True, False])
def test_restored_batch_rejoins_its_freezes(cluster, tmp_path, has_record):
    """Regression test for W167."""
    backup = tmp_path / "backup"
    cluster.run_command("freeze", "create", "before")
    paths = ingest_samples(cluster, "a", ["A"])
    record_paths = list_last_event_records(cluster)
    ingest_samples(cluster, "b", ["B"])
    cluster.run_command("backup", "create", backup)
    cluster.run_command("freeze", "create", "with")
    expected = cluster.view_records("--freeze=with")
    contents = recover_without_files(cluster, paths if has_record else record_paths)
    cluster.run_command("freeze", "create", "without")
    cluster.run_command("backup", "restore", backup, "--yes", "--batch=a")

    def check_freezes():
        assert cluster.view_records("--freeze=with") == cluster.view_records() == expected
        assert list_samples(cluster, "--freeze=before") == []
        assert list_samples(cluster, "--freeze=without") == ["B"]

    check_freezes()
    recover_with_files(cluster, contents)
    check_freezes()
    delete_etcd_data(cluster)
    recover_with_files(cluster, {})
    check_freezes()


def test_recovery_deletes_the_databases_of_earlier_epochs(cluster):
    """Regression test for S83. They have the manifests of batches that are withdrawn later."""
    ingest_samples(cluster, "a", ["A"])
    for _ in range(2):
        cluster.stop_cluster()
        for machine in cluster.get_machine_names()[:4]:
            shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
        recover_with_files(cluster, {})

        def list_epochs():
            return {path.parent.name for path in cluster.directory.glob("machines/*/etcd/*/member")}

        wait_until(lambda: not any(cluster.directory.glob("machines/*/etcd/member")))
        wait_until(lambda: len(list_epochs()) == 1)
    assert list_samples(cluster) == ["A"]


def test_unfinished_recovery_keeps_the_database_of_the_earlier_epoch(start_cluster, tmp_path):
    """Regression test for S83."""
    cluster = start_cluster(environment={"FIDELIS_FAILPOINT_DIRECTORY": str(tmp_path)})
    ingest_samples(cluster, "a", ["A"])
    cluster.stop_cluster()
    machines = cluster.get_machine_names()
    for machine in machines[:4]:
        shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
    (tmp_path / "recovery_before_end").write_text("pause")
    cluster.start_cluster("--no-wait")
    try:
        with cluster.start_command("admin", "recover-catalog") as recovery:
            try:
                wait_until((tmp_path / "recovery_before_end.hit").exists, timeout=120)
            finally:
                recovery.kill()
        # Each supervisor checks every 2 s.
        time.sleep(5)
        for machine in machines[4:]:
            assert (cluster.get_machine_directory(machine) / "etcd/member").exists()
    finally:
        cluster.signal_machines(machines, signal.SIGCONT)


def test_restored_batch_joins_no_freeze_that_lacked_it(cluster, start_cluster, tmp_path):
    """Regression test for W200."""
    ingest_samples(cluster, "a", ["A"])
    cluster.run_command("freeze", "create", "release")
    ingest_samples(cluster, "b", ["B"])
    cluster.run_command("backup", "create", tmp_path / "first")
    cluster.stop_cluster()
    target = start_cluster()
    for options in (["--batch=a"], ["--batch=b"]):
        target.run_command("backup", "restore", tmp_path / "first", "--yes", *options)
    paths = list_last_event_records(target)
    target.run_command("backup", "restore", tmp_path / "first", "--yes")
    target.run_command("backup", "create", tmp_path / "second")
    recover_without_files(target, paths)
    target.run_command("backup", "restore", tmp_path / "second", "--yes", "--batch=b")
    assert list_samples(target) == ["A", "B"]
    assert list_samples(target, "--freeze=release") == ["A"]

    # The other cluster's batch "a" has the sequence of a record that this one loses.
    other = start_cluster()
    other.run_command("freeze", "create", "lost")
    paths = list_last_event_records(other)
    other.run_command("freeze", "create", "empty")
    recover_without_files(other, paths)
    other.run_command("backup", "restore", tmp_path / "first", "--yes", "--batch=a")
    assert list_samples(other, "--freeze=empty") == []


def test_withdrawal_reaches_a_reused_name_that_is_not_restored_yet(
    cluster, start_cluster, tmp_path
):
    """Regression test for S66."""
    backup = tmp_path / "backup"
    ingest_samples(cluster, "a", ["A", "S"])
    withdraw(cluster, "S")
    ingest_samples(cluster, "b", ["B", "S"], "--allow-reused-names")
    cluster.run_command("backup", "create", backup)
    cluster.stop_cluster()
    target = start_cluster()
    target.run_command("backup", "restore", backup, "--yes", "--batch=a")
    withdraw(target, "--allow-reused-names", "S")
    target.run_command("backup", "restore", backup, "--yes")
    assert list_samples(target) == ["A", "B"]
