"""P5, OPS5: scans succeed with 3 machines down, also after hosts were added and rebooted.

A user is added to a cluster of 7 hosts. It then grows to 14 by the documented steps, and its
original hosts reboot with `fidelis wait`, which moves their votes to standbys. A former voter does
not tell a client where the voters are, and `user renew` does not update client.toml. So the user's
scans fail although all or all but 3 of the coordinators in client.toml run.
With --control the user has the current `standby_coordinators` list.
"""

import re

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    original_hosts = deployment.make_host_names(2, 8)
    added_hosts = deployment.make_host_names(9, 16)
    host_count = len(original_hosts + added_hosts)
    deployment.deploy_hosts(original_hosts)
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    deployment.run_command(
        "user", "add", "ada", "--role=reader", f"--output-directory={directory / 'ada'}"
    )
    config_path = directory / "ada/client.toml"

    deployment.configure_hosts(original_hosts + added_hosts)
    deployment.install_files(original_hosts + added_hosts)
    deployment.start_hosts(added_hosts)
    deployment.wait_for_hosts(host_count)
    deployment.run_command("user", "renew", config_path=config_path)
    if IS_CONTROL:
        pattern = r"standby_coordinators = \[[^]]*\]"
        current_list = re.search(pattern, (deployment.site_directory / "client.toml").read_text())
        config_path.write_text(
            current_list[0] + "\n" + re.sub(pattern, "", config_path.read_text())
        )

    for index in range(0, 7, 3):
        hosts = original_hosts[index : index + 3]
        deployment.stop_hosts(hosts)
        deployment.run_command("wait", "--timeout=90")
        deployment.start_hosts(hosts)
        deployment.wait_for_hosts(host_count)
        deployment.run_command("wait", "--timeout=90")
        print(f"rebooted {hosts}: voters={sorted(deployment.get_status()['voter_machines'])}")

    voters = deployment.get_status()["voter_machines"]
    stopped_hosts = [host for host in original_hosts if host in voters][:3]
    deployment.stop_hosts(stopped_hosts)
    deployment.view_records()
    result = deployment.run_command("view", config_path=config_path, check=False)
    return result.returncode != 0, (
        f"with stopped_hosts={stopped_hosts} the administrator's view succeeds, and the user's "
        f"exits with {result.returncode} {get_last_line(result.stderr)}"
    )


run_reproducer(check_promise)
