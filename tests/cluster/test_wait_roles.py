"""Only an admin's `wait` shortens the erasure delay, a grace period or a replacement timeout."""

import pytest

from harness import wait_until
from harness.small_vcf import write_small_vcf
from harness.users import add_user, run_as

WEEK_SECONDS = 604800
COORDINATOR_OPTIONS = {
    "maintenance.erasure_delay_seconds": WEEK_SECONDS,
    "maintenance.grace_period_seconds": WEEK_SECONDS,
    "maintenance.secondary_grace_period_seconds": WEEK_SECONDS,
    "etcd.replacement_timeout_seconds": 3600,
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(machine_count=8, coordinator_options=COORDINATOR_OPTIONS)
    for role in ("reader", "ingester"):
        add_user(cluster, role, role)
    return cluster


def list_chunk_files(cluster):
    return set(cluster.directory.glob("machines/*/chunks/*/*.chunk"))


def ingest_chunks(cluster, directory, name, *options):
    """Returns the chunk files of the new batch, whose samples are NAME_0 and NAME_1."""
    former_paths = list_chunk_files(cluster)
    path = write_small_vcf(directory / f"{name}.vcf", [f"{name}_0", f"{name}_1"])
    cluster.ingest_batch(name, *options, path, wait=True)
    return list_chunk_files(cluster) - former_paths


def run_wait(cluster, role, timeout):
    return run_as(cluster, cluster.directory / "users" / role, "wait", f"--timeout={timeout}")


@pytest.mark.parametrize(
    ("role", "name", "selection"), [("reader", "a", "--batch=a"), ("ingester", "b", "b_0")]
)
def test_only_admin_shortens_erasure_delay(cluster, tmp_path, role, name, selection):
    paths = ingest_chunks(cluster, tmp_path, name)
    cluster.run_command("withdraw", "--yes", selection)
    assert "has not settled" in run_wait(cluster, role, 2).stderr
    assert paths <= list_chunk_files(cluster)

    cluster.wait_for_chunks()
    assert not paths <= list_chunk_files(cluster)
    assert run_wait(cluster, role, 60).returncode == 0


def test_aborted_ingest_does_not_cancel_erasure_delay(cluster, tmp_path):
    withdrawn_paths = ingest_chunks(cluster, tmp_path, "withdrawn")
    aborted_paths = ingest_chunks(cluster, tmp_path, "aborted", "--part=1/2")
    # The pause keeps the deletion of the aborted chunks due until the withdrawal.
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("aborted", "--abort")
    wait_until(lambda: run_wait(cluster, "reader", 0).returncode != 0)
    cluster.run_command("withdraw", "--yes", "--batch=withdrawn")
    cluster.run_command("admin", "resume-maintenance")
    wait_until(lambda: not aborted_paths & list_chunk_files(cluster))
    assert not cluster.get_status()["erasure"]["has_erased_cells"]
    assert withdrawn_paths <= list_chunk_files(cluster)


def test_only_admin_shortens_grace_period_and_replacement_timeout(cluster, tmp_path):
    holders = {path.parents[2].name for path in ingest_chunks(cluster, tmp_path, "stored")}
    voters = set(cluster.get_status()["voter_machines"])
    machine = max(holders & voters)
    paths = list_chunk_files(cluster)
    cluster.kill_machines([machine])
    wait_until(lambda: cluster.get_status()["missing_chunk_count"])
    assert "has not settled" in run_wait(cluster, "reader", 8).stderr
    assert list_chunk_files(cluster) == paths
    assert set(cluster.get_status()["voter_machines"]) == voters

    cluster.wait_for_chunks()
    status = cluster.get_status()
    assert status["missing_chunk_count"] == 0
    assert machine not in status["voter_machines"]
    cluster.start_cluster()
