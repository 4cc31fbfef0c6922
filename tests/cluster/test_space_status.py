"""Full disks, etcd's quota and its alarms appear in `status` and fire alerts."""

import base64
import re
import signal

from harness import wait_until
from harness.alerts import check_alerts
from harness.deployment import end_servers, fetch_metrics, fetch_page, read_server_config
from harness.etcd_gateway import call_etcd

QUOTA_BYTES = 4_000_000


def wait_for_status(cluster, pattern):
    def has_match():
        result = cluster.run_command("status", check=False)
        return re.search(pattern, result.stdout + result.stderr)

    wait_until(has_match, timeout=120, description=f"pattern={pattern} in the status")


def wait_for_metrics(cluster, machine, name, value):
    def fetch_matching_metrics():
        metrics = fetch_metrics(cluster, machine, "coordinator")
        return metrics.get(name) == value and metrics

    return wait_until(fetch_matching_metrics, description=f"{name}={value}")


def test_full_node_disk_and_etcd_quota_are_reported(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_options={"etcd.quota_bytes": QUOTA_BYTES})
    wait_for_status(cluster, r"etcd size .*, \d% of the quota of 4 MB\n")
    alerts = ["FidelisDiskFull", "FidelisCatalogQuotaLow", "FidelisCatalogAlarm"]
    metrics = wait_for_metrics(cluster, "machine-00", "fidelis_cluster_full_disks", 0)
    check_alerts(metrics, dict.fromkeys(alerts, 0), tmp_path)

    config_path = cluster.directory / "config" / "machine-03" / "node-0.toml"
    config_path.write_text(f"reserved_bytes = {1 << 60}\n{config_path.read_text()}")
    end_servers(cluster, ["machine-03"], "node-0", signal.SIGTERM)
    cluster.start_cluster()
    wait_for_status(cluster, r"node disks .*; FULL: machine-03\n")

    # A key outside the catalog's prefix.
    put = {"key": "ZmlsbGVy", "value": base64.b64encode(bytes(QUOTA_BYTES // 16)).decode()}

    def raise_alarm():
        call_etcd(cluster, "machine-00", "kv/put", put)
        return "NOSPACE" in str(call_etcd(cluster, "machine-00", "maintenance/status"))

    wait_until(raise_alarm)
    wait_for_status(cluster, "WRITES ARE REFUSED under alarm: NOSPACE")
    # The members' databases differ in size, and any of them can raise the alarm.
    metrics = {}
    for machine in cluster.get_machine_names():
        samples = wait_for_metrics(cluster, machine, 'fidelis_etcd_alarm{alarm="NOSPACE"}', 1)
        for series, value in samples.items():
            name, _, labels = series.removesuffix("}").partition("{")
            metrics[f'{name}{{instance="{machine}",{labels}}}'] = value
    check_alerts(metrics, dict.fromkeys(alerts, 1), tmp_path)

    # No successor can be elected without a write.
    leader_address = cluster.get_status()["leader_address"]
    is_leader = {
        machine: read_server_config(cluster, machine, "coordinator")["listen_address"]
        == leader_address
        for machine in cluster.get_machine_names()
    }
    cluster.kill_machines([max(is_leader, key=is_leader.get)])
    follower = min(is_leader, key=is_leader.get)
    metrics = wait_for_metrics(cluster, follower, "fidelis_cluster_status_available", 0)
    check_alerts(metrics, {"FidelisCatalogAlarm": 1}, tmp_path)
    address = read_server_config(cluster, follower, "coordinator")["metrics_address"]
    wait_until(lambda: "alarm NOSPACE" in fetch_page(address, "/"))
