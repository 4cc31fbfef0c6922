"""Revocation follows the key, only listed keys are accepted, and access can end."""

import contextlib
import datetime
import json
import shutil
import signal
import time

import pytest

from harness import Cohort, wait_until
from harness.certificates import (
    expire_certificates,
    read_serial_number,
    renew_certificates,
    sign_new_key,
)
from harness.deployment import fetch_metrics, run_etcdctl
from harness.server_logs import wait_for_log_text
from harness.users import (
    PERMISSION_DENIED,
    UNAVAILABLE,
    add_user,
    call_server,
    call_servers,
    list_users,
    open_served_connections,
    run_as,
    wait_for_close,
)

COHORT = Cohort(samples_per_batch=10, site_count=100)


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    cluster.ingest_batch("first", COHORT.write_batch(tmp_path_factory.mktemp("input")))
    return cluster


def revoke_serial_number(cluster, certificate_path, *arguments):
    serial_number = read_serial_number(certificate_path)
    cluster.run_command("user", "revoke", f"--serial-number={serial_number}", *arguments)


def test_node_with_an_old_disk_serves_no_user_before_it_has_caught_up(cluster, tmp_path):
    credentials = add_user(cluster, "departed", "reader") / "user"
    assert call_servers(cluster, credentials) == [0, 0]
    disk = cluster.get_machine_directory("machine-00") / "chunks"
    cluster.kill_machines(["machine-00"])
    shutil.copytree(disk, tmp_path / "disk")
    cluster.start_cluster()
    cluster.run_command("user", "revoke", "departed")
    cluster.stop_cluster()
    shutil.rmtree(disk)
    shutil.copytree(tmp_path / "disk", disk)

    config_directory = cluster.directory / "config/machine-00"

    def answers_servers():
        with contextlib.suppress(ConnectionError):
            return call_server(cluster, "node-0", config_directory / "server") == 0

    with cluster.start_command("node", "--config", config_directory / "node-0.toml") as node:
        try:
            wait_until(answers_servers)
            isolated_code = call_server(cluster, "node-0", credentials)
        finally:
            node.kill()
    cluster.start_cluster()
    assert isolated_code == UNAVAILABLE
    assert call_server(cluster, "node-0", credentials) == PERMISSION_DENIED


def test_serial_number_revokes_every_certificate_of_its_key(cluster, tmp_path):
    user = add_user(cluster, "renewed", "reader")
    earlier = shutil.copytree(user, tmp_path / "earlier")
    assert run_as(cluster, user, "user", "renew").returncode == 0
    assert run_as(cluster, earlier, "view").returncode == 0
    revoke_serial_number(cluster, user / "user.crt")
    assert call_servers(cluster, earlier / "user") == [PERMISSION_DENIED] * 2
    assert "revoked" in run_as(cluster, earlier, "user", "renew").stderr

    (earlier / "client.toml").unlink()
    arguments = ("user", "add", "alias", "--role=reader", "--output-directory", earlier)
    assert "needs a new key" in cluster.run_command(*arguments, check=False).stderr


def test_mistyped_revocations_are_refused(cluster, tmp_path):
    (tmp_path / "text").write_text("no certificate")
    for argument, expected_message in [
        ("--serial-number=0123456789ABCDEF", 'serial_number="0123456789ABCDEF"'),
        ("--serial-number=0x123456789abcdef", 'serial_number="0123456789ABCDEF"'),
        ("--serial-number=01:23:45:67:89:ab:cd:ef", 'serial_number="0123456789ABCDEF"'),
        ("--machine=machine-99", 'machine="machine-99"'),
        (f"--certificate={tmp_path}/text", "cannot parse"),
        (f"--certificate={cluster.directory}/ca.crt", "no user or host"),
    ]:
        result = cluster.run_command("user", "revoke", argument, check=False)
        assert result.returncode != 0 and expected_message in result.stderr


def test_no_key_on_a_host_signs_an_accepted_certificate(cluster, tmp_path):
    key_paths = sorted((cluster.directory / "config/machine-00").glob("*.key"))
    for key_path in key_paths:
        for subject in ("/OU=admin/CN=admin", "/OU=reader/CN=nobody", "/OU=server/CN=machine-01"):
            credentials = sign_new_key(tmp_path / "unlisted", subject, key_path.with_suffix(""))
            assert 0 not in call_servers(cluster, credentials), f"{key_path.name} {subject}"
    root_key = (cluster.directory / "ca/cluster/ca.key").read_text()
    assert len(key_paths) == 3 and root_key not in [path.read_text() for path in key_paths]

    user = shutil.copytree(add_user(cluster, "listed", "reader"), tmp_path / "user")
    sign_new_key(user / "user", "/OU=reader/CN=listed", key_paths[0].with_name("issuer"))
    assert "not listed" in run_as(cluster, user, "view").stderr


