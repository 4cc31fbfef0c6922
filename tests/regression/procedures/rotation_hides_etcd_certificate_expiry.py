"""OPS13, SEC8: after a root rotation, every etcd.crt expires without FidelisCertificateExpiring.

All host certificates have 10 days left. `cluster rotate-root` replaces each server.crt, the only
one that the alert covers, and no etcd.crt. With --control the root is not rotated.
"""

import time

from common import IS_CONTROL, run_reproducer

from harness import Cluster, run_program, wait_until
from harness.alerts import check_alerts
from harness.certificates import set_certificate_validity
from harness.deployment import fetch_metrics

MACHINE = "machine-00"
ALERT_THRESHOLD_SECONDS = 30 * 86400


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "store"))
    for machine in cluster.get_machine_names():
        set_certificate_validity(cluster, machine, 10)
    if not IS_CONTROL:
        cluster.run_command("cluster", "rotate-root", cluster.directory)

    path = cluster.directory / "config" / MACHINE / "etcd.crt"
    options = ["-checkend", ALERT_THRESHOLD_SECONDS, "-in", path]
    if run_program("openssl", "x509", *options, check=False).returncode == 0:
        return False, "the rotation has renewed etcd.crt"
    metrics = wait_until(lambda: fetch_metrics(cluster, MACHINE, "coordinator"))
    # The clock of promtool starts at 0.
    samples = {name: value - time.time() for name, value in metrics.items() if "expiry" in name}
    try:
        check_alerts(samples, {"FidelisCertificateExpiring": 0}, directory)
    except RuntimeError as error:
        if "got:" not in str(error):
            raise
        return False, "etcd.crt has 10 days left, and FidelisCertificateExpiring fires"
    return True, "etcd.crt has 10 days left, and FidelisCertificateExpiring does not fire"


run_reproducer(check_promise)
