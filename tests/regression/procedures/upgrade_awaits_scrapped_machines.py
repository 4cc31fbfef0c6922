"""OPS15, P5: drained machines that the upgrade starts again outvote the current machine list.

Under the 727122b programs in $FIDELIS_RELEASE_BIN_DIRECTORY, 12 of 19 hosts are drained and
switched off. 8 are still installed, and start as the changelog says. With --control they stay off.
"""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness import get_program_path
from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 19)
    deployment.program_path = Path(os.environ["FIDELIS_RELEASE_BIN_DIRECTORY"]) / "fidelis"
    deployment.deploy_hosts(hosts, "--coordinators=7")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    for host in hosts[7:]:
        deployment.run_command("admin", "drain", host)
    deployment.stop_hosts(hosts[7:])
    # The leader's audit rewrites the machine list.
    time.sleep(10)
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts)
    deployment.program_path = get_program_path()
    deployment.start_hosts(reversed(hosts[: 7 if IS_CONTROL else 15]))
    for _ in range(2):
        result = deployment.run_command("view", "--threads=2", check=False)
        if result.returncode == 0:
            return False, "`view` succeeds after the upgrade"
    return True, f"`view` fails with every undrained host running: {get_last_line(result.stderr)}"


run_reproducer(check_promise)
