"""Changes of access cover the standbys, and the hosts that are down."""

import contextlib

from harness import wait_until
from harness.host_deployment import Deployment
from harness.rpc import fetch_response, open_connection
from harness.users import add_user, call_server


def test_revocation_closes_the_connections_of_a_standby(start_cluster):
    """Regression test for S88. A standby's poll can hide the bug for only one of the users."""
    cluster = start_cluster(machine_count=8)
    voters = cluster.get_status()["voter_machines"]
    (standby,) = set(cluster.get_machine_names()) - set(voters)
    users = [add_user(cluster, f"user{index}", "reader") for index in range(2)]
    wait_until(lambda: call_server(cluster, "coordinator", users[-1] / "user", standby) == 0)
    for user in users:
        with open_connection(cluster, "coordinator", user / "user", standby) as connection:
            assert fetch_response(connection, "GetMembershipRequest")[0] == 0
            cluster.run_command("user", "revoke", user.name)
            with contextlib.suppress(OSError):
                assert fetch_response(connection, "GetMembershipRequest")[0] != 0


def test_user_keeps_the_root_of_an_absent_host(directory, exit_stack):
    """Regression test for H149. The host misses the files of a rotation."""
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 8)
    deployment.deploy_hosts(hosts)
    deployment.run_command("user", "add", "ada", "--role=reader", "--output-directory", directory)
    former_root = (directory / "ca.crt").read_text()
    deployment.stop_hosts(hosts[7:])
    deployment.run_command("cluster", "rotate-root", deployment.site_directory)
    deployment.install_files(hosts[:7])

    def renew_roots():
        deployment.run_command("user", "renew", config_path=directory / "client.toml")
        return (directory / "ca.crt").read_text()

    wait_until(lambda: renew_roots() != former_root)
    # Each renewal asks another coordinator, and all have loaded their files by the last one.
    for _ in range(10):
        assert former_root in renew_roots()
    user_directory = directory / "bo"
    deployment.run_command(
        "user", "add", "bo", "--role=reader", "--output-directory", user_directory
    )
    assert former_root in (user_directory / "ca.crt").read_text()

    deployment.run_command("user", "revoke", "--machine", hosts[7])
    wait_until(lambda: former_root not in renew_roots())
