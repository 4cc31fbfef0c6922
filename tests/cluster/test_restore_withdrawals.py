"""A restore and the cluster agree on what is withdrawn, whichever of them knew it first."""

import pytest

from harness.backups import (
    ingest_samples,
    ingest_small_batch,
    list_samples,
    run_failing,
    run_killed,
    run_paused,
)
from harness.reused_cluster import ReusedCluster
from harness.rpc import encode_fields, fetch_response, open_connection, parse_fields
from harness.users import add_user

pytestmark = pytest.mark.shares_cluster


@pytest.fixture(scope="module")
def reused_target(start_module_cluster):
    return start_module_cluster(cluster_type=ReusedCluster)


@pytest.fixture
def target(reused_target):
    """A second cluster without a committed batch."""
    yield reused_target
    reused_target.withdraw_batches()


@pytest.fixture
def backup(directory):
    return directory / "backup"


def create_backup(cluster, backup):
    cluster.wait_for_chunks()
    cluster.run_command("backup", "create", backup)


@pytest.mark.parametrize("case", ["committed", "withdrawn", "unselected"])
def test_sample_that_the_backup_has_withdrawn_is_refused(cluster, target, directory, backup, case):
    """Regression test for S67. `case` describes the batch that the sample was withdrawn from."""
    person = f"{case}_person"
    ingest_small_batch(cluster, directory, f"{case}-1", [person, f"{case}1"])
    ingest_small_batch(cluster, directory, f"{case}-2", [f"{case}2"])
    cluster.run_command("withdraw", "--yes", person)
    if case == "withdrawn":
        cluster.run_command("withdraw", "--yes", "--batch", f"{case}-1")
    create_backup(cluster, backup)
    ingest_small_batch(target, directory, f"{case}-own", [person, f"{case}3"])

    options = ["--batch", f"{case}-2"] if case == "unselected" else []
    restore = ("backup", "restore", backup, "--yes", *options)
    assert f"[{person}]; run `fidelis withdraw`" in run_failing(target, *restore)
    assert list_samples(target) == [person, f"{case}3"]
    target.run_command("withdraw", "--yes", person)
    target.run_command(*restore)
    assert f"{case}2" in list_samples(target) and person not in list_samples(target)


def test_withdrawn_sample_in_an_unfinished_ingest_is_refused(cluster, target, directory, backup):
    """Regression test for S67."""
    ingest_small_batch(cluster, directory, "finished", ["dora", "finished0"])
    cluster.run_command("withdraw", "--yes", "dora")
    create_backup(cluster, backup)
    ingest_small_batch(target, directory, "unfinished", ["dora"], "--part=1/2")
    restore = ("backup", "restore", backup, "--yes")
    assert 'the unfinished ingest of batch "unfinished"' in run_failing(target, *restore)
    target.ingest_batch("unfinished", "--abort")
    target.run_command(*restore)
    assert list_samples(target) == ["finished0"]


def test_restore_of_one_batch_checks_the_others(cluster, target, directory, backup):
    """Regression test for S87."""
    ingest_small_batch(cluster, directory, "older", ["older0", "older1"])
    create_backup(cluster, backup)
    target.run_command("backup", "restore", backup, "--yes")
    cluster.run_command("withdraw", "--yes", "older0")
    ingest_small_batch(cluster, directory, "newer", ["newer0"])
    create_backup(cluster, backup)
    assert "[older0]" in run_failing(target, "backup", "restore", backup, "--yes", "--batch=newer")
    assert list_samples(target) == ["older0", "older1"]


def test_ingester_gets_no_site_grant_during_a_restore(cluster, target, directory, backup):
    """Regression test for S81: the attempt's record does not yet hide the undecided INFO keys."""
    ingest_samples(cluster, directory, "hidden")
    cluster.run_command("withdraw", "--yes", "hidden0")
    create_backup(cluster, backup)
    credentials = add_user(target, "ada", "ingester") / "user"
    restore = ("backup", "restore", backup, "--yes")
    with (
        run_paused(target, directory, "restore.before_commit", *restore),
        open_connection(target, "coordinator", credentials) as connection,
    ):
        _, parts = fetch_response(connection, "GetPartsRequest", encode_fields({1: b"hidden"}))
        attempt_field = b"\x09" + parse_fields(parts)[1][0]
        assert (
            b"unknown stripe" in fetch_response(connection, "GetSiteGrantRequest", attempt_field)[1]
        )


def test_undo_restores_the_freezes_that_had_the_batch(cluster, target, directory, backup):
    """Regression test for W166."""
    ingest_small_batch(cluster, directory, "stays", ["stays0"])
    ingest_small_batch(cluster, directory, "mistake", ["mistake0"])
    create_backup(cluster, backup)
    cluster.run_command("freeze", "create", "before")
    cluster.run_command("withdraw", "--yes", "--batch", "mistake")
    cluster.run_command("freeze", "create", "after")
    create_backup(cluster, backup)
    target.run_command("backup", "restore", backup, "--yes", "--batch=stays", "--batch=mistake")
    target.run_command("backup", "restore", backup, "--yes")
    assert list_samples(target, "--freeze=before") == ["stays0", "mistake0"]
    assert list_samples(target, "--freeze=after") == ["stays0"]


