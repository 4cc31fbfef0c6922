"""Metrics, alert rules and the status page."""

import re
import shutil
import urllib.error

import pytest

from harness import REPOSITORY_DIRECTORY, Cohort, run_program, wait_until
from harness.alerts import ALERT_RULES, check_alerts
from harness.deployment import fetch_metrics, fetch_page, read_server_config

COHORT = Cohort(samples_per_batch=50, site_count=500)


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    """Has one dead machine, and a batch without its second layout."""
    cluster = start_module_cluster()
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("first", COHORT.write_batch(tmp_path_factory.mktemp("input")))
    cluster.kill_machines(["machine-06"])
    wait_until(lambda: cluster.get_status()["live_machine_count"] == 6)
    return cluster


def get_http_address(cluster, server="coordinator"):
    return read_server_config(cluster, "machine-00", server)["metrics_address"]


def collect_samples(cluster):
    def fetch_current_metrics():
        metrics = fetch_metrics(cluster, "machine-00", "coordinator")
        return metrics.get("fidelis_cluster_status_available") == 1 and metrics

    return {**fetch_metrics(cluster, "machine-00", "node-0"), **wait_until(fetch_current_metrics)}


@pytest.mark.parametrize("server", ["node-0", "coordinator"])
def test_metrics_pass_promtool(cluster, server):
    text = fetch_page(get_http_address(cluster, server), "/metrics")
    assert "fidelis_certificate_expiry_timestamp_seconds" in text
    run_program("promtool", "check", "metrics", input=text)


def test_each_alert_uses_exported_metrics_and_is_documented(cluster):
    rules = ALERT_RULES.read_text()
    names = {sample.partition("{")[0] for sample in collect_samples(cluster)}
    assert set(re.findall(r"\bfidelis_\w+", rules)) <= names
    manual = (REPOSITORY_DIRECTORY / "docs/operations/monitoring.md").read_text()
    assert [name for name in re.findall(r"alert: (\w+)", rules) if name not in manual] == []


def test_lag_and_pause_fire_their_alerts_and_no_unrelated_one(cluster, tmp_path):
    samples = collect_samples(cluster)
    expected_counts = {
        "FidelisLayoutLag": 1,
        "FidelisMaintenancePaused": 1,
        "FidelisDataUnreadable": 0,
        "FidelisCatalogUnavailable": 0,
        "FidelisCertificateExpiring": 0,
        "FidelisCorruptionFound": 0,
    }
    check_alerts(samples, expected_counts, tmp_path)


@pytest.mark.parametrize(
    ("alert", "counter"),
    [
        ("FidelisCorruptionFound", "fidelis_node_corrupt_chunks_total"),
        ("FidelisNodeReadOnly", "fidelis_disk_write_errors_total"),
        ("FidelisAuditFailing", "fidelis_audit_failures_total"),
    ],
)
def test_alert_fires_for_an_event_before_the_first_scrape(alert, counter, tmp_path):
    """Regression test for D89. The process starts 7 minutes before the rules are evaluated."""
    for values, cpu_seconds, expected_count in (
        ("0+0x600 _x172 1+0x30", "0+1x600 _x172 0+1x30", 1),
        ("1+0x800", "0+1x772 0+1x30", 1),
        ("1+0x800", "0+1x800", 0),
        ("0+0x600 _x172 0+0x30", "0+1x600 _x172 0+1x30", 0),
    ):
        samples = {counter: values, "process_cpu_seconds_total": cpu_seconds}
        check_alerts(samples, {alert: expected_count}, tmp_path)


def test_disk_capacity_includes_other_files(cluster):
    """Regression test for D89."""
    metrics = fetch_metrics(cluster, "machine-00", "node-0")
    assert metrics["fidelis_node_disk_capacity_bytes"] == shutil.disk_usage(cluster.directory).total


def test_status_page_in_a_browser(cluster, tmp_path):
    def render_page():
        document = run_program(
            "chromium",
            "--headless",
            "--no-sandbox",
            "--disable-gpu",
            "--no-proxy-server",
            "--disable-background-networking",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            f"--user-data-dir={tmp_path}",
            "--dump-dom",
            f"http://{get_http_address(cluster)}/",
        ).stdout
        return "Live machines" in document and document

    document = wait_until(render_page)
    cards = dict(re.findall(r"<h3>([^<]+)</h3><(?:strong|p)>([^<]+)<", document))
    assert cards["Live machines"] == "6 of 7" and cards["Repair"] == "paused"
    assert cards["Redundancy margin"] == str(cluster.get_status()["margin"])
    assert cards["machine-00"].startswith("live") and cards["machine-06"].startswith("down")
    assert {"Scan rate", "Scan latency", "Layout lag", "Storage cost"} <= cards.keys()
    assert not any(name in document for name in COHORT.get_sample_names())


def test_status_page_is_local(cluster):
    address = get_http_address(cluster)
    assert address.startswith("127.0.0.1:")
    with pytest.raises(urllib.error.HTTPError, match="403"):
        fetch_page(address, "/", {"Host": "other.invalid"})