def test_end_date_closes_connections_and_stops_renewal(cluster):
    user = add_user(cluster, "visitor", "reader", "--end-date=2999-12-31")
    assert list_users(cluster)["visitor"]["ACCESS_ENDS"] == "3000-01-01T00:00:00Z"
    with contextlib.ExitStack() as stack:
        connections = open_served_connections(stack, cluster, user / "user")
        end_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=2)
        cluster.run_command("user", "update", "visitor", f"--end-date={end_time:%FT%TZ}")
        wait_for_close(connections)
    for command in (["view"], ["user", "renew"]):
        assert f"access ended at {end_time:%FT%TZ}" in run_as(cluster, user, *command).stderr
    assert list_users(cluster)["visitor"]["STATE"] == "ended"

    for end_date in ("2030-02-30", "tomorrow", ""):
        arguments = ("user", "update", "visitor", "--end-date", end_date)
        assert f'"{end_date}"' in cluster.run_command(*arguments, check=False).stderr
    cluster.run_command("user", "update", "visitor", "--end-date=never")
    assert run_as(cluster, user, "view").returncode == 0


def test_repeated_renewals_add_no_events(cluster):
    def count_events():
        arguments = ("get", "--prefix", "events/", "--keys-only", "--write-out=json")
        output = wait_until(lambda: run_etcdctl(cluster, "machine-00", *arguments).stdout)
        return json.loads(output)["count"]

    user = add_user(cluster, "repeater", "reader")
    former_count = count_events()
    for _ in range(5):
        assert run_as(cluster, user, "user", "renew").returncode == 0
    assert count_events() == former_count + 1


def test_failed_certificate_reload_is_logged(cluster):
    path = cluster.directory / "config/machine-04/server.crt"
    content = path.read_text()
    path.write_text(content[:200])
    try:
        assert call_servers(cluster, cluster.directory / "admin", "machine-04") == [0, 0]
    finally:
        path.write_text(content)
    metrics = fetch_metrics(cluster, "machine-04", "node-0")
    assert metrics["fidelis_certificate_reload_failures_total"] > 0
    wait_for_log_text(cluster, f"the previous one stays in use: cannot load {path.resolve()}")


@pytest.mark.parametrize(("machine", "restarts"), [("machine-03", False), ("machine-05", True)])
def test_expired_host_appears_in_the_status_and_the_metrics(cluster, machine, restarts):
    def get_machine_status():
        return next(entry for entry in cluster.get_status()["machines"] if entry["name"] == machine)

    if restarts:
        cluster.kill_machines([machine])
    expire_certificates(cluster, machine)
    try:
        cluster.start_cluster("--no-wait")
        wait_until(lambda: get_machine_status()["has_expired_certificate"])
        line = cluster.run_command("status").stdout.splitlines()[0]
        assert machine in line.partition("certificate expired:")[2]
        gauge = "fidelis_cluster_expired_certificates"
        wait_until(lambda: fetch_metrics(cluster, "machine-00", "coordinator").get(gauge))
    finally:
        renew_certificates(cluster, machine)
        cluster.start_cluster()


def test_revoked_etcd_key_cannot_write_and_a_lost_host_is_replaced(cluster):
    directory = cluster.directory / "config/machine-06"
    expected_records = cluster.view_records()

    def write_key():
        arguments = ("del", "absent")
        result = run_etcdctl(cluster, "machine-00", *arguments, credentials=directory / "etcd")
        return result.returncode == 0

    wait_until(write_key)
    revoke_serial_number(cluster, directory / "etcd.crt")
    wait_until(lambda: not write_key(), timeout=20)

    cluster.run_command("user", "revoke", "--machine=machine-06")
    wait_until(lambda: call_servers(cluster, directory / "server") == [None, None])
    assert cluster.view_records() == expected_records

    cluster.wipe_machines(["machine-06"])
    for path in directory.glob("*.key"):
        path.unlink()
    cluster.start_cluster()
    assert call_servers(cluster, directory / "server") == [0, 0]
    wait_until(write_key)


