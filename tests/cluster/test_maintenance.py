"""Transposition, repair, scrub, drain and rebalancing, as `status` and the disks show them."""

import json
import signal

import pytest

from harness import Cohort, read_bcftools_records, wait_until
from harness.chunk_files import list_chunks
from harness.scan_stats import NO_FAILOVER_ENVIRONMENT

SMALL_TILES = ("--samples-per-tile", 16, "--extent-size", 1)
LONG_GRACE_PERIOD = {"maintenance.secondary_grace_period_seconds": 300}


@pytest.fixture(scope="module")
def batch_path(tmp_path_factory):
    cohort = Cohort(samples_per_batch=128, site_count=12000, gene_count=3)
    return cohort.write_batch(tmp_path_factory.mktemp("cohort"))


@pytest.fixture
def start_store(start_cluster, batch_path):
    def start_settled_cluster(**options):
        cluster = start_cluster(**{"machine_count": 12, **options})
        cluster.ingest_batch("batch", *SMALL_TILES, batch_path, wait=True)
        return cluster

    return start_settled_cluster


def list_chunk_files(cluster, machine="*", pattern="*"):
    return sorted(cluster.directory.glob(f"machines/{machine}/chunks/*/{pattern}.chunk"))


def list_stripe_files(cluster, pattern):
    """Omits sparse chunks and counts chunks, which other rules repair."""
    paths = (chunk.path for chunk in list_chunks(cluster) if not chunk.is_sparse)
    return [path for path in paths if path.match(f"{pattern}.chunk")]


def assert_complete(cluster, batch_path):
    """Each chunk is on disk exactly once, and each layout alone returns the batch."""
    status = cluster.get_status()
    assert (status["missing_chunk_count"], status["lagging_chunk_count"]) == (0, 0)
    assert status["margin"] == 4
    live_machines = [machine["name"] for machine in status["machines"] if machine["is_live"]]
    file_count = sum(len(list_chunk_files(cluster, machine)) for machine in live_machines)
    assert file_count == status["chunk_count"]
    expected = read_bcftools_records(batch_path)
    for layout in ("position", "sample"):
        assert cluster.view_records("--layout", layout) == expected


def fetch_totals(cluster):
    """A new leader's totals start at zero, so the cluster needs NO_FAILOVER_ENVIRONMENT."""
    return cluster.get_status()["repair"]


def test_pause_is_durable_and_resume_builds_the_second_layout(start_cluster, batch_path):
    cluster = start_cluster(machine_count=9, environment=NO_FAILOVER_ENVIRONMENT)
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("batch", *SMALL_TILES, batch_path)
    cluster.stop_cluster()
    cluster.start_cluster()
    result = cluster.run_command("wait", "--timeout", 1, check=False)
    assert result.returncode != 0
    assert "maintenance is paused" in result.stderr
    status = cluster.get_status()
    assert (status["margin"], status["storage"]["position_major_bytes"]) == (3, 0)
    assert list_chunk_files(cluster, pattern="*-secondary-*") == []

    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    assert_complete(cluster, batch_path)
    transposed = fetch_totals(cluster)["transposed"]
    secondary_count = sum(c.is_secondary and not c.is_sparse for c in list_chunks(cluster))
    assert transposed["chunk_count"] == secondary_count
    # A site group has 9 secondaries, a sparse chunk, a counts chunk and its replica.
    assert status["lagging_chunk_count"] == secondary_count / 9 * 12
    assert transposed["max_source_count"] == 1


def test_lost_machine_is_rebuilt_from_one_source_per_chunk(start_store, batch_path):
    cluster = start_store(
        nodes_per_machine=2,
        coordinator_options=LONG_GRACE_PERIOD,
        environment=NO_FAILOVER_ENVIRONMENT,
    )
    machine = cluster.get_machine_names()[-1]
    lost_count = len(list_chunk_files(cluster, machine))
    first_build_count = fetch_totals(cluster)["sparse"]["chunk_count"]
    cluster.kill_machines([machine])
    status = cluster.get_status()
    assert (status["missing_chunk_count"], status["margin"]) == (lost_count, 3)
    assert not status["is_settled"]
    assert f"down: {machine}" in cluster.run_command("status").stdout

    cluster.wait_for_chunks()
    assert_complete(cluster, batch_path)
    repair = fetch_totals(cluster)
    data, parity = repair["repaired_data"], repair["repaired_parity"]
    sparse_count = repair["sparse"]["chunk_count"] - first_build_count
    assert data["chunk_count"] + parity["chunk_count"] + sparse_count == lost_count
    assert data["max_source_count"] == 1

    # Its old copies are now surplus.
    cluster.start_cluster()
    cluster.wait_for_chunks()
    assert fetch_totals(cluster)["deleted_chunk_count"] >= lost_count
    assert_complete(cluster, batch_path)


def test_restart_within_the_grace_period_rebuilds_nothing(start_store):
    cluster = start_store(coordinator_options=LONG_GRACE_PERIOD)
    files = list_chunk_files(cluster)
    cluster.kill_machines(cluster.get_machine_names()[-1:])
    assert cluster.get_status()["missing_chunk_count"] > 0
    cluster.start_cluster()
    wait_until(lambda: cluster.get_status()["is_settled"])
    assert list_chunk_files(cluster) == files


