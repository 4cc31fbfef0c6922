"""P1, VIS1, VIS4: retired initial voters with erased disks form a second, empty cluster.

The 7 initial voters are drained, switched off and revoked. Their data directories are erased, and
they boot once more with /etc/fidelis in place. With --control their directories are kept.
With --recover they are kept too, and the admin follows the advice of `recover-catalog`.
With --added-later their configuration predates the other hosts.
"""

import shutil
import sys
import time

from common import IS_CONTROL, Deployment, run_reproducer

from harness.small_vcf import write_small_vcf

RUNS_RECOVERY = "--recover" in sys.argv


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    old_hosts, new_hosts = deployment.make_host_names(1, 7), deployment.make_host_names(8, 14)
    if "--added-later" in sys.argv:
        deployment.deploy_hosts(old_hosts)
        deployment.configure_hosts(old_hosts + new_hosts)
        deployment.install_files(new_hosts)
        deployment.start_hosts(new_hosts)
        deployment.wait_for_hosts(len(old_hosts + new_hosts))
    else:
        deployment.deploy_hosts(old_hosts + new_hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A"]))
    for host in old_hosts:
        deployment.run_command("admin", "drain", host)
    deployment.stop_hosts(old_hosts)
    for host in old_hosts:
        deployment.run_command("user", "revoke", "--machine", host)
        if not IS_CONTROL and not RUNS_RECOVERY:
            shutil.rmtree(deployment.get_disk_directory(host))
            shutil.rmtree(directory / "state" / host)
    deployment.start_hosts(old_hosts)
    time.sleep(15)
    if RUNS_RECOVERY and not IS_CONTROL:
        time.sleep(25)
        recovery = deployment.run_command("admin", "recover-catalog", check=False)
        if "--allow-incomplete" in recovery.stderr:
            deployment.run_command("admin", "recover-catalog", "--allow-incomplete", "--timeout=60")
    samples_before = deployment.run_command("samples").stdout.split()
    deployment.run_command("ingest", "--batch=b", write_small_vcf(directory / "b.vcf", ["B"]))
    deployment.stop_hosts(old_hosts)
    samples_after = deployment.run_command("samples").stdout.split()
    return "A" not in samples_before or "B" not in samples_after, (
        f"after batch a: samples={samples_before}; after batch b: samples={samples_after}"
    )


run_reproducer(check_promise)
