"""OPS15: `--version` names 0.1.0, which is the earlier release with another wire version."""

from common import run_reproducer


def check_promise(cluster, _):
    version = cluster.run_command("--version").stdout.split()[1]
    return version == "0.1.0", f"{version=}"


run_reproducer(check_promise)
