"""What a command exchanges with the coordinators does not grow with the store."""

import random

import pytest

from harness.counting_proxy import count_coordinator_bytes
from harness.small_vcf import write_small_vcf

BATCH_COUNT = 3
# A manifest part has 4,096 names.
SAMPLES_PER_BATCH = 5000
RANDOM_BYTES_PER_NAME = 32
# The names together exceed the 64 MiB of one message, and compress well.
PADDING = "x" * 4500


@pytest.fixture(scope="module")
def names():
    generator = random.Random(1)
    count = BATCH_COUNT * SAMPLES_PER_BATCH
    return [generator.randbytes(RANDOM_BYTES_PER_NAME).hex() + PADDING for _ in range(count)]


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory, names):
    """Returns the cluster, each sample's cell, and the bytes of a scan after the first batch."""
    cluster = start_module_cluster()
    path = tmp_path_factory.mktemp("input") / "batch.vcf"
    cells = []
    for index in range(BATCH_COUNT):
        write_small_vcf(path, names[len(cells) :][:SAMPLES_PER_BATCH], site_count=1)
        cells += path.read_text().splitlines()[-1].split("\t")[9:]
        cluster.ingest_batch(f"batch-{index}", path)
        if index == 0:
            first_scan_bytes = count_coordinator_bytes(cluster, "view", "-s", names[7])
    return cluster, dict(zip(names, cells, strict=True)), first_scan_bytes


def test_scan_of_one_sample_costs_the_same_in_a_larger_store(store, names):
    cluster, _, first_scan_bytes = store
    size_bytes = count_coordinator_bytes(cluster, "view", "-s", names[7])
    assert size_bytes < 1.5 * first_scan_bytes
    assert size_bytes < SAMPLES_PER_BATCH * RANDOM_BYTES_PER_NAME / 4


@pytest.mark.parametrize("arguments", [["count"], ["view", "-H"], ["view", "-G"]])
def test_command_that_prints_no_names_loads_none(store, names, arguments):
    assert count_coordinator_bytes(store[0], *arguments) < len(names) * RANDOM_BYTES_PER_NAME / 8


def test_listing_exceeds_one_message(store, names):
    is_equal = store[0].run_command("samples").stdout.splitlines() == names
    assert is_equal


def test_sample_list_exceeds_one_message(store, names, tmp_path):
    cluster, cells, _ = store
    selected = random.Random(2).sample(names, len(names) - 20)
    path = tmp_path / "samples.txt"
    path.write_text("\n".join(selected) + "\n")
    assert path.stat().st_size > 64 << 20
    selected_set = set(selected)
    others = [name for name in names if name not in selected_set]
    for option, expected_names in ((path, selected), (f"^{path}", others)):
        header, record = (line.split("\t")[9:] for line in cluster.view_records("-S", option))
        # pytest would take minutes to explain a difference of these lists.
        is_equal = header == expected_names and record == [cells[name] for name in header]
        assert is_equal
    row = cluster.run_command("count", "-H", "-S", path).stdout.split("\t")
    carrier_count = sum(cells[name].startswith("0/1") for name in selected)
    assert row[4:6] == [str(carrier_count), str(2 * len(selected))]


def test_unknown_name_in_a_later_page_is_reported(store, names, tmp_path):
    path = tmp_path / "samples.txt"
    path.write_text("\n".join([*names[:500], "absent", *names[500:600]]) + "\n")
    result = store[0].run_command("count", "-S", path, check=False)
    assert result.returncode == 1 and 'unknown sample "absent"' in result.stderr
    result = store[0].run_command("count", "-H", "-S", path, "--force-samples")
    assert result.stdout.split("\t")[5] == "1200" and '"absent"' in result.stderr
