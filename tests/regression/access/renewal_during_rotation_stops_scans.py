"""SEC6, SEC8: `user renew` or `user add` during a root rotation gives files that cannot scan.

docs/security.md: "Nothing restarts, and scans continue", while the hosts get their files "in any
order".

The root is rotated in a separate set-up directory, and 2 of 7 hosts have their new files. One user
runs a routine `user renew`, and another is added. Both commands succeed, and both users must be
able to scan. With --control, all hosts have their files first.
"""

import shutil

from common import require_condition, run_reproducer, start_cluster

from harness import Cohort
from harness.users import add_user, run_as


def check_promise(directory, is_control):
    violations = []
    with start_cluster(directory / "cluster") as cluster:
        path = Cohort(samples_per_batch=32, site_count=2000).write_batch(directory)
        cluster.ingest_batch("first", "--samples-per-tile=2", path, wait=True)
        users = {name: add_user(cluster, name, "reader") for name in ("idle", "renewed")}
        expected = cluster.run_command("view").stdout

        setup = directory / "setup"
        shutil.copytree(cluster.directory, setup, ignore=shutil.ignore_patterns("machines", "logs"))
        cluster.run_command("cluster", "rotate-root", setup)
        for machine in cluster.get_machine_names()[: 7 if is_control else 2]:
            for source in (setup / "config" / machine).iterdir():
                if source.suffix != ".toml":
                    shutil.copy(source, directory / "staged")
                    (directory / "staged").replace(
                        cluster.directory / "config" / machine / source.name
                    )

        # A client chooses its first coordinator at random, and 2 of 7 have the new root.
        former_root = (users["renewed"] / "ca.crt").read_text()
        for _ in range(30):
            renewal = run_as(cluster, users["renewed"], "user", "renew")
            if renewal.returncode != 0 or (users["renewed"] / "ca.crt").read_text() != former_root:
                break
        print(f"user renew: exit_code={renewal.returncode} {renewal.stderr.strip()}")
        arguments = ("added", "--role=reader", "--output-directory", directory / "added")
        if cluster.run_command("user", "add", *arguments, check=False).returncode == 0:
            users["added"] = directory / "added"
        for name, user_directory in users.items():
            result = run_as(cluster, user_directory, "view")
            is_correct = result.returncode == 0 and result.stdout == expected
            require_condition(
                is_correct or name != "idle", f"an idle user cannot scan: {result.stderr}"
            )
            if not is_correct:
                violations.append(
                    f"`view` of the {name} user has exit_code={result.returncode}: "
                    f"{result.stderr.strip()[-220:]!r}"
                )
    return violations


run_reproducer(check_promise, "all users scan during the rotation")
