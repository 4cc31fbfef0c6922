"""Members that return with an old or empty disk, restarts without a quorum, and replacement."""

import os
import re
import shutil
import signal

import pytest

from harness import Cohort, read_bcftools_records, wait_until
from harness.deployment import (
    end_servers,
    fetch_metrics,
    list_etcd_machines,
    read_server_config,
    run_etcdctl,
)
from harness.small_vcf import write_small_vcf

VOTERS = [f"machine-{index:02}" for index in range(7)]
RETURNING, HOLDERS, LAGGARDS = VOTERS[0], VOTERS[1:4], VOTERS[4:]


def put_key(cluster, machine, key):
    """The key is no catalog event, so only the order of starts protects it."""
    wait_until(lambda: run_etcdctl(cluster, machine, "put", key, "saved").returncode == 0)


def assert_key_on(cluster, machines, key):
    def read_key(machine):
        result = run_etcdctl(cluster, machine, "get", key, "--print-value-only")
        return [result.stdout.strip()] if result.returncode == 0 else None

    for machine in machines:
        assert wait_until(lambda name=machine: read_key(name)) == ["saved"], machine


def copy_etcd_directory(cluster, machine, destination):
    cluster.kill_machines([machine])
    shutil.copytree(cluster.get_machine_directory(machine) / "etcd", destination)
    cluster.start_cluster()


def replace_etcd_directory(cluster, machine, source):
    """A `source` that does not exist leaves the disk empty."""
    directory = cluster.get_machine_directory(machine) / "etcd"
    shutil.rmtree(directory)
    if source.exists():
        shutil.move(source, directory)


def start_machines(cluster, machines, *options):
    return cluster.run_command(
        "cluster", "up", cluster.directory, "--only", ",".join(machines), *options
    )


def test_members_with_old_empty_and_damaged_disks_rejoin_a_quorum(cluster, tmp_path):
    copy_etcd_directory(cluster, VOTERS[0], tmp_path / "old")
    put_key(cluster, VOTERS[0], "test/key")
    cluster.kill_machines(VOTERS[:3])
    replace_etcd_directory(cluster, VOTERS[0], tmp_path / "old")
    cluster.wipe_machines([VOTERS[1]])
    (cluster.get_machine_directory(VOTERS[2]) / "etcd/member/snap/db").write_bytes(b"x" * 50_000)
    cluster.start_cluster()

    cluster.kill_machines(VOTERS[4:])
    assert_key_on(cluster, VOTERS[:4], "test/key")
    for machine in VOTERS[:2]:
        assert "tocommit" not in (cluster.directory / f"logs/{machine}.coordinator.log").read_text()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_key_on_exactly_four_members_survives_a_restart_with_three_faults(cluster, tmp_path, disk):
    if disk == "old":
        copy_etcd_directory(cluster, RETURNING, tmp_path / "disk")
    cluster.kill_machines(LAGGARDS)
    put_key(cluster, RETURNING, "test/key")
    cluster.kill_machines([RETURNING, *HOLDERS])
    replace_etcd_directory(cluster, RETURNING, tmp_path / "disk")

    if disk == "empty":
        # Left to itself, etcd would form a quorum of these four and lose the key.
        assert "recover-catalog" in start_machines(cluster, [RETURNING, *LAGGARDS]).stderr
        assert list_etcd_machines(cluster) == []
    start_machines(cluster, HOLDERS[:1], "--no-wait")
    wait_until(lambda: fetch_metrics(cluster, HOLDERS[0], "coordinator"))
    assert "recover-catalog" not in start_machines(cluster, [RETURNING, *LAGGARDS]).stderr
    assert_key_on(cluster, [RETURNING, *LAGGARDS], "test/key")
    cluster.start_cluster()
    assert_key_on(cluster, HOLDERS, "test/key")


def test_commit_lost_by_four_faults_is_refused_and_then_recovered(cluster, tmp_path):
    batch = Cohort(samples_per_batch=10, site_count=100).write_batch(tmp_path)
    copy_etcd_directory(cluster, RETURNING, tmp_path / "old")
    end_servers(cluster, LAGGARDS, "coordinator", signal.SIGKILL)
    cluster.ingest_batch("saved", batch)
    cluster.kill_machines(VOTERS)
    replace_etcd_directory(cluster, RETURNING, tmp_path / "old")

    start_machines(cluster, [RETURNING, *LAGGARDS])
    refusal = cluster.run_command("view", check=False)
    assert refusal.returncode != 0 and "recover-catalog" in refusal.stderr

    # The holders' logs contradict the new quorum's.
    cluster.start_cluster()
    cluster.run_command("admin", "recover-catalog")
    cluster.start_cluster()
    cluster.kill_machines(LAGGARDS)
    assert cluster.view_records() == read_bcftools_records(batch)
    listings = [
        run_etcdctl(cluster, machine, "get", "--prefix", "stripes/", "--keys-only")
        for machine in [RETURNING, *HOLDERS]
    ]
    assert len({listing.stdout for listing in listings if listing.returncode == 0}) == 1


