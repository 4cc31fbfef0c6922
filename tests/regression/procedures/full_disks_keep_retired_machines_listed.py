"""P5, OPS5: full disks keep an old machine list, so a restart waits for retired machines.

8 of 17 disks have less free space than `reserved_bytes`. 4 other hosts are retired, and the cluster
restarts with all of the remaining 13. With --control no disk is full.
"""

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 17)
    deployment.deploy_hosts(hosts, "--coordinators=7")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.run_command("wait", "--timeout=90")
    for host in hosts[:8]:
        config_path = deployment.get_config_directory(host) / "node-0.toml"
        if not IS_CONTROL:
            config_path.write_text(f"reserved_bytes = {1 << 50}\n{config_path.read_text()}")
        deployment.stop_hosts([host], "node")
        deployment.start_hosts([host])
        deployment.wait_for_hosts(len(hosts))
    for host in hosts[13:]:
        deployment.run_command("admin", "drain", host, timeout=90)
        deployment.stop_hosts([host])
        deployment.run_command("user", "revoke", "--machine", host)
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts)
    deployment.start_hosts(hosts[:13])
    for _ in range(2):
        result = deployment.run_command("view", "--threads=2", check=False)
        if result.returncode == 0:
            return False, "`view` succeeds after the restart"
    recovery = deployment.run_command("admin", "recover-catalog", "--timeout=5", check=False)
    print(f"recover-catalog: exit_code={recovery.returncode} {get_last_line(recovery.stderr)}")
    return True, f"`view` fails with every host running: {get_last_line(result.stderr)}"


run_reproducer(check_promise)
