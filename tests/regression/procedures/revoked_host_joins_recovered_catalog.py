"""SEC4: coordinators that have lost a revocation make the revoked host a voter in a recovery.

Their data directories are restored from copies that precede the revocation, which every node keeps.
With --control the revoked host stays down.
"""

import shutil

from common import IS_CONTROL, Deployment, run_reproducer


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 8)
    revoked_host, *other_hosts = hosts
    deployment.deploy_hosts(hosts)
    deployment.stop_hosts(hosts, "coordinator")
    state_directory = directory / "state"
    backup_directory = shutil.copytree(state_directory, directory / "backup")
    deployment.start_hosts(hosts)
    deployment.wait_for_hosts(len(hosts))
    deployment.run_command("user", "revoke", "--machine", revoked_host)
    user_name = "added-after-the-revocation"
    deployment.run_command(
        "user", "add", user_name, "--role=reader", "--output-directory", directory
    )

    deployment.stop_hosts(hosts, "coordinator")
    shutil.rmtree(state_directory)
    backup_directory.rename(state_directory)
    deployment.start_hosts(other_hosts if IS_CONTROL else hosts)
    deployment.run_command("admin", "recover-catalog", "--timeout=300")

    def has_user_record(host):
        paths = (state_directory / host).rglob("*.wal")
        return any(user_name.encode() in path.read_bytes() for path in paths)

    deployment.stop_hosts(hosts, "coordinator")
    assert any(map(has_user_record, other_hosts))
    has_catalog = has_user_record(revoked_host)
    return has_catalog, f"the revoked host has received the recovered catalog: {has_catalog}"


run_reproducer(check_promise)
