"""SEC7, OPS10: a revoked voter with new keys must become a voter again at its former address.

etcd refuses that address from the revocation until the host returns. After `wait`, 3 other voters
stop, so that the quorum needs it. With --control nothing is revoked.
"""

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 7)
    deployment.deploy_hosts(hosts)
    deployment.stop_hosts(hosts[6:])
    if not IS_CONTROL:
        deployment.run_command("user", "revoke", "--machine", hosts[6])
        for path in (deployment.site_directory / "config" / hosts[6]).glob("*.key"):
            path.unlink()
    deployment.run_command("cluster", "renew", deployment.site_directory)
    deployment.install_files(hosts)
    deployment.start_hosts(hosts[6:])
    deployment.wait_for_hosts(len(hosts))
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts[:3])
    path = write_small_vcf(directory / "a.vcf", ["A"])
    result = deployment.run_command("ingest", "--batch=a", path, check=False)
    return result.returncode != 0, (
        f"an ingest has exit_code={result.returncode}: {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
