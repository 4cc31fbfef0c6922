"""Damaged chunks are repaired or refused, never returned."""

import itertools
import json

import corruption
import pytest
from history.model import Matrix

from harness import wait_until
from harness.chunk_files import FIRST_SPARSE_SLOT_INDEX
from harness.scan_stats import NO_FAILOVER_ENVIRONMENT

# Between two sites with a common allele.
RARE_REGION = (200, 3200)


def count_found_chunks(scenario):
    machines = scenario.cluster.get_status()["machines"]
    return sum(node["corrupt_chunk_count"] for machine in machines for node in machine["nodes"])


def stop_maintenance_when_settled(scenario):
    """Returns the chunk files of the batches that are complete in both layouts."""
    attempt_ids = {
        path.name[:16] for path in scenario.faults.get_chunk_files(scenario.faults.machines)
    }
    scenario.wait_for_batches()
    scenario.wait_for_repair()
    scenario.cluster.run_command("admin", "pause-maintenance")
    paths = scenario.faults.get_chunk_files(scenario.faults.machines)
    return [path for path in paths if path.name[:16] in attempt_ids]


def repair_and_check_disks(scenario, damaged_count):
    scenario.cluster.run_command("admin", "resume-maintenance")
    scenario.cluster.run_command("admin", "scrub")
    wait_until(lambda: count_found_chunks(scenario) >= damaged_count, description="all damage")
    scenario.finish_run()
    scenario.cluster.run_command("admin", "scrub")
    assert scenario.cluster.get_status()["scrub"]["corrupt_chunk_count"] == 0


def run_node_queries(client, stats_path, **fields):
    """Runs the queries whose tiles the nodes decode: a lookup, `count` and `calls`."""
    return [
        client.scan_cells(region=(39500, 40000), options=[f"--stats={stats_path}"], **fields),
        client.count_alleles(**fields),
        client.list_calls(min_depth=10, **fields),
    ]


def damage_all_chunks(scenario, damage_file):
    scenario.faults.cut_power(scenario.faults.machines)
    for path in scenario.faults.get_chunk_files(scenario.faults.machines):
        damage_file(path, scenario.faults.generator)
    scenario.cluster.start_cluster()


def test_sparse_and_counts_chunks_are_damaged(start_scenario):
    """Regression test for T14. No batch of a scenario had enough samples for such chunks."""
    scenario = start_scenario()
    scenario.wait_for_batches(1)
    paths = [
        path
        for path in stop_maintenance_when_settled(scenario)
        if int(path.name.split("-")[2]) >= FIRST_SPARSE_SLOT_INDEX
    ]

    def read_sparse_batch():
        queries = [
            scenario.client.count_alleles(),
            scenario.workload.list_batch_calls(1, RARE_REGION),
        ]
        return [query.has_read_sparse_chunks for query in queries]

    scenario.client.environment = scenario.cluster.environment | NO_FAILOVER_ENVIRONMENT
    assert read_sparse_batch() == [True, True]
    for path in paths:
        corruption.flip_bit_in_each_page(path, scenario.faults.generator)
    read_sparse_batch()
    scenario.wait_for_scans()
    repair_and_check_disks(scenario, len(paths))
    assert read_sparse_batch() == [True, True]


def test_every_chunk_of_three_machines_is_damaged(start_scenario, tmp_path):
    scenario = start_scenario()
    scenario.wait_for_batches(4)
    settled_paths = stop_maintenance_when_settled(scenario)
    victims = scenario.faults.choose_victims()
    paths = sorted(set(scenario.faults.get_chunk_files(victims)) & set(settled_paths))
    scenario.faults.generator.shuffle(paths)
    damage_functions = [
        corruption.flip_bit_in_each_page,
        corruption.damage_index,
        corruption.flip_bit_in_each_page,
        corruption.damage_trailer,
        corruption.truncate_file,
        corruption.remove_file,
    ]
    assert len(paths) >= 2 + len(damage_functions)
    corruption.swap_files(*paths[:2])
    for path, damage_file in zip(paths[2:], itertools.cycle(damage_functions)):
        damage_file(path, scenario.faults.generator)

    run_node_queries(scenario.client, tmp_path / "stats.json")
    scenario.client.scan_cells()
    scenario.wait_for_scans(20)
    scenario.assert_promises()
    assert json.loads((tmp_path / "stats.json").read_text())["node_task_count"] > 0
    repair_and_check_disks(scenario, len(paths))


@pytest.mark.parametrize(
    "matrix",
    [Matrix(seed=1, samples_per_batch=192, site_count=2500, sparse_batch_interval=0)],
    ids=["long_tiles"],
)
def test_count_bypasses_damaged_genotypes(start_scenario):
    """Only the page checksum covers a position-major chunk's genotypes, which span pages here."""
    scenario = start_scenario(machine_count=7, scanner_count=0, ingest_interval_seconds=3600)
    # The suite's options would cut the batch into tiles whose genotypes fit in the first page.
    scenario.client.ingest_options = ["--threads=2"]
    scenario.client.sample_group_count = 12
    assert scenario.client.ingest_batch(1).succeeded
    scenario.wait_for_repair()
    scenario.cluster.run_command("admin", "pause-maintenance")

    def damage_position_major_chunk(path, generator):
        if "-secondary-" in path.name and path.read_bytes().startswith(b"FTIL"):
            corruption.flip_bits_after_first_page(path, generator)
        elif path.read_bytes().startswith(b"FSPR"):
            # With its counts chunk, the count would read no tile.
            path.unlink()

    damage_all_chunks(scenario, damage_position_major_chunk)
    scenario.client.count_alleles(region=(200_000, 240_000))
    scenario.assert_promises()
    wait_until(lambda: count_found_chunks(scenario), description="damage that the count has read")


def test_wrong_parity_under_a_valid_checksum(start_scenario):
    scenario = start_scenario()
    paths = corruption.find_parity_files(stop_maintenance_when_settled(scenario))
    assert paths
    for path in paths:
        corruption.forge_first_page(path)
    repair_and_check_disks(scenario, len(paths))
    scenario.faults.kill_machines(scenario.faults.choose_victims())
    scenario.client.scan_cells()
    scenario.assert_promises()


@pytest.mark.parametrize(
    "damage_file",
    [
        corruption.flip_bit_in_each_page,
        corruption.flip_bits_after_first_page,
        corruption.remove_file,
    ],
)
def test_scan_fails_by_name_when_too_little_is_left(start_scenario, damage_file, tmp_path):
    scenario = start_scenario(machine_count=7)
    scenario.workload.stop_clients()
    scenario.wait_for_repair()
    damage_all_chunks(scenario, damage_file)

    lookup, count, calls = run_node_queries(
        scenario.client, tmp_path / "stats.json", must_succeed=False
    )
    scenario.assert_promises()
    assert not lookup.succeeded
    assert not calls.succeeded
    # The genotypes of a tile may fit in its first page.
    assert not count.succeeded or damage_file is corruption.flip_bits_after_first_page

    scan = scenario.client.scan_cells(region=(1, 20000))
    assert not scan.succeeded
    assert scan.row_count == 0
    assert f"history{scenario.history.matrix.seed}-" in scan.error
    assert "chr17" in scan.error
