"""P6: with 7 racks that each have an undrained machine and a coordinator, one rack may fail.

7 racks of 4, 2, 2, 2, 1, 1 and 1 hosts hold a `--position-fields GT` batch with stripes of 9. The
disks outside r1 are full, and one of those hosts reboots during a `wait`. The repair puts a fourth
primary into r1. The host returns with its intact chunks, which maintenance deletes as surplus. With
all hosts live and `wait` returned, the loss of r1 destroys cells. --control: no host reboots.
"""

from full_disks import fill_disks
from racks_common import IS_CONTROL, log_step, run_reproducer


def check_promise(deployment):
    hosts = deployment.add_hosts({"r1": 4, "r2": 2, "r3": 2, "r4": 2, "r5": 1, "r6": 1, "r7": 1})
    deployment.deploy_new_hosts(hosts, "--coordinators=7")
    deployment.ingest_batch("--position-fields", "GT", "--samples-per-tile", 1, sample_count=90)
    deployment.wait_until_settled()
    expected_records = deployment.view_records()
    fill_disks(deployment, hosts[4:])
    log_step(deployment.describe_status())
    if not IS_CONTROL:
        deployment.stop_hosts(["s010"])
        deployment.run_command("wait", "--timeout=10", check=False)
        deployment.start_hosts(["s010"])
        deployment.wait_for_hosts(len(hosts))
    result = deployment.run_command("wait", "--timeout=20", check=False)
    log_step(f"wait: exit_code={result.returncode} stderr={result.stderr[-300:]!r}")
    log_step(deployment.describe_status())
    deployment.destroy_hosts(deployment.list_rack_hosts("r1"))
    result = deployment.run_command("view", check=False)
    log_step(result.stderr[-300:])
    has_fault = result.returncode != 0 or deployment.view_records() != expected_records
    return has_fault, f"view without r1: expected exit_code=0 actual={result.returncode}"


run_reproducer(check_promise)
