"""--non-reference on a batch that is long enough for the nodes to select its rows."""

import json

import pytest

from harness import Cohort, read_bcftools_records
from harness.scan_stats import disable_failover

COHORT = Cohort(samples_per_batch=40, site_count=50_000, seed=3)
NAMES = COHORT.get_sample_names()


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    return COHORT.write_batch(tmp_path_factory.mktemp("input"))


@pytest.fixture(scope="module")
def store(start_module_cluster, path):
    cluster = start_module_cluster()
    cluster.ingest_batch("a", path, "--samples-per-tile=16", wait=True)
    return cluster


def view_with_stats(store, tmp_path, *arguments):
    records = store.view_records(*arguments, f"--stats={tmp_path / 'stats.json'}")
    return records, json.loads((tmp_path / "stats.json").read_text())


@pytest.mark.parametrize(
    ("selection", "options"),
    [
        (["-s", NAMES[7]], []),
        (["-s", NAMES[7]], ["--layout=position"]),
        (["-s", f"{NAMES[39]},{NAMES[0]},{NAMES[1]}"], []),
        (["-s", NAMES[7], "-r", ",".join(f"chr{n}:43003001-43190000" for n in range(1, 23))], []),
    ],
)
def test_only_rows_with_a_carrier_are_read(store, path, tmp_path, selection, options):
    records, stats = view_with_stats(store, tmp_path, *selection, *options, "--non-reference")
    assert records == read_bcftools_records(*selection, "-c1", path)
    if "-r" not in selection:
        assert stats["row_count"] == len(records) - 1


def test_site_bytes_follow_the_selected_rows_and_keys(store, path, tmp_path):
    def measure_site_bytes(*arguments):
        with disable_failover(store):
            _, stats = view_with_stats(store, tmp_path, "-s", NAMES[7], *arguments)
        return stats["bytes_read"]["site"]

    whole_bytes = measure_site_bytes()
    assert measure_site_bytes("--no-info") <= measure_site_bytes("--info=AC") < whole_bytes * 0.9
    assert measure_site_bytes("--non-reference") < whole_bytes / 4
    # Every 50th record, which lie in all pages.
    rows = [record.split("\t") for record in read_bcftools_records("-G", path)[1::50]]
    bed_path = tmp_path / "sites.bed"
    bed_path.write_text("".join(f"{row[0]}\t{int(row[1]) - 1}\t{row[1]}\n" for row in rows))
    assert measure_site_bytes("-R", bed_path) < whole_bytes / 8
    expected = read_bcftools_records("-s", NAMES[7], "-T", bed_path, "--targets-overlap=1", path)
    assert store.view_records("-s", NAMES[7], "-R", bed_path) == expected


def test_carriers_are_found_without_the_machines_that_found_them(store, path, tmp_path):
    arguments = ["-s", NAMES[20], "--non-reference", "--layout=sample"]
    expected, stats = view_with_stats(store, tmp_path, *arguments)
    store.kill_machines([node["machine"] for node in stats["nodes"]][:3])
    assert view_with_stats(store, tmp_path, *arguments)[0] == expected