def test_recovery_starts_an_empty_etcd_after_five_voters_lose_their_data(cluster, tmp_path):
    batch = Cohort(samples_per_batch=10, site_count=100).write_batch(tmp_path)
    cluster.ingest_batch("saved", batch)
    cluster.kill_machines(VOTERS)
    for machine in VOTERS[:5]:
        shutil.rmtree(cluster.get_machine_directory(machine) / "etcd")
    cluster.start_cluster()
    cluster.run_command("admin", "recover-catalog")
    assert cluster.view_records() == read_bcftools_records(batch)
    cluster.stop_cluster()
    cluster.start_cluster()
    assert cluster.view_records() == read_bcftools_records(batch)


def test_every_initial_voter_is_replaced_and_the_cluster_restarts(start_cluster, tmp_path):
    cluster = start_cluster(machine_count=14)
    batch = Cohort(samples_per_batch=10, site_count=100).write_batch(tmp_path)
    put_key(cluster, VOTERS[0], "test/key")
    cluster.run_command("admin", "drain", VOTERS[6])
    for lost_machines in (VOTERS[:3], VOTERS[3:6]):
        cluster.wipe_machines(lost_machines)
        cluster.wait_for_chunks()
    standbys = cluster.get_machine_names()[7:]
    assert sorted(cluster.get_status()["voter_machines"]) == standbys

    # Former voters that return empty must not form a second cluster.
    cluster.stop_cluster()
    cluster.start_cluster()
    assert list_etcd_machines(cluster) == standbys
    assert_key_on(cluster, standbys, "test/key")
    cluster.ingest_batch("saved", batch)
    assert cluster.view_records() == read_bcftools_records(batch)


def test_dead_voter_is_replaced_after_the_timeout_and_returns_as_a_standby(start_cluster):
    options = {"etcd.replacement_timeout_seconds": 2}
    cluster = start_cluster(machine_count=8, coordinator_options=options)
    lost_machine = list_etcd_machines(cluster)[0]
    cluster.kill_machines([lost_machine])
    wait_until(lambda: lost_machine not in cluster.get_status()["voter_machines"])
    assert len(cluster.get_status()["voter_machines"]) == 7
    cluster.start_cluster()
    wait_until(lambda: not (cluster.get_machine_directory(lost_machine) / "etcd").exists())


def test_three_empty_members_join_at_once(cluster):
    put_key(cluster, VOTERS[0], "test/key")
    for machines in (VOTERS[:3], VOTERS[3:6]):
        cluster.wipe_machines(machines)
        cluster.start_cluster("--timeout=80")
    assert_key_on(cluster, VOTERS, "test/key")


def test_leader_whose_supervisor_is_paused_is_replaced(start_cluster):
    def is_leader(machine):
        return ", true, " in run_etcdctl(cluster, machine, "endpoint", "status").stdout

    cluster = start_cluster(machine_count=8)
    (leader, *_) = wait_until(lambda: list(filter(is_leader, list_etcd_machines(cluster))))
    os.kill(cluster.get_process_ids(leader, "coordinator")[0], signal.SIGSTOP)
    cluster.wait_for_chunks()
    assert leader not in cluster.get_status()["voter_machines"]


def test_etcd_ends_with_its_coordinator_and_restarts_by_itself(cluster):
    end_servers(cluster, VOTERS[:1], "coordinator", signal.SIGKILL)
    wait_until(lambda: VOTERS[0] not in list_etcd_machines(cluster))
    end_servers(cluster, VOTERS[1:2], "etcd", signal.SIGKILL)
    put_key(cluster, VOTERS[1], "test/key")


def test_member_with_a_corrupt_database_serves_nothing_wrong_and_is_replaced(cluster, tmp_path):
    cluster.ingest_batch("only", write_small_vcf(tmp_path / "batch.vcf", ["sample"]))
    cluster.run_command("freeze", "create", "intact-name")
    path = cluster.get_machine_directory(RETURNING) / "etcd/member/snap/db"
    # etcd flushes its database periodically, and does not replay those entries.
    wait_until(lambda: b"intact-name" in path.read_bytes())
    end_servers(cluster, [RETURNING], "coordinator", signal.SIGTERM)
    wait_until(lambda: RETURNING not in list_etcd_machines(cluster))
    content = path.read_bytes()
    assert b"intact-name" in content
    path.write_bytes(content.replace(b"intact-name", b"broken-name"))
    cluster.start_cluster("--no-wait")

    address = read_server_config(cluster, RETURNING, "coordinator")["listen_address"]
    config_path = cluster.directory / "single.toml"
    config_text = cluster.config_path.read_text()
    config_path.write_text(re.sub(r"(?s)(coordinators = )\[.*?]", rf'\1["{address}"]', config_text))

    def list_freezes():
        return cluster.run_command("freeze", "list", f"--config={config_path}", check=False).stdout

    assert wait_until(list_freezes).startswith("intact-name\t")
