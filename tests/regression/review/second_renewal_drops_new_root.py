"""SEC6, SEC8, SEC9: `rotate-root --finish` locks out only users who have not renewed.

While 3 of 7 hosts have their new files, a user renews through one of those, and again through
another host. All hosts then get their files. If `user list` shows the user under a former root, the
user renews once more. After --finish the user must have access. The control renews only once.
"""

import re
import shutil
import tomllib

from common import IS_CONTROL, get_last_line, run_check

from harness.users import add_user, list_users, run_as


def copy_credentials(setup_directory, cluster, machines):
    for machine in machines:
        target_directory = cluster.directory / "config" / machine
        for source in (setup_directory / "config" / machine).iterdir():
            if source.suffix != ".toml":
                shutil.copy(source, target_directory / "staged")
                (target_directory / "staged").replace(target_directory / source.name)


def renew_through(cluster, user_directory, coordinator_index):
    """A client otherwise chooses its coordinator at random."""
    text = (user_directory / "client.toml").read_text()
    address = tomllib.loads(text)["coordinators"][coordinator_index]
    path = user_directory / "single.toml"
    path.write_text(re.sub(r"(?m)^coordinators = \[[^]]*]", f'coordinators = ["{address}"]', text))
    cluster.run_command("user", "renew", "--config", path)


def check_access(cluster, directory):
    user_directory = add_user(cluster, "ada", "reader")
    setup_directory = shutil.copytree(
        cluster.directory, directory / "setup", ignore=shutil.ignore_patterns("machines", "logs")
    )
    machines = cluster.get_machine_names()
    cluster.run_command("cluster", "rotate-root", setup_directory)
    copy_credentials(setup_directory, cluster, machines[:3])
    renew_through(cluster, user_directory, 0)
    if not IS_CONTROL:
        renew_through(cluster, user_directory, 6)
    copy_credentials(setup_directory, cluster, machines)
    listed_root = list_users(cluster)["ada"]["ROOT"]
    if listed_root != "current":
        renew_through(cluster, user_directory, 0)
    cluster.run_command("cluster", "rotate-root", "--finish", setup_directory)
    copy_credentials(setup_directory, cluster, machines)
    results = [run_as(cluster, user_directory, *name.split()) for name in ("status", "user renew")]
    exit_codes = [result.returncode for result in results]
    if exit_codes == [0, 0]:
        return None
    return f"{listed_root=}; `status` and `user renew`: {exit_codes=} {get_last_line(results[1])}"


run_check(check_access)
