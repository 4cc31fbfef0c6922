"""SEC6, SEC8, OPS15: hosts with the files of 0.1.0 refuse each certificate of a new issuer.

The cluster is upgraded from the 0.1.0 programs in $FIDELIS_RELEASE_BIN_DIRECTORY. The new files
have reached the 7 voters of 20 hosts when a user renews. With --control they have reached all.
"""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness import get_program_path
from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 20)
    deployment.program_path = Path(os.environ["FIDELIS_RELEASE_BIN_DIRECTORY"]) / "fidelis"
    deployment.deploy_hosts(hosts, "--coordinators=7")
    samples = [f"S{index}" for index in range(400)]
    input_path = write_small_vcf(directory / "a.vcf", samples, site_count=9000)
    deployment.run_command("ingest", "--batch=a", "--samples-per-tile=25", input_path)
    config_path = directory / "ada" / "client.toml"
    deployment.run_command(
        "user", "add", "ada", "--role=ingester", "--output-directory", config_path.parent
    )
    deployment.stop_hosts(hosts)
    deployment.program_path = get_program_path()
    deployment.start_hosts(hosts)
    deployment.run_command("wait", "--timeout=90")
    deployment.run_command("cluster", "renew", deployment.site_directory)
    deployment.install_files(hosts if IS_CONTROL else hosts[:7])
    time.sleep(2)
    deployment.view_records("--threads=2", config_path=config_path)
    deployment.run_command("user", "renew", config_path=config_path)
    input_path = write_small_vcf(directory / "b.vcf", [f"T{index}" for index in range(60)])
    arguments = ["ingest", "--batch=b", "--samples-per-tile=2", "--threads=2", input_path]
    result = deployment.run_command(*arguments, config_path=config_path, check=False)
    return result.returncode != 0, (
        f"`ingest` after the renewal: exit_code={result.returncode} {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
