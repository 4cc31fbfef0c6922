"""SEC7: etcd accepts unlisted certificates of revoked hosts with a DNS name or an IPv6 address.

Those 2 hosts never run. With --control they keep their listed certificates.
"""

from common import IS_CONTROL, Deployment, run_reproducer
from network import enter_private_network

from harness import Cluster, wait_until
from harness.deployment import run_etcdctl
from harness.stored_deployment import reissue_certificate

REVOKED_ADDRESSES = {"s008": "LocalHost", "s009": "0:0::1"}


def check_promise(directory, exit_stack):
    assert exit_stack.enter_context(enter_private_network()), "cannot create a network namespace"
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 9)
    deployment.configure_hosts(hosts, addresses=REVOKED_ADDRESSES)
    deployment.install_files(hosts)
    deployment.start_hosts(hosts[:7])
    deployment.wait_for_hosts(7)
    site = Cluster(deployment.site_directory)
    root_path = deployment.site_directory / "ca/etcd/ca.crt"
    options = ["-CA", root_path, "-CAkey", root_path.with_suffix(".key")]

    def is_accepted(host):
        credentials = deployment.get_config_directory(host) / "etcd"
        return run_etcdctl(site, hosts[0], "get", "head", credentials=credentials).returncode == 0

    for host in REVOKED_ADDRESSES:
        path = deployment.get_config_directory(host) / "etcd.crt"
        if not IS_CONTROL:
            path.write_text(reissue_certificate(path, *options, serial_number="12345"))
        wait_until(lambda host=host: is_accepted(host))
        deployment.run_command("user", "revoke", "--machine", host)
    wait_until(lambda: is_accepted(hosts[1]))
    accepted_hosts = list(filter(is_accepted, REVOKED_ADDRESSES))
    return bool(accepted_hosts), f"after their revocation, etcd has {accepted_hosts=}"


run_reproducer(check_promise)