def test_cluster_up_waits_until_running_servers_accept_a_new_key(start_cluster):
    cluster = start_cluster(machine_count=10)
    for machine in cluster.get_machine_names()[-3:]:
        directory = cluster.directory / "config" / machine
        cluster.run_command("user", "revoke", f"--machine={machine}")
        wait_until(lambda path=directory / "server": call_servers(cluster, path) == [None, None])
        cluster.wipe_machines([machine])
        # The voters restart for a revocation. After that, `cluster up` has only the keys to await.
        cluster.start_cluster("--only=machine-00")
        for path in directory.glob("*.key"):
            path.unlink()
        cluster.start_cluster("--only=machine-00")
        assert call_servers(cluster, directory / "server") == [0, 0]


def test_cluster_up_waits_until_unselected_servers_accept_a_new_key(start_cluster):
    cluster = start_cluster(machine_count=11)
    voters = cluster.get_machine_names()[:7]
    for machine in cluster.get_machine_names()[7:10]:
        directory = cluster.directory / "config" / machine
        cluster.run_command("user", "revoke", f"--machine={machine}")
        cluster.wipe_machines([machine, "machine-10"])
        cluster.start_cluster("--only=machine-00")
        for path in directory.glob("*.key"):
            path.unlink()
        # A server that is started has the new keys at once, and is ready before the others reload.
        cluster.start_cluster("--only=machine-10")
        codes = [call_server(cluster, "node-0", directory / "server", voter) for voter in voters]
        assert codes == [0] * len(voters)


def test_cluster_up_accepts_a_replaced_host_while_the_voters_reload_their_keys(start_cluster):
    cluster = start_cluster(machine_count=10)
    voters = cluster.get_machine_names()[:7]
    for machine in cluster.get_machine_names()[7:] * 2:
        cluster.run_command("user", "revoke", f"--machine={machine}")
        cluster.wipe_machines([machine])
        cluster.start_cluster("--only=machine-00")
        for path in (cluster.directory / "config" / machine).glob("*.key"):
            path.unlink()
        # A server reloads its keys when it resumes, and each second from then on. So one voter
        # has the new keys 0.7 s before the others.
        cluster.signal_machines(voters, signal.SIGSTOP)
        time.sleep(1.05)
        cluster.signal_machines(voters[:1], signal.SIGCONT)
        time.sleep(0.7)
        cluster.signal_machines(voters[1:], signal.SIGCONT)
        cluster.start_cluster(f"--only={machine}", "--timeout=60")


def test_last_four_running_voters_restart_for_a_revocation(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.ingest_batch("first", COHORT.write_batch(tmp_path), wait=True)
    expected_records = cluster.view_records()
    machines = cluster.get_machine_names()
    cluster.kill_machines(machines[4:])
    former_ids = {machine: cluster.get_process_ids(machine, "etcd") for machine in machines[:4]}
    cluster.run_command("user", "revoke", "--machine", machines[6])
    for machine, process_ids in former_ids.items():
        assert cluster.get_process_ids(machine, "etcd") not in ([], process_ids)
    assert cluster.view_records() == expected_records


def test_cluster_renew_does_not_restore_a_revoked_key(cluster):
    config = add_user(cluster, "second-admin", "admin") / "client.toml"
    revoke_serial_number(cluster, cluster.directory / "admin.crt", "--config", config)
    cluster.run_command("cluster", "renew", cluster.directory)
    codes = call_servers(cluster, cluster.directory / "admin")

    (cluster.directory / "admin.key").unlink()
    cluster.start_cluster()
    assert codes == [PERMISSION_DENIED] * 2
    assert call_servers(cluster, cluster.directory / "admin") == [0, 0]


def test_name_of_a_setup_key_is_refused(cluster):
    """Regression test for S93. The name would otherwise revoke only the added user."""
    user_directory = add_user(cluster, "machine-01", "reader")
    for arguments in (["revoke"], ["update", "--end-date=2020-01-01"]):
        result = cluster.run_command("user", *arguments, "machine-01", check=False)
        assert result.returncode == 1 and "--serial-number" in result.stderr
    cluster.run_command("user", "update", "machine-01", "--end-date=never")
    assert run_as(cluster, user_directory, "samples").returncode == 0
    revoke_serial_number(cluster, user_directory / "user.crt")
    assert run_as(cluster, user_directory, "samples").returncode != 0
    assert (
        "--serial-number" in cluster.run_command("user", "revoke", "machine-02", check=False).stderr
    )
