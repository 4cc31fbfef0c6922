"""SEC4, SEC7: a machine that was down during a revocation accepts the revoked keys when it returns.

docs/security.md: "A revoked key is refused for good", and after `user revoke --machine`, "Servers
and clients then refuse its keys".

One machine is down while a host and an admin are revoked. It returns after the catalog has been
lost. Cases: host Its node gives the revoked host the server role for as long as there is no
catalog. admin Its coordinator runs `admin recover-catalog --allow-incomplete` for the revoked
admin. With --control, the machine is running during the revocations.
"""

import re
import shutil
import time

from common import require_condition, run_reproducer, start_cluster

from harness import wait_until
from harness.deployment import read_server_config
from harness.rpc import call_method, open_connection
from harness.users import add_user, run_as

MACHINE, LOST_MACHINE = "machine-00", "machine-06"


def call_as_host(cluster, host):
    """Returns the result of a request that needs the server role, or None without an answer."""
    try:
        with open_connection(
            cluster, "node-0", cluster.directory / "config" / host / "server"
        ) as connection:
            return call_method(connection, "DeleteChunksRequest")
    except OSError:
        return None


def check_promise(directory, is_control):
    violations = []
    with start_cluster(directory / "cluster") as cluster:
        admin_directory = add_user(cluster, "former-admin", "admin")
        cluster.kill_machines([LOST_MACHINE] if is_control else [LOST_MACHINE, MACHINE])
        cluster.run_command("user", "revoke", "--machine", LOST_MACHINE)
        cluster.run_command("user", "revoke", "former-admin")

        machines = [name for name in cluster.get_machine_names() if name != LOST_MACHINE]
        cluster.kill_machines(machines)
        for etcd_directory in cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(etcd_directory)
        cluster.start_cluster("--no-wait", "--only", ",".join(machines))
        wait_until(lambda: call_as_host(cluster, "machine-01") == 0)
        time.sleep(15)
        if call_as_host(cluster, LOST_MACHINE) == 0:
            violations.append(
                "case=host: 15 s after its start, the node accepts an empty "
                "DeleteChunksRequest of the revoked host"
            )

        config_path = admin_directory / "client.toml"
        address = read_server_config(cluster, MACHINE, "coordinator")["listen_address"]
        text, count = re.subn(r"= \[[^]]*\]", f'= ["{address}"]', config_path.read_text())
        require_condition(count > 0, "client.toml has no address list")
        config_path.write_text(text)
        result = run_as(
            cluster,
            admin_directory,
            "admin",
            "recover-catalog",
            "--allow-incomplete",
            "--timeout=60",
        )
        print(f"recover-catalog: exit_code={result.returncode} {result.stderr.strip()}")
        if result.returncode == 0:
            violations.append(
                "case=admin: a revoked admin ran recover-catalog --allow-incomplete: "
                f"{result.stderr.strip()!r}"
            )
    return violations


run_reproducer(check_promise, "the returning machine refuses both revoked keys")
