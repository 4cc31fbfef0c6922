"""OPS15, P5: drained machines that the upgrade starts again outvote the current machine list.

12 of 19 hosts are drained and switched off, and the lists are rewritten as 727122b left them. 8 of
those hosts are still installed, and start as the changelog says. With --control they stay off.
With --later-hosts, 4 of the 7 remaining hosts joined after the drain, so the old list lacks them.
"""

import sys
import tomllib

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer
from test_dead_disks import encode_former_machine_list

from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 19)
    deployment.deploy_hosts(hosts, "--coordinators=7")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    for host in hosts[7:]:
        deployment.run_command("admin", "drain", host)
    deployment.stop_hosts(hosts[7:])
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts)
    former_hosts = hosts[:3] + hosts[7:] if "--later-hosts" in sys.argv else hosts
    for host in hosts:
        config = tomllib.loads((deployment.get_config_directory(host) / "node-0.toml").read_text())
        [path] = deployment.get_disk_directory(host).rglob("machines.record")
        listed_hosts = hosts[:7] if host in hosts[:7] else former_hosts
        path.write_bytes(encode_former_machine_list(config["cluster_id"], listed_hosts))
    deployment.start_hosts(reversed(hosts[: 7 if IS_CONTROL else 15]))
    for _ in range(2):
        result = deployment.run_command("view", "--threads=2", check=False)
        if result.returncode == 0:
            return False, "`view` succeeds after the upgrade"
    return True, f"`view` fails with every undrained host running: {get_last_line(result.stderr)}"


run_reproducer(check_promise)
