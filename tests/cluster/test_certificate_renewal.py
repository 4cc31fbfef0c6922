"""Certificates and key lists that change while the cluster runs."""

import os
import re
import shutil
import signal
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, Cohort, run_program
from harness.command_results import get_error
from harness.deployment import read_server_config
from harness.errors import require_condition
from harness.modes import IS_CONTROL
from harness.servers import start_fast_erasure_cluster
from harness.users import add_user, call_servers, list_users, run_as

pytestmark = pytest.mark.timeout(900)


def probe_etcd(cluster, machine):
    address = read_server_config(cluster, machine, "coordinator")["etcd"]["client_address"]
    options = (
        "--cacert=etcd-ca.crt",
        "--cert=etcd.crt",
        "--key=etcd.key",
        f"--endpoints=https://{address}",
    )
    directory = cluster.directory / "config" / "machine-06"
    return run_program(
        "etcdctl", *options, "endpoint", "status", cwd=directory, check=False
    ).returncode


def test_invalid_certificate_file_is_ignored(directory):
    """Regression test for H38. Two kinds of invalid file end a running host's new connections.

    docs/reference/security.md: "While a file is invalid, the previous certificate stays in use".
    Its table of renewed certificates includes the etcd members'.

    Cases:
    - etcd.crt: The file is truncated, and the etcd member fails every new handshake.
    - ca.crt: The file holds a root that does not certify the host, and its servers refuse every
      user.

    In the control, both files are rewritten with their own content.
    """
    violations = []
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        require_condition(probe_etcd(cluster, "machine-00") == 0, "etcd does not answer")
        certificate = cluster.directory / "config/machine-00/etcd.crt"
        certificate.write_text(certificate.read_text()[: None if IS_CONTROL else 200])
        root = cluster.directory / "config/machine-01/ca.crt"
        root.write_text((root if IS_CONTROL else root.with_name("etcd-ca.crt")).read_text())
        time.sleep(2)
        if exit_code := probe_etcd(cluster, "machine-00"):
            violations.append(f"case=etcd.crt: `etcdctl endpoint status` has {exit_code=}")
        if (codes := call_servers(cluster, cluster.directory / "admin", "machine-01")) != [0, 0]:
            violations.append(
                f"case=ca.crt: the node and the coordinator close the admin's connection: {codes=}"
            )
    assert not violations


def test_renewal_during_rotation_can_scan(directory):
    """Regression test for H37. `user renew` or `user add` during a root rotation gives files that
    cannot scan.

    docs/reference/security.md: "Nothing restarts, and scans continue", while the hosts get their
    files "in any order".

    The root is rotated in a separate set-up directory, and 2 of 7 hosts have their new files. One
    user runs a routine `user renew`, and another is added. Both commands succeed, and both users
    must be able to scan. In the control, all hosts have their files first.
    """
    violations = []
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        path = Cohort(samples_per_batch=32, site_count=2000).write_batch(directory)
        cluster.ingest_batch("first", "--samples-per-tile=2", path, wait=True)
        users = {name: add_user(cluster, name, "reader") for name in ("idle", "renewed")}
        expected = cluster.run_command("view").stdout

        setup = directory / "setup"
        shutil.copytree(cluster.directory, setup, ignore=shutil.ignore_patterns("machines", "logs"))
        cluster.run_command("cluster", "rotate-root", setup)
        for machine in cluster.get_machine_names()[: 7 if IS_CONTROL else 2]:
            for source in (setup / "config" / machine).iterdir():
                if source.suffix != ".toml":
                    shutil.copy(source, directory / "staged")
                    (directory / "staged").replace(
                        cluster.directory / "config" / machine / source.name
                    )

        # A client chooses its first coordinator at random, and 2 of 7 have the new root.
        former_root = (users["renewed"] / "ca.crt").read_text()
        for _ in range(30):
            renewal = run_as(cluster, users["renewed"], "user", "renew")
            if renewal.returncode != 0 or (users["renewed"] / "ca.crt").read_text() != former_root:
                break
        print(f"user renew: exit_code={renewal.returncode} {renewal.stderr.strip()}")
        arguments = ("added", "--role=reader", "--output-directory", directory / "added")
        if cluster.run_command("user", "add", *arguments, check=False).returncode == 0:
            users["added"] = directory / "added"
        for name, user_directory in users.items():
            result = run_as(cluster, user_directory, "view")
            is_correct = result.returncode == 0 and result.stdout == expected
            require_condition(
                is_correct or name != "idle", f"an idle user cannot scan: {result.stderr}"
            )
            if not is_correct:
                violations.append(
                    f"`view` of the {name} user has exit_code={result.returncode}: "
                    f"{result.stderr.strip()[-220:]!r}"
                )
    assert not violations


