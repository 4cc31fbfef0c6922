"""SEC8, OPS13: a truncated issuer.crt takes effect at once, and no alert covers it.

docs/security.md: "While a file is invalid, the previous certificate stays in use, the reason is
logged, and an alert fires." With --control, server.crt is truncated instead.
"""

from common import IS_CONTROL, get_last_line, run_reproducer

from harness import Cluster
from harness.deployment import fetch_metrics
from harness.users import add_user, run_as

METRIC_NAME = "fidelis_certificate_reload_failures_total"


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "store"))
    user_directory = add_user(cluster, "ada", "reader")
    for path in cluster.directory.glob(f"config/*/{'server' if IS_CONTROL else 'issuer'}.crt"):
        path.write_bytes(path.read_bytes()[:100])
    result = run_as(cluster, user_directory, "user", "renew")
    failure_count = sum(
        fetch_metrics(cluster, machine, "coordinator")[METRIC_NAME]
        for machine in cluster.get_machine_names()
    )
    description = f"failure_count={failure_count}; `user renew`: {get_last_line(result.stderr)}"
    return result.returncode != 0 or failure_count == 0, description


run_reproducer(check_promise)