def test_undo_returns_no_erased_info_key(cluster, target, directory, backup):
    """Regression test for S74."""
    ingest_samples(cluster, directory, "undone")
    cluster.run_command("withdraw", "--yes", "undone0", "--keep-info=MQ,QD")
    create_backup(cluster, backup)
    cluster.run_command("withdraw", "--yes", "undone0", "--keep-info=QD")
    records = cluster.view_records()
    cluster.run_command("withdraw", "--yes", "--batch", "undone")
    assert "--prune-batch" in run_failing(cluster, "backup", "create", backup)
    target.run_command("backup", "restore", backup, "--yes", "--batch=undone")
    assert target.view_records() == records
    assert "QD=" in records[1] and "MQ=" not in records[1]


def test_info_key_that_the_backup_has_erased_is_refused(cluster, target, directory, backup):
    """Regression test for S74."""
    restore = ("backup", "restore", backup, "--yes")
    ingest_samples(cluster, directory, "standby")
    cluster.run_command("withdraw", "--yes", "standby0", "--keep-info=MQ,QD")
    create_backup(cluster, backup)
    target.run_command(*restore)
    cluster.run_command("withdraw", "--yes", "standby0", "--keep-info=QD")
    create_backup(cluster, backup)
    assert "erased the INFO keys [MQ]" in run_failing(target, *restore)
    target.run_command("withdraw", "--yes", "standby0", "--keep-info=QD")
    target.run_command(*restore)


def test_undo_excuses_no_later_withdrawal(cluster, target, start_cluster, directory, backup):
    """Regression test for S75."""
    ingest_small_batch(cluster, directory, "twice", ["twice0"])
    create_backup(cluster, backup)
    cluster.run_command("withdraw", "--yes", "--batch", "twice")
    create_backup(cluster, backup)
    target.run_command("backup", "restore", backup, "--yes", "--batch=twice")
    second_backup, standby = directory / "second", start_cluster()
    create_backup(target, second_backup)
    standby.run_command("backup", "restore", second_backup, "--yes")
    standby.run_command("backup", "restore", backup, "--yes")
    assert list_samples(standby) == ["twice0"]

    target.run_command("withdraw", "--yes", "--batch", "twice")
    create_backup(target, second_backup)
    error_text = run_failing(standby, "backup", "restore", second_backup, "--yes")
    assert 'the backup has withdrawn batch "twice"' in error_text

    # So does the backup of a cluster that has only restored that withdrawal.
    successor, third_backup = start_cluster(), directory / "third"
    successor.run_command("backup", "restore", second_backup, "--yes")
    create_backup(successor, third_backup)
    error_text = run_failing(standby, "backup", "restore", third_backup, "--yes")
    assert 'the backup has withdrawn batch "twice"' in error_text


def test_interrupted_restore_shows_no_withdrawn_name(cluster, target, directory, backup):
    """Regression test for S73."""
    line = "##PEDIGREE=<ID=child,Mother=alice>"
    ingest_small_batch(cluster, directory, "children", ["child"], header_line=line)
    ingest_small_batch(cluster, directory, "parents", ["alice", "bob"])
    cluster.run_command("withdraw", "--yes", "alice")
    create_backup(cluster, backup)
    run_killed(target, directory, "restore.batch_imported", "backup", "restore", backup, "--yes")
    assert list_samples(target) == ["child"]
    assert "alice" not in target.run_command("view", "-h").stdout


def test_restore_in_another_order_shows_no_withdrawn_name(cluster, target, directory, backup):
    """Regression test for S73."""
    lines = {
        "first": "##PEDIGREE=<ID=first0,Mother=carol>",
        "second": '##SAMPLE=<ID=carol,Description="former">',
        "third": '##SAMPLE=<ID=carol,Description="present">',
        "fourth": "##PEDIGREE=<ID=fourth0,Mother=carol>",
    }
    for name, line in lines.items():
        samples = [f"{name}0", "carol"] if "SAMPLE" in line else [f"{name}0"]
        ingest_small_batch(cluster, directory, name, samples, header_line=line)
        if name == "second":
            cluster.run_command("withdraw", "--yes", "carol")
    create_backup(cluster, backup)
    target.run_command("backup", "restore", backup, "--yes", "--batch=third")
    target.run_command("backup", "restore", backup, "--yes")
    for store in (cluster, target):
        headers = {n: store.run_command("view", "-h", "--batch", n).stdout for n in lines}
        assert [name for name, line in lines.items() if line in headers[name]] == [
            "third",
            "fourth",
        ]
