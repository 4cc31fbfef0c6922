"""SEC8: two kinds of invalid file end a running host's new connections.

docs/security.md: "While a file is invalid, the previous certificate stays in use". Its table of
renewed certificates includes the etcd members'.

Cases:
  etcd.crt  The file is truncated, and the etcd member fails every new handshake.
  ca.crt    The file holds a root that does not certify the host, and its servers refuse every user.
With --control, both files are rewritten with their own content.
"""

import time

from common import require_condition, run_reproducer, start_cluster

from harness import run_program
from harness.deployment import read_server_config
from harness.users import call_servers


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


def check_promise(directory, is_control):
    violations = []
    with start_cluster(directory / "cluster") as cluster:
        require_condition(probe_etcd(cluster, "machine-00") == 0, "etcd does not answer")
        certificate = cluster.directory / "config/machine-00/etcd.crt"
        certificate.write_text(certificate.read_text()[: None if is_control else 200])
        root = cluster.directory / "config/machine-01/ca.crt"
        root.write_text((root if is_control else root.with_name("etcd-ca.crt")).read_text())
        time.sleep(2)
        if exit_code := probe_etcd(cluster, "machine-00"):
            violations.append(f"case=etcd.crt: `etcdctl endpoint status` has {exit_code=}")
        if (codes := call_servers(cluster, cluster.directory / "admin", "machine-01")) != [0, 0]:
            violations.append(
                f"case=ca.crt: the node and the coordinator close the admin's connection: {codes=}"
            )
    return violations


run_reproducer(check_promise, "the previous files stay in use")
