"""SEC6, AVL2, OPS4: the files of a root rotation may be copied in any order, and ingests succeed
with 3 machines down, and whenever `check-stop` has allowed the stop.

3 of 10 hosts are rebooting, so they have not got their new files, when a user runs `user renew`.
They return, `wait` exits with 0, and `check-stop` allows another host. Without that one, the user's
ingest fails, because her `ca.crt` lacks the former root. --control renews after the 3 hosts have
returned.
"""

from racks_common import IS_CONTROL, run_reproducer


def check_promise(deployment):
    hosts = deployment.add_hosts({None: 10})
    deployment.deploy_new_hosts(hosts)
    config_path = deployment.directory / "ada" / "client.toml"
    deployment.run_command(
        "user", "add", "ada", "--role=ingester", "--output-directory", config_path.parent
    )
    deployment.ingest_batch(config_path=config_path)

    updated_hosts, rebooted_hosts = hosts[:7], hosts[7:]
    deployment.stop_hosts(rebooted_hosts)
    deployment.run_command("cluster", "rotate-root", deployment.site_directory)
    deployment.install_files(updated_hosts)
    if not IS_CONTROL:
        deployment.run_command("user", "renew", config_path=config_path)
    deployment.start_hosts(rebooted_hosts)
    deployment.wait_for_hosts(len(hosts))
    if IS_CONTROL:
        deployment.run_command("user", "renew", config_path=config_path)
    deployment.wait_until_settled()

    deployment.run_command("admin", "check-stop", hosts[0])
    deployment.stop_hosts(hosts[:1])
    result = deployment.ingest_batch(
        "--samples-per-tile=1", sample_count=8, config_path=config_path, check=False
    )
    root_count = (config_path.parent / "ca.crt").read_text().count("BEGIN")
    return result.returncode != 0, (
        "expected exit_code=0 of an ingest with 1 host stopped, actual "
        f"exit_code={result.returncode} "
        f"{root_count=} {result.stderr.splitlines()[-1][:200]}"
    )


run_reproducer(check_promise)