def test_added_user_gets_new_key(directory):
    """Regression test for S40. A user can scan until it is revoked, and no other user receives its
    private key.

    `user add` refuses an --output-directory that has a client.toml. Once that file is deleted, it
    adopts the former user's key. Both users then have one key, and revoking either revokes the
    other. In the control the second user has another directory.
    """
    with Cluster(directory / "cluster") as cluster:
        output_directory = directory / "output"
        cluster.run_command(
            "user", "add", "alice", "--role=admin", "--output-directory", output_directory
        )
        shutil.copytree(output_directory, directory / "alice")
        (output_directory / "client.toml").unlink()
        if IS_CONTROL:
            output_directory = directory / "bob"
        arguments = ("user", "add", "bob", "--role=reader", "--output-directory", output_directory)
        if cluster.run_command(*arguments, check=False).returncode != 0:
            return
        keys = {
            (path / "user.key").read_bytes() for path in (directory / "alice", output_directory)
        }

        def can_list_batches():
            config_option = f"--config={directory / 'alice/client.toml'}"
            return cluster.run_command("batches", config_option, check=False).returncode == 0

        had_access = can_list_batches()
        cluster.run_command("user", "revoke", "bob")
        has_access = can_list_batches()
        print(cluster.run_command("user", "list").stdout)
    assert len(keys) != 1 and has_access, (
        f"key_count={len(keys)}; around the revocation of bob, alice {had_access=} {has_access=}"
    )


def copy_credentials(setup_directory, cluster, machines):
    for machine in machines:
        target_directory = cluster.directory / "config" / machine
        for source in (setup_directory / "config" / machine).iterdir():
            if source.suffix != ".toml":
                shutil.copy(source, target_directory / "staged")
                (target_directory / "staged").replace(target_directory / source.name)


def renew_through(cluster, user_directory, coordinator_index):
    """A client otherwise chooses its coordinator at random."""
    text = (user_directory / "client.toml").read_text()
    address = tomllib.loads(text)["coordinators"][coordinator_index]
    path = user_directory / "single.toml"
    path.write_text(re.sub(r"(?m)^coordinators = \[[^]]*]", f'coordinators = ["{address}"]', text))
    cluster.run_command("user", "renew", "--config", path)


def test_second_renewal_keeps_new_root(directory, cluster):
    """Regression test for H37. `rotate-root --finish` locks out only users who have not renewed.

    While 3 of 7 hosts have their new files, a user renews through one of those, and again through
    another host. All hosts then get their files. If `user list` shows the user under a former root,
    the user renews once more. After --finish the user must have access. The control renews only
    once.
    """
    user_directory = add_user(cluster, "ada", "reader")
    setup_directory = shutil.copytree(
        cluster.directory, directory / "setup", ignore=shutil.ignore_patterns("machines", "logs")
    )
    machines = cluster.get_machine_names()
    cluster.run_command("cluster", "rotate-root", setup_directory)
    copy_credentials(setup_directory, cluster, machines[:3])
    renew_through(cluster, user_directory, 0)
    if not IS_CONTROL:
        renew_through(cluster, user_directory, 6)
    copy_credentials(setup_directory, cluster, machines)
    listed_root = list_users(cluster)["ada"]["ROOT"]
    if listed_root != "current":
        renew_through(cluster, user_directory, 0)
    cluster.run_command("cluster", "rotate-root", "--finish", setup_directory)
    copy_credentials(setup_directory, cluster, machines)
    results = [run_as(cluster, user_directory, *name.split()) for name in ("status", "user renew")]
    exit_codes = [result.returncode for result in results]
    if exit_codes == [0, 0]:
        return
    pytest.fail(f"{listed_root=}; `status` and `user renew`: {exit_codes=} {get_error(results[1])}")


USER_NAMES = [f"user{number}" for number in range(60)]


def test_renewal_succeeds_beside_silent_node(cluster):
    """Regression test for H37. `user renew` succeeds during a root rotation while one node is
    silent.

    All hosts have the files of `rotate-root`, one node is paused, and 60 users renew at once, which
    is step 2 of the rotation. The control does not rotate the root.
    """
    with ThreadPoolExecutor(8) as pool:
        users = list(pool.map(lambda name: add_user(cluster, name, "reader"), USER_NAMES))
    if not IS_CONTROL:
        cluster.run_command("cluster", "rotate-root", cluster.directory)
    (process_id,) = cluster.get_process_ids("machine-06", "node-0")
    os.kill(process_id, signal.SIGSTOP)
    start_time = time.monotonic()
    try:
        with ThreadPoolExecutor(len(users)) as pool:
            results = list(pool.map(lambda user: run_as(cluster, user, "user", "renew"), users))
    finally:
        os.kill(process_id, signal.SIGCONT)
    print(f"elapsed_seconds={time.monotonic() - start_time:.1f}")
    errors = [get_error(result) for result in results if result.returncode != 0]
    assert not errors, f"{len(errors)} of {len(users)} renewals failed: {errors[0]}"
