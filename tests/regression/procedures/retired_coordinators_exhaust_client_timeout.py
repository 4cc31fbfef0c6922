"""OPS5, P5: after a hardware refresh, clients spend their whole timeout on the retired hosts.

36 hosts are replaced by 7, as docs/operations.md describes. A host that is switched off answers no
SYN, which a listener with a full backlog emulates. With --control the retired ports send resets.
"""

import socket
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf

COORDINATOR_PORT = 7400


def drop_connection_requests(exit_stack, address):
    exit_stack.enter_context(socket.create_server((address, COORDINATOR_PORT), backlog=0))
    connection = exit_stack.enter_context(socket.socket())
    connection.setblocking(False)
    connection.connect_ex((address, COORDINATOR_PORT))


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    old_hosts, new_hosts = deployment.make_host_names(1, 36), deployment.make_host_names(37, 43)
    deployment.deploy_hosts(old_hosts, "--coordinators=7")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    # Only the first N hosts of the deployment can have a coordinator.
    deployment.configure_hosts(new_hosts, f"--coordinators={len(old_hosts + new_hosts)}")
    deployment.install_files(new_hosts)
    deployment.start_hosts(new_hosts)
    deployment.wait_for_hosts(len(old_hosts + new_hosts))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda host: deployment.run_command("admin", "drain", host), old_hosts))
    deployment.stop_hosts(old_hosts)
    for host in old_hosts:
        deployment.run_command("user", "revoke", "--machine", host)
    deployment.configure_hosts(new_hosts, "--coordinators=7")
    if not IS_CONTROL:
        for host in old_hosts:
            drop_connection_requests(exit_stack, deployment.get_address(host))
    result = deployment.run_command("view", "--threads=2", check=False)
    return result.returncode != 0, (
        f"`view` on 7 healthy hosts: exit_code={result.returncode} {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
