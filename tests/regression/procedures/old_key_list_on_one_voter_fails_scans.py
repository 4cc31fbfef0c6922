"""AVL1, P5: one voter with an old `listed_keys` makes clients refuse the healthy hosts.

The keys of s002 to s007 are replaced one host at a time, as docs/security.md describes, while s001
is down and gets no files. s001 then returns. With --control it gets its files first.
"""

import time

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 7)
    deployment.deploy_hosts(hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.stop_hosts(hosts[:1])
    for host in hosts[1:]:
        deployment.run_command("user", "revoke", "--machine", host)
        for path in (deployment.site_directory / "config" / host).glob("*.key"):
            path.unlink()
        deployment.run_command("cluster", "renew", deployment.site_directory)
        deployment.install_files(hosts[1:])
        time.sleep(3)
        deployment.wait_for_hosts(6, 6)
    if IS_CONTROL:
        deployment.install_files(hosts[:1])
    deployment.start_hosts(hosts[:1])
    time.sleep(12)
    # A client polls a random coordinator for the revoked servers.
    for scan_index in range(60):
        result = deployment.run_command("view", "--threads=2", check=False)
        if result.returncode != 0:
            return True, f"scan_index={scan_index} fails: {get_last_line(result.stderr)}"
    return False, "60 scans succeed"


run_reproducer(check_promise)
