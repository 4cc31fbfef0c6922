"""Roles, revocation and renewal, on a cluster that the tests start."""

import contextlib
import re
import shutil
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import REPOSITORY_DIRECTORY, Cohort, get_program_path, run_program, wait_until
from harness.deployment import fetch_metrics, read_server_config, run_etcdctl
from harness.rpc import fetch_final_response, open_connection
from harness.users import (
    PERMISSION_DENIED,
    SERVERS,
    UNSUPPORTED,
    add_user,
    call_servers,
    open_served_connections,
    run_as,
    wait_for_close,
)

COHORT = Cohort(samples_per_batch=10, site_count=100)
ANNOUNCEMENT_METRIC = "fidelis_access_announcements_total"

READER_METHODS = {
    *("ReadChunks", "ReportCorruption", "RunTasks", "PlanScan", "GetSlots", "GetStripes"),
    *("ListNodes", "ListBatches", "ListFreezes", "FindGenes", "GetStatus", "GetMembership"),
    *("RenewUser", "ListContigs", "FindSamples", "FindUnknownSamples", "GetManifestParts"),
    *("GetRevision", "ListRevokedServers", "GetSiteDensity", "GetGrants", "RelayCall"),
    "CheckSnapshot",
}
INGESTER_METHODS = READER_METHODS | {
    *("WriteChunk", "VerifyStripe", "BeginIngest", "RenewIngest", "PlaceStripe", "RecordStripe"),
    *("CommitBatch", "AbortIngest", "CreateFreeze", "ImportGenes", "ConfirmGenes"),
    *("ExtendDictionary", "AllocateIndexes", "FinishPart", "GetParts", "GetSiteGrant"),
    "ListDamage",
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    cluster.ingest_batch("first", COHORT.write_batch(tmp_path_factory.mktemp("input")))
    return cluster


def test_servers_refuse_no_certificate_and_another_clusters(cluster, tmp_path):
    inventory = tmp_path / "hosts"
    inventory.write_text("".join(f"h{index} h{index}.invalid /disk\n" for index in range(7)))
    other_directory = tmp_path / "other"
    run_program(
        get_program_path(), "cluster", "configure", inventory, "--output-directory", other_directory
    )
    assert call_servers(cluster, cluster.directory / "admin") == [0, 0]
    assert call_servers(cluster, None) == [None, None]
    assert call_servers(cluster, other_directory / "admin") == [None, None]


@pytest.mark.parametrize(
    ("role", "permitted_methods"), [("reader", READER_METHODS), ("ingester", INGESTER_METHODS)]
)
def test_each_method_outside_a_role_is_refused(cluster, role, permitted_methods):
    credentials = add_user(cluster, f"any-{role}", role) / "user"
    sources = "".join(path.read_text() for path in REPOSITORY_DIRECTORY.glob("proto/*.proto"))
    methods = set(re.findall(r"^message (\w+)Request\b", sources, re.MULTILINE)) - permitted_methods
    refused_methods = set()
    for server in SERVERS:
        with open_connection(cluster, server, credentials) as connection:
            codes = {
                method: fetch_final_response(connection, f"{method}Request")[0]
                for method in methods
            }
        assert {
            method for method, code in codes.items() if code not in (PERMISSION_DENIED, UNSUPPORTED)
        } == set()
        refused_methods |= {method for method, code in codes.items() if code == PERMISSION_DENIED}
    assert {"DeleteChunks", "PutRecord", "AddUser", "Heartbeat"} <= refused_methods
    assert ("WriteChunk" in refused_methods) == (role == "reader")


def test_commands_follow_the_roles(cluster, tmp_path):
    reader, ingester = add_user(cluster, "ada", "reader"), add_user(cluster, "ingo", "ingester")
    assert stat.S_IMODE((reader / "user.key").stat().st_mode) == 0o600
    batch = COHORT.write_batch(tmp_path, 1)
    moved_reader = shutil.move(reader, tmp_path / "moved")
    assert run_as(cluster, moved_reader, "view").returncode == 0
    assert "reader" in run_as(cluster, moved_reader, "ingest", "--batch=second", batch).stderr
    assert run_as(cluster, ingester, "ingest", "--batch=second", batch).returncode == 0
    for command in (["withdraw", "--yes", "--batch=first"], ["admin", "scrub"], ["user", "list"]):
        assert "ingester" in run_as(cluster, ingester, *command).stderr


def test_concurrent_changes_share_announcements_and_hold_on_return(cluster):
    user_count = 12
    address = read_server_config(cluster, "machine-00", "coordinator")["listen_address"]
    config_path = cluster.directory / "one-coordinator.toml"
    config, replacement_count = re.subn(
        r"(?m)^coordinators = \[[^]]*]",
        f'coordinators = ["{address}"]',
        cluster.config_path.read_text(),
    )
    assert replacement_count == 1
    config_path.write_text(config)

    def count_announcements():
        return sum(
            fetch_metrics(cluster, machine, "coordinator").get(ANNOUNCEMENT_METRIC, 0)
            for machine in cluster.get_machine_names()
        )

    def add_and_revoke_user(user_index):
        name = f"concurrent-{user_index}"
        user = add_user(cluster, name, "reader", "--config", config_path)
        assert run_as(cluster, user, "view", "--batch=first").returncode == 0
        cluster.run_command("user", "revoke", name, "--config", config_path)
        assert 0 not in call_servers(cluster, user / "user")

    former_count = count_announcements()
    with ThreadPoolExecutor(user_count) as executor:
        list(executor.map(add_and_revoke_user, range(user_count)))
    assert 0 < count_announcements() - former_count < 2 * user_count


def test_only_the_etcd_certificate_reaches_etcd(cluster):
    assert wait_until(lambda: run_etcdctl(cluster, "machine-00", "get", "head").returncode == 0)
    for credentials in (
        add_user(cluster, "root", "admin") / "user",
        cluster.directory / "config/machine-00/server",
    ):
        result = run_etcdctl(cluster, "machine-00", "get", "head", credentials=credentials)
        assert result.returncode != 0 and result.stdout == ""


def test_revocation_ends_connections_and_survives_restarts_and_disk_loss(cluster):
    user = add_user(cluster, "leaver", "admin")
    assert "cannot revoke" in run_as(cluster, user, "user", "revoke", "leaver").stderr
    shutil.copy(user / "user.crt", user / "former.crt")
    shutil.copy(user / "user.key", user / "former.key")
    assert run_as(cluster, user, "user", "renew").returncode == 0
    assert (user / "user.crt").read_text() != (user / "former.crt").read_text()
    with contextlib.ExitStack() as stack:
        connections = open_served_connections(stack, cluster, user / "former")
        cluster.kill_machines(["machine-01"])
        cluster.run_command("user", "revoke", "leaver")
        wait_for_close(connections)
    assert "revoked" in run_as(cluster, user, "view").stderr
    assert "leaver\tadmin\trevoked" in cluster.run_command("user", "list").stdout

    cluster.stop_cluster()
    shutil.rmtree(cluster.get_machine_directory("machine-02"))
    cluster.start_cluster()
    refusals = [PERMISSION_DENIED] * 2
    assert call_servers(cluster, user / "user") == refusals
    for machine in ("machine-01", "machine-02"):
        wait_until(lambda name=machine: call_servers(cluster, user / "user", name) == refusals)

    shutil.rmtree(user)
    assert run_as(cluster, add_user(cluster, "leaver", "reader"), "view").returncode == 0


def test_bad_user_arguments_are_named_and_leave_no_key(cluster, tmp_path):
    directory = add_user(cluster, "grace", "reader")
    for arguments, expected_message in [
        (["add", "grace", "--role=admin", "--output-directory", tmp_path], "exists with role"),
        (["add", "other", "--role=reader", "--output-directory", directory], "client.toml exists"),
        (["add", "other", "--role=server", "--output-directory", tmp_path], 'role="server"'),
        (["add", "a/b", "--role=reader", "--output-directory", tmp_path], 'name="a/b"'),
        (["revoke", "grase"], 'did you mean "grace"'),
        (["revoke", "--serial-number=xyz"], 'serial_number="xyz"'),
    ]:
        result = cluster.run_command("user", *arguments, check=False)
        assert result.returncode != 0 and expected_message in result.stderr
    assert not list(tmp_path.iterdir())


def test_servers_use_renewed_certificates_without_a_restart(cluster):
    def read_certificates():
        for server in SERVERS:
            with open_connection(cluster, server, cluster.directory / "admin") as connection:
                yield connection.getpeercert()["serialNumber"]

    former_serial_numbers = set(read_certificates())
    process_ids = cluster.get_process_ids("machine-00")
    cluster.run_command("cluster", "renew", cluster.directory)
    wait_until(lambda: former_serial_numbers.isdisjoint(read_certificates()))
    assert len(cluster.view_records("--batch=first")) > 1
    assert cluster.get_process_ids("machine-00") == process_ids
    assert (
        fetch_metrics(cluster, "machine-00", "node-0")[
            "fidelis_certificate_expiry_timestamp_seconds"
        ]
        > 0
    )
