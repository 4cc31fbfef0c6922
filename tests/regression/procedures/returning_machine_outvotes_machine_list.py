"""P5, AVL1: one returning machine with many disks outvotes the current machine list.

s012 has 12 disks, and is down while 4 other hosts are retired. It returns with the next restart of
the cluster. With --control it stays down.
"""

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 12)
    deployment.configure_hosts(hosts, "--coordinators=7")
    deployment.configure_hosts(hosts[11:], "--coordinators=7", disk_count=12)
    deployment.deploy_hosts(hosts, "--coordinators=7")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts[11:])
    for host in hosts[7:11]:
        deployment.run_command("admin", "drain", host)
        deployment.stop_hosts([host])
        deployment.run_command("user", "revoke", "--machine", host)
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts)
    deployment.start_hosts(([] if IS_CONTROL else hosts[11:]) + hosts[:7])
    for _ in range(2):
        result = deployment.run_command("view", "--threads=2", check=False)
        if result.returncode == 0:
            return False, "`view` succeeds after the restart"
    return True, f"`view` fails with every undrained host running: {get_last_line(result.stderr)}"


run_reproducer(check_promise)
