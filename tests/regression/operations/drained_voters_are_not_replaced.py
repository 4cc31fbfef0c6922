"""OPS5, OPS10: scans continue while hosts are retired, and a drained voter is replaced.

A cluster of 11 hosts has `--coordinators 7`, which is also the state of a default cluster whose
standbys have all been retired. Four voters are retired one at a time, as documented: drain, switch
off, revoke. Each drain exits with 0 although its host is still a voter. After the fourth, no scan
starts and `admin recover-catalog` fails. With --control the cluster has 4 standbys.
"""

import subprocess

from common import IS_CONTROL, Deployment, get_last_line, run_reproducer

from harness.small_vcf import write_small_vcf


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = deployment.make_host_names(1, 11)
    deployment.deploy_hosts(hosts, f"--coordinators={11 if IS_CONTROL else 7}")
    deployment.run_command("ingest", "--batch=a", write_small_vcf(directory / "a.vcf", ["A", "B"]))
    expected_records = deployment.view_records()

    for host in hosts[:4]:
        try:
            result = deployment.run_command("admin", "drain", host, check=False, timeout=60)
        except subprocess.TimeoutExpired:
            return False, f"the drain of {host} waits for a standby"
        if result.returncode != 0:
            return False, f"the drain of {host} was refused: {get_last_line(result.stderr)}"
        status = deployment.get_status()
        print(
            f"drain {host}: exit_code=0 stderr={result.stderr!r} margin={status['margin']} "
            f"is_voter={host in status['voter_machines']}"
        )
        deployment.stop_hosts([host])
        result = deployment.run_command("view", check=False)
        if result.returncode != 0:
            recovery = deployment.run_command(
                "admin", "recover-catalog", "--timeout=20", check=False
            )
            return True, (
                f"after the drain of {host}, view failed ({get_last_line(result.stderr, 160)}) and "
                f"recover-catalog exited with {recovery.returncode} "
                f"({get_last_line(recovery.stderr, 200)})"
            )
        deployment.run_command("user", "revoke", "--machine", host)
        assert deployment.view_records() == expected_records
    return False, "scans succeed after 4 voters were retired"


run_reproducer(check_promise)
