"""The root key is replaced while the cluster runs and its users keep working."""

import shutil

from harness import Cluster, run_program, wait_until
from harness.certificates import sign_new_key
from harness.users import PERMISSION_DENIED, UNAVAILABLE, add_user, call_servers, list_users, run_as


def write_format_1_root(directory):
    """Such a root allows no intermediate, and its key was copied to each coordinator."""
    directory.mkdir(parents=True)
    run_program(
        *("openssl", "req", "-x509", "-config=/dev/null", "-noenc", "-subj=/CN=Fidelis CA 1"),
        *("-newkey=ec", "-pkeyopt=ec_paramgen_curve:P-256"),
        *("-keyout", directory / "ca.key", "-out", directory / "ca.crt"),
        "-addext=basicConstraints=critical,CA:TRUE,pathlen:0",
        "-addext=keyUsage=critical,keyCertSign,cRLSign",
        "-addext=subjectKeyIdentifier=hash",
    )


def assert_root_grants_nothing(cluster, root, tmp_path):
    admin = sign_new_key(tmp_path / "admin", "/OU=admin/CN=admin", root)
    # An error code shows that the handshake has accepted the signature.
    assert set(call_servers(cluster, admin)) <= {PERMISSION_DENIED, UNAVAILABLE}
    server = sign_new_key(tmp_path / "server", "/OU=server/CN=machine-01", root)
    assert call_servers(cluster, server) == [None, None]


def test_former_roots_admit_only_listed_keys_until_they_are_removed(tmp_path):
    directory = tmp_path / "cluster"
    write_format_1_root(directory / "ca/cluster")
    first_root = shutil.copytree(directory / "ca/cluster", tmp_path / "first") / "ca"
    shutil.copytree(directory / "ca/cluster", directory / "config/machine-00")
    with Cluster(directory) as cluster:
        assert_root_grants_nothing(cluster, first_root, tmp_path)
        assert not list(directory.glob("config/*/ca.key"))
        active, idle = add_user(cluster, "active", "reader"), add_user(cluster, "idle", "reader")
        shutil.copy(f"{first_root}.crt", active / "ca.crt")
        process_ids = cluster.get_process_ids("machine-00")

        second_root = shutil.copytree(directory / "ca/cluster", tmp_path / "second") / "ca"
        cluster.run_command("cluster", "rotate-root", directory)
        assert_root_grants_nothing(cluster, second_root, tmp_path)
        for user in (active, idle):
            assert run_as(cluster, user, "samples").returncode == 0
            assert call_servers(cluster, user / "user") == [0, 0]
        assert run_as(cluster, active, "user", "renew").returncode == 0
        roots = {name: columns["ROOT"] for name, columns in list_users(cluster).items()}
        assert roots == {"active": "current", "idle": "former"}

        cluster.run_command("cluster", "rotate-root", "--finish", directory)
        assert (active / "ca.crt").read_text() == (directory / "ca.crt").read_text()
        assert run_as(cluster, active, "samples").returncode == 0
        assert call_servers(cluster, active / "user") == [0, 0]
        assert call_servers(cluster, idle / "user") == [None, None]
        wait_until(lambda: cluster.get_status()["live_machine_count"] == 7)
        assert cluster.get_process_ids("machine-00") == process_ids
