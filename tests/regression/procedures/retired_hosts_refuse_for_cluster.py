"""OPS5, SEC8, P5: the TLS errors of 4 retired hosts end a request before it reaches a voter.

The 7 initial voters are drained, switched off and revoked. The root is rotated, and the retired
hosts boot again, as after a power cut. With --expired their certificates have expired instead.
With --control they stay off.
"""

import sys
import time

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness import Cluster
from harness.certificates import expire_certificates
from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    old_hosts, new_hosts = deployment.make_host_names(1, 7), deployment.make_host_names(8, 14)
    deployment.deploy_hosts(old_hosts + new_hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    for host in old_hosts:
        deployment.run_command("admin", "drain", host)
        deployment.stop_hosts([host])
        deployment.run_command("user", "revoke", "--machine", host)
    if "--expired" in sys.argv:
        for host in old_hosts:
            expire_certificates(Cluster(deployment.site_directory), host)
        deployment.install_files(old_hosts)
    else:
        for options in ([], ["--finish"]):
            deployment.run_command("cluster", "rotate-root", *options, deployment.site_directory)
            deployment.install_files(new_hosts)
            deployment.view_records("--threads=2")
    if not IS_CONTROL:
        deployment.start_hosts(old_hosts)
    time.sleep(5)
    result = deployment.run_command("view", "--threads=2", check=False)
    return result.returncode != 0, (
        f"`view` on 7 healthy hosts: exit_code={result.returncode} {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
