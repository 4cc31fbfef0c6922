"""A paused coordinator executes its copy of a request after a later request has undone it."""

import pytest

from harness import wait_until
from harness.rpc import call_method, encode_message, open_connection
from harness.small_vcf import write_small_vcf


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(machine_count=8)


def execute_request(cluster, proto_name, method, text):
    """Sends a request in protobuf's text format, until it succeeds."""
    message = encode_message(proto_name, method, text)
    with open_connection(cluster, "coordinator", cluster.directory / "admin") as connection:
        wait_until(lambda: call_method(connection, method, message) == 0, description=method)


def test_delayed_pause_does_not_undo_a_resume(cluster):
    request = ("maintenance", "SetMaintenancePausedRequest", "is_paused: true request_id: 1")
    execute_request(cluster, *request)
    assert cluster.get_status()["is_paused"]
    cluster.run_command("admin", "resume-maintenance")
    execute_request(cluster, *request)
    assert not cluster.get_status()["is_paused"]


def test_delayed_drain_does_not_undo_its_cancellation(cluster):
    text = 'machine: "machine-07" is_drained: true request_id: 2'
    request = ("maintenance", "SetMachineDrainedRequest", text)
    execute_request(cluster, *request)
    assert cluster.get_status()["machines"][7]["is_drained"]
    cluster.run_command("admin", "drain", "--cancel", "machine-07")
    execute_request(cluster, *request)
    assert not cluster.get_status()["machines"][7]["is_drained"]


def test_delayed_gene_import_does_not_replace_a_later_one(cluster, tmp_path):
    cluster.ingest_batch("only", write_small_vcf(tmp_path / "input.vcf", ["sample"]))
    text = 'genes { names: "GENE" interval { contig: "chr1" end: 300 } } request_id: 3'
    request = ("genes", "ImportGenesRequest", text)
    execute_request(cluster, *request)
    assert cluster.view_records("--gene=GENE") == cluster.view_records("-r", "chr1:1-300")
    cluster.run_command("genes", "import", "-", input="chr1\t0\t700\tGENE\n")
    execute_request(cluster, *request)
    assert cluster.view_records("--gene=GENE") == cluster.view_records("-r", "chr1:1-700")
