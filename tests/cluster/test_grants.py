"""Nodes serve a user only what an audited plan grants, and no withdrawn sample."""

import json
import subprocess

import pytest

from harness import Cohort, read_bcftools_records, wait_until
from harness.private_records import omit_private_records
from harness.raw_reader import CONFLICT, NOT_FOUND, PERMISSION_DENIED, SERVED, RawReader

COHORT = Cohort(samples_per_batch=12, site_count=20_000)
SAMPLES = COHORT.get_sample_names()
# Far more rows than a scan has in flight.
CONTIGS = [f"chr{number}" for number in range(1, 21)]


@pytest.fixture(scope="module")
def batch_path(tmp_path_factory):
    return COHORT.write_batch(tmp_path_factory.mktemp("input"))


def start_store(start_cluster, batch_path, **options):
    cluster = start_cluster(**options)
    cluster.ingest_batch("first", "--samples-per-tile=4", "--extent-size=8K", batch_path, wait=True)
    cluster.run_command("admin", "pause-maintenance")
    return cluster


def list_cells(records):
    return [record.split("\t", 8)[8] for record in records]


def test_nodes_refuse_what_the_plan_lacks_and_a_withdrawn_sample(start_cluster, batch_path):
    cluster = start_store(start_cluster, batch_path)
    reader, other_reader = RawReader(cluster, "ada"), RawReader(cluster, "bob")
    tile, grant = reader.plan_tile(SAMPLES[0])
    other_tile, _ = other_reader.plan_tile(SAMPLES[8])
    assert reader.read_page(tile, grant) == SERVED
    assert reader.read_page(other_tile, grant) == PERMISSION_DENIED
    assert reader.read_page(tile, b"") == PERMISSION_DENIED
    assert other_reader.read_page(tile, grant) == PERMISSION_DENIED

    cluster.run_command("withdraw", "--yes", SAMPLES[1])
    assert reader.read_page(tile, grant) == CONFLICT
    assert reader.read_page(*reader.plan_tile(SAMPLES[0])) == PERMISSION_DENIED

    # The nodes decode that tile for the other samples, from either layout and from parity.
    records = read_bcftools_records("-s", f"^{SAMPLES[1]}", batch_path)
    whole_records = read_bcftools_records(batch_path)
    expected = list_cells(omit_private_records(records, whole_records, [SAMPLES[1]]))
    expected_counts = cluster.run_command("count").stdout
    assert list_cells(cluster.view_records("--layout=position")) == expected
    cluster.kill_machines([tile[0]])
    assert list_cells(cluster.view_records("--layout=sample")) == expected
    assert cluster.run_command("count", "--layout=sample").stdout == expected_counts

    cluster.start_cluster()
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    erased_tile, grant = reader.plan_tile(SAMPLES[0])
    assert reader.read_page(erased_tile, grant) == SERVED
    assert reader.read_page(tile, grant) == NOT_FOUND


def test_long_scan_renews_its_expired_grants_and_is_audited_again(start_cluster, batch_path):
    cluster = start_store(start_cluster, batch_path, coordinator_options={"grant_key_seconds": 1})
    options = ("-H", "-r", ",".join(CONTIGS), "--memory-limit=128KiB", "--threads=2")
    reader = RawReader(cluster, "ada")
    with cluster.start_command("view", *options, stdout=subprocess.PIPE, text=True) as scan:
        first_row = scan.stdout.readline()
        tile, later_grant = reader.plan_tile(SAMPLES[0])
        wait_until(lambda: reader.read_page(tile, later_grant) == CONFLICT)
        rows = (first_row + scan.stdout.read()).splitlines()
    assert scan.returncode == 0
    assert list_cells(rows) == list_cells(
        read_bcftools_records("-r", ",".join(CONTIGS), batch_path)[1:]
    )
    paths = cluster.directory.glob("machines/*/audit/*.jsonl")
    entries = [json.loads(line) for path in paths for line in path.read_text().split("\n")[:-1]]
    renewal = next(entry for entry in entries if entry["method"] == "GetGrantsRequest")
    assert [region["contig"] for region in renewal["request"]["regions"]] == sorted(CONTIGS)
    assert renewal["request"]["sample_runs"] == [0, len(SAMPLES)]
