"""An invalid certificate file leaves the previous one in use, and a valid one then replaces it."""

import socket
import ssl

from harness import wait_until
from harness.deployment import fetch_metrics, read_server_config
from harness.users import call_servers

MACHINE = "machine-00"


def count_reload_failures(cluster, server):
    return fetch_metrics(cluster, MACHINE, server)["fidelis_certificate_reload_failures_total"]


def fetch_etcd_serial_number(cluster):
    directory = cluster.directory / "config" / "machine-01"
    context = ssl.create_default_context(cafile=directory / "etcd-ca.crt")
    context.load_cert_chain(directory / "etcd.crt", directory / "etcd.key")
    address = read_server_config(cluster, MACHINE, "coordinator")["etcd"]["client_address"]
    host, port = address.split(":")
    with (
        socket.create_connection((host, int(port)), timeout=60) as connection,
        context.wrap_socket(connection, server_hostname=host) as secure_connection,
    ):
        return secure_connection.getpeercert()["serialNumber"]


def test_etcd_keeps_its_credentials_until_both_files_are_valid(shared_cluster):
    cluster = shared_cluster
    serial_number = fetch_etcd_serial_number(cluster)
    directory = cluster.directory / "config" / MACHINE
    for name, invalid_content in (
        ("etcd.crt", (directory / "etcd.crt").read_text()[:200]),
        ("etcd.key", ""),
        ("etcd.key", (directory / "server.key").read_text()),
    ):
        content = (directory / name).read_text()
        threshold = count_reload_failures(cluster, "coordinator") + 2
        (directory / name).write_text(invalid_content)
        wait_until(lambda count=threshold: count_reload_failures(cluster, "coordinator") >= count)
        assert fetch_etcd_serial_number(cluster) == serial_number
        (directory / name).write_text(content)
    cluster.run_command("cluster", "renew", cluster.directory)
    wait_until(lambda: fetch_etcd_serial_number(cluster) != serial_number)
    cluster.wait_for_chunks()


def test_root_file_that_ends_within_a_begin_line_is_invalid(shared_cluster):
    path = shared_cluster.directory / "config" / MACHINE / "ca.crt"
    content = path.read_text()
    failure_count = count_reload_failures(shared_cluster, "node-0")
    path.write_text(content + "-----BEGIN CERT")
    assert call_servers(shared_cluster, shared_cluster.directory / "admin", MACHINE) == [0, 0]
    path.write_text(content)
    assert count_reload_failures(shared_cluster, "node-0") > failure_count


def test_each_scrape_reports_a_key_that_cannot_be_loaded(shared_cluster):
    """Regression test for D89. No connection is made between the scrapes."""
    path = shared_cluster.directory / "config" / MACHINE / "server.key"
    content = path.read_text()
    counts = [count_reload_failures(shared_cluster, "node-0")]
    path.write_text((path.parents[1] / "machine-01" / "server.key").read_text())
    counts += [count_reload_failures(shared_cluster, "node-0") for _ in range(5)]
    path.write_text(content)
    assert counts == sorted(set(counts))
