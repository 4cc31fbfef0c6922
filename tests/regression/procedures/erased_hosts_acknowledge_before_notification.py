"""P1: erased initial voters must not acknowledge a batch while 3 present voters are down.

The 7 initial voters are retired, and boot with a configuration that names no present voter. An
ingest that knows only them is already waiting. With --control no voter is down. With --unreachable
all 7 are, which exceeds the promised faults.
"""

import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    old_hosts, new_hosts = deployment.make_host_names(1, 7), deployment.make_host_names(8, 14)
    deployment.deploy_hosts(old_hosts)
    config_path = deployment.site_directory / "former_client.toml"
    shutil.copy(deployment.site_directory / "client.toml", config_path)
    deployment.configure_hosts(old_hosts + new_hosts)
    deployment.install_files(new_hosts)
    deployment.start_hosts(new_hosts)
    deployment.wait_for_hosts(len(old_hosts + new_hosts))
    for host in old_hosts:
        deployment.run_command("admin", "drain", host)
    deployment.stop_hosts(old_hosts)
    for host in old_hosts:
        shutil.rmtree(deployment.get_disk_directory(host))
        shutil.rmtree(directory / "state" / host)
    down_hosts = [] if IS_CONTROL else new_hosts[: 7 if "--unreachable" in sys.argv else 3]
    deployment.stop_hosts(down_hosts)
    arguments = ("ingest", "--batch=b", write_small_vcf(directory / "b.vcf", ["B"]))
    with ThreadPoolExecutor(1) as pool:
        ingest = pool.submit(
            deployment.run_command, *arguments, config_path=config_path, check=False
        )
        deployment.start_hosts(old_hosts)
    deployment.stop_hosts(old_hosts)
    deployment.start_hosts(down_hosts)
    samples = deployment.run_command("samples").stdout.split()
    result = ingest.result()
    return result.returncode == 0 and "B" not in samples, (
        f"{samples=} after exit_code={result.returncode}: {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
