"""A paused coordinator executes its copy of a request after a later request has undone it."""

import os
import signal
import subprocess
import time
import zlib

import pytest

from harness import wait_until
from harness.client_config import write_client_config
from harness.delaying_proxy import DelayingProxy
from harness.rpc import call_method, encode_message, open_connection
from harness.small_vcf import write_small_vcf

# Long enough for DelayingProxy to recognize the request that has it.
LONG_NAME = "n" * 64
ANNOUNCEMENT_TIMEOUT_SECONDS = 2


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(machine_count=8)


def execute_request(cluster, proto_name, method, text, machine="machine-00"):
    """Sends a request in protobuf's text format until it succeeds. Equal ones have one ID."""
    message = encode_message(proto_name, method, text)
    request_id = zlib.crc32(text.encode())
    with open_connection(
        cluster, "coordinator", cluster.directory / "admin", machine
    ) as connection:
        wait_until(
            lambda: call_method(connection, method, message, request_id) == 0, description=method
        )


def test_delayed_pause_does_not_undo_a_resume(cluster):
    request = ("maintenance", "SetMaintenancePausedRequest", "is_paused: true")
    execute_request(cluster, *request)
    assert cluster.get_status()["is_paused"]
    cluster.run_command("admin", "resume-maintenance")
    execute_request(cluster, *request)
    assert not cluster.get_status()["is_paused"]


def test_delayed_drain_does_not_undo_its_cancellation(cluster):
    text = 'machine: "machine-07" is_drained: true'
    request = ("maintenance", "SetMachineDrainedRequest", text)
    execute_request(cluster, *request)
    assert cluster.get_status()["machines"][7]["is_drained"]
    cluster.run_command("admin", "drain", "--cancel", "machine-07")
    execute_request(cluster, *request)
    assert not cluster.get_status()["machines"][7]["is_drained"]


def test_delayed_gene_import_does_not_replace_a_later_one(cluster, tmp_path):
    cluster.ingest_batch("only", write_small_vcf(tmp_path / "input.vcf", ["sample"]))
    text = 'genes { names: "GENE" interval { contig: "chr1" end: 300 } }'
    request = ("genes", "ImportGenesRequest", text)
    execute_request(cluster, *request)
    assert cluster.view_records("--gene=GENE") == cluster.view_records("-r", "chr1:1-300")
    cluster.run_command("genes", "import", "-", input="chr1\t0\t700\tGENE\n")
    execute_request(cluster, *request)
    assert cluster.view_records("--gene=GENE") == cluster.view_records("-r", "chr1:1-700")


def start_proxied_command(cluster, proxy, *arguments):
    """Starts a command for which `proxy` is the only coordinator."""
    config_path = write_client_config(cluster, [proxy.address])
    environment = {**cluster.environment, "FIDELIS_CONFIG": str(config_path)}
    return cluster.start_command(*arguments, env=environment, stderr=subprocess.PIPE, text=True)


@pytest.mark.parametrize("is_refused", [False, True])
def test_delayed_revocation_does_not_revoke_a_later_user(cluster, tmp_path, is_refused):
    name = f"{is_refused:d}{LONG_NAME[1:]}"

    def add_user(output_directory):
        cluster.run_command(
            "user", "add", name, "--role=reader", "--output-directory", output_directory
        )

    if not is_refused:
        add_user(tmp_path / "former")
    with (
        DelayingProxy(cluster) as proxy,
        start_proxied_command(cluster, proxy, "user", "revoke", name) as process,
    ):
        proxy.hold_request()
        proxy.allow_retry()
        error_text = process.communicate()[1]
        assert (process.returncode != 0) == ("unknown user" in error_text) == is_refused, error_text
        add_user(tmp_path / "later")
        proxy.deliver_request()
    cluster.run_command("batches", "--config", tmp_path / "later" / "client.toml")


def test_freeze_whose_response_is_lost_succeeds_after_a_later_commit(cluster, tmp_path):
    cluster.ingest_batch("frozen", write_small_vcf(tmp_path / "frozen.vcf", ["frozen"]))
    with (
        DelayingProxy(cluster) as proxy,
        start_proxied_command(cluster, proxy, "freeze", "create", LONG_NAME) as process,
    ):
        proxy.hold_request()
        proxy.deliver_request()
        cluster.ingest_batch("later", write_small_vcf(tmp_path / "later.vcf", ["later"]))
        proxy.allow_retry()
        error_text = process.communicate()[1]
    assert process.returncode == 0, error_text
    sample_names = cluster.run_command("samples", "--freeze", LONG_NAME).stdout.split()
    assert "frozen" in sample_names
    assert "later" not in sample_names


def test_replayed_revocation_is_announced_before_its_acknowledgment(cluster, tmp_path):
    """A paused coordinator may trust its access list until the announcement has timed out."""
    cluster.run_command("user", "add", "leaver", "--role=reader", "--output-directory", tmp_path)
    request = ("user", "RevokeUserRequest", 'name: "leaver"')
    execute_request(cluster, *request)
    (process_id,) = cluster.get_process_ids("machine-02", "coordinator")
    os.kill(process_id, signal.SIGSTOP)
    try:
        start_time = time.monotonic()
        execute_request(cluster, *request, machine="machine-01")
        assert time.monotonic() - start_time >= ANNOUNCEMENT_TIMEOUT_SECONDS
    finally:
        os.kill(process_id, signal.SIGCONT)
