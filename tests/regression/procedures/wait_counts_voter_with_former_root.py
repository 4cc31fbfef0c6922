"""OPS5, OPS10, DUR3: `wait` counts a voter that has missed a root rotation as healthy.

One voter of 10 hosts gets none of the rotation's files. A rolling reboot restarts it, and after
`wait` 3 others. With --control that voter is switched off instead, and a standby replaces it.
"""

import time

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 10)
    deployment.deploy_hosts(hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    if IS_CONTROL:
        deployment.stop_hosts(hosts[:1])
    for options in ([], ["--finish"]):
        deployment.run_command("cluster", "rotate-root", *options, deployment.site_directory)
        deployment.install_files(hosts[1:])
        time.sleep(5)
    if not IS_CONTROL:
        deployment.stop_hosts(hosts[:1])
        deployment.start_hosts(hosts[:1])
        time.sleep(10)
    deployment.run_command("wait", "--timeout=90")
    status = deployment.get_status()
    deployment.stop_hosts(hosts[1:4])
    result = deployment.run_command("view", "--threads=2", check=False)
    return result.returncode != 0, (
        f"after `wait` with healthy_voter_count={status['healthy_voter_count']} and 3 stopped "
        f"hosts, `view` has exit_code={result.returncode} {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
