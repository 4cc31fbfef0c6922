"""DUR5, OPS11: after a gradual shutdown, a recovery does not wait for late machines.

The hosts without a coordinator stop 10 s before the voters. etcd is lost, and `recover-catalog`
runs while they boot 25 s after the voters. With --control all hosts stop together.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 20)
    deployment.deploy_hosts(hosts, "--coordinators=7")
    input_path = write_small_vcf(directory / "a.vcf", [f"S{index}" for index in range(60)])
    deployment.run_command("ingest", "--batch=a", "--part=1/1", "--samples-per-tile=2", input_path)
    deployment.run_command("wait", "--timeout=90")
    deployment.stop_hosts(hosts if IS_CONTROL else hosts[7:])
    time.sleep(10)
    deployment.stop_hosts(hosts)
    for path in directory.glob("state/*/etcd"):
        shutil.rmtree(path)
    deployment.start_hosts(hosts[:7])
    with ThreadPoolExecutor(1) as pool:
        recovery = pool.submit(deployment.run_command, "admin", "recover-catalog")
        time.sleep(25)
        deployment.start_hosts(hosts)
    print(recovery.result().stderr)
    deployment.wait_for_hosts(len(hosts))
    deployment.run_command("admin", "recover-catalog")
    result = deployment.run_command("ingest", "--batch=a", "--commit", check=False)
    return result.returncode != 0, (
        f"`--commit` with every host: exit_code={result.returncode} {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