def test_chunk_that_scans_are_missing_is_rebuilt_within_the_grace_period(
    start_cluster, batch_path, tmp_path
):
    cluster = start_cluster(machine_count=12, coordinator_options=LONG_GRACE_PERIOD)
    geometry = ("--samples-per-tile=16", "--extent-size=1M")
    cluster.ingest_batch("batch", *geometry, batch_path, wait=True)
    lookup = ("-r", ":".join(read_bcftools_records(batch_path)[1].split("\t")[:2]))
    stats_path = tmp_path / "stats.json"
    expected = cluster.view_records(*lookup, "--layout=position", "--stats", stats_path)
    nodes = json.loads(stats_path.read_text())["nodes"]
    files = set(list_chunk_files(cluster))
    # A machine may have served only the site chunk, and two could hold both layouts of a tile.
    for node in nodes:
        cluster.kill_machines([node["machine"]])
        assert cluster.view_records(*lookup, "--stats", stats_path) == expected
        if json.loads(stats_path.read_text())["bytes_read"]["sample_major"] > 0:
            break
        cluster.start_cluster()

    def list_new_secondaries():
        assert cluster.view_records(*lookup) == expected
        return set(list_stripe_files(cluster, "*-secondary-*")) - files

    wait_until(list_new_secondaries)


def test_tile_that_a_node_decodes_is_rebuilt_within_the_grace_period(start_cluster, batch_path):
    cluster = start_cluster(machine_count=12, coordinator_options=LONG_GRACE_PERIOD)
    geometry = ("--samples-per-tile=64", "--extent-size=1M")
    cluster.ingest_batch("batch", *geometry, batch_path, wait=True)
    lookup = ("-r", ":".join(read_bcftools_records(batch_path)[1].split("\t")[:2]))
    expected = cluster.view_records(*lookup)
    secondaries = list_stripe_files(cluster, "*-secondary-*")
    slot = max(secondaries, key=lambda path: path.stat().st_size).name.split("-secondary-")[0]
    files = list_chunk_files(cluster, pattern=f"{slot}-*")
    cluster.kill_machines(path.parents[2].name for path in files)

    def has_both_new_layouts():
        assert cluster.view_records(*lookup) == expected
        return len(set(list_chunk_files(cluster, pattern=f"{slot}-*")) - set(files)) == 2

    wait_until(has_both_new_layouts)


def test_three_empty_disks_heal_without_a_command(start_store, batch_path):
    cluster = start_store()
    leader_address = cluster.get_status()["leader_address"]
    leader = next(
        path.parent.name
        for path in cluster.directory.glob("config/*/coordinator.toml")
        if f'advertise_address = "{leader_address}"' in path.read_text()
    )
    cluster.wipe_machines([leader, *cluster.get_machine_names()[-2:]])
    cluster.start_cluster()
    wait_until(lambda: cluster.get_status()["is_settled"], timeout=180)
    assert_complete(cluster, batch_path)


def test_scrub_finds_damage_that_no_scan_has_read(start_store, batch_path):
    cluster = start_store(coordinator_options={"maintenance.scrub_interval_seconds": 0})
    cluster.run_command("admin", "pause-maintenance")
    for role in ("primary", "secondary"):
        with list_stripe_files(cluster, f"*-{role}-*")[0].open("r+b") as file:
            file.write(b"damage")
    assert "; 2 corrupt;" in cluster.run_command("admin", "scrub").stdout
    assert cluster.get_status()["corrupt_chunk_count"] == 2
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    assert "; 0 corrupt; skipped 0 nodes" in cluster.run_command("admin", "scrub").stdout
    assert_complete(cluster, batch_path)


def test_periodic_scrub_repairs_without_a_command(start_store):
    cluster = start_store(
        coordinator_options={"maintenance.scrub_interval_seconds": 2},
        environment=NO_FAILOVER_ENVIRONMENT,
    )
    chunk = next(chunk for chunk in list_chunks(cluster) if not chunk.is_sparse)
    with chunk.path.open("r+b") as file:
        file.write(b"damage")

    def count_repairs():
        repair = fetch_totals(cluster)
        return repair["repaired_data"]["chunk_count"] + repair["repaired_parity"]["chunk_count"]

    assert wait_until(count_repairs) == 1


def test_drain_empties_a_machine_and_cancelling_it_rebalances(start_store, batch_path):
    cluster = start_store()
    machines = cluster.get_machine_names()
    result = cluster.run_command("admin", "drain", "machine-111", check=False)
    assert 'unknown machine "machine-111"; did you mean' in result.stderr
    for machine in machines[-3:]:
        cluster.run_command("admin", "drain", machine)
    result = cluster.run_command("admin", "drain", machines[-4], check=False)
    assert "remaining_machine_count=8 required_machine_count=9" in result.stderr
    assert list_chunk_files(cluster, machines[-1]) == []

    for machine in machines[-3:]:
        cluster.run_command("admin", "drain", "--cancel", machine)
    cluster.wait_for_chunks()
    assert_complete(cluster, batch_path)
    sizes = [machine["nodes"][0]["stored_bytes"] for machine in cluster.get_status()["machines"]]
    assert min(sizes) > 0.8 * max(sizes)


def test_wait_does_not_trust_a_paused_machine(start_store):
    cluster = start_store()
    machine = cluster.get_machine_names()[-1]
    cluster.signal_machines([machine], signal.SIGSTOP)
    cluster.wait_for_chunks()
    assert cluster.get_status()["machines"][-1]["nodes"][0]["chunk_count"] == 0
    cluster.kill_machines([machine])
