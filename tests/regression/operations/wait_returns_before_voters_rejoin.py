"""OPS5, P5: scans continue while hosts are rebooted 3 at a time, with `fidelis wait` in between.

On 7 hosts, 3 reboot and their coordinators fail to start, or start later than their nodes. `wait`
exits with 0 although only 4 of 7 voters run, so the reboot of the next 3 hosts stops every scan.
With --control the coordinators have rejoined before `wait`.
"""

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 7)
    deployment.deploy_hosts(hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.run_command("wait", "--timeout=60")

    deployment.stop_hosts(hosts[:3])
    deployment.start_hosts(hosts[:3], "node-*")
    if IS_CONTROL:
        deployment.start_hosts(hosts[:3])
        deployment.wait_for_hosts(7)
    result = deployment.run_command("wait", "--timeout=30", check=False)
    if result.returncode != 0:
        return False, f"wait refused to continue: {get_last_line(result.stderr)}"
    healthy_voter_count = deployment.get_status()["healthy_voter_count"]

    deployment.stop_hosts(hosts[3:6])
    result = deployment.run_command("view", check=False)
    return result.returncode != 0, (
        f"wait exited with 0 at healthy_voter_count={healthy_voter_count}; during the next 3 "
        f"reboots view exited with {result.returncode} {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
