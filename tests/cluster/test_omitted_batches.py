"""A repeated `recover-catalog` restores an omitted batch, and keeps what the catalog has gained."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.literal_batches import write_literal_batch
from harness.rpc import fetch_response, open_connection

RECORD = "100 A G . . GT 0/1 1/1"


def list_chunk_files(cluster):
    return set(cluster.directory.glob("machines/*/chunks/*/*.chunk"))


def ingest_samples(cluster, name, samples, *options, record=RECORD):
    """Returns the new chunk files."""
    former_paths = list_chunk_files(cluster)
    path = write_literal_batch(cluster.directory / f"{name}.vcf", samples, [record])
    cluster.ingest_batch(name, *options, path, wait=True)
    return list_chunk_files(cluster) - former_paths


def remove_files(paths):
    contents = {path: path.read_bytes() for path in paths}
    for path in paths:
        path.unlink()
    return contents


def restore_files(cluster, contents):
    cluster.stop_cluster()
    for path, content in contents.items():
        path.write_bytes(content)
    cluster.start_cluster()


def delete_catalog(cluster):
    cluster.stop_cluster()
    for path in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(path)
    cluster.start_cluster("--no-wait")


def recover_catalog(cluster, *options):
    return cluster.run_command("admin", "recover-catalog", *options).stderr


def list_samples(cluster, *options):
    return sorted(cluster.run_command("samples", *options).stdout.split())


def omit_batch(cluster):
    """Returns the chunks of batch "omitted" (samples X and Y), which a recovery has left out."""
    paths = ingest_samples(cluster, "omitted", ["X", "Y"])
    cluster.stop_cluster()
    contents = remove_files(paths)
    delete_catalog(cluster)
    assert "batch_count=0" in recover_catalog(cluster, "--allow-incomplete")
    return contents


@pytest.fixture
def omitted_files(cluster):
    return omit_batch(cluster)


def test_restoration_keeps_freezes_and_withdrawals(cluster, omitted_files):
    ingest_samples(cluster, "later", ["X", "Z"])
    names = [f"W{index:02}" for index in range(40)]
    ingest_samples(cluster, "wide", names, record="100 A G . . GT" + " 0/0" * len(names))
    cluster.run_command("freeze", "create", "v1")
    cluster.run_command("withdraw", "--yes", "X")
    restore_files(cluster, omitted_files)

    refused_names = []
    with ThreadPoolExecutor() as executor:
        recovery = executor.submit(recover_catalog, cluster)
        while names and not recovery.done():
            name = names.pop()
            if cluster.run_command("withdraw", "--yes", name, check=False).returncode != 0:
                refused_names.append(name)
    assert "batch_count=3" in recovery.result()
    if refused_names:
        cluster.run_command("withdraw", "--yes", *refused_names)
    cluster.wait_for_chunks()
    assert list_samples(cluster) == [*names, "Y", "Z"]
    assert list_samples(cluster, "--freeze=v1") == [*names, "Z"]
    assert cluster.view_records("-H", "-s", "Y,Z")[0].split()[9:] == ["1/1", "1/1"]
    assert cluster.get_status()["erasure"]["is_complete"]
    assert "nothing was changed" in recover_catalog(cluster)


def test_restoration_drops_no_finished_part(cluster, omitted_files):
    restore_files(cluster, omitted_files)
    ingest_samples(cluster, "omitted", ["P", "Q"], "--part=1/2")
    for options in ([], ["--allow-incomplete"]):
        output = recover_catalog(cluster, *options)
        assert "nothing was changed" in output
        assert 'would drop batch "omitted"' in output
    cluster.ingest_batch("omitted", "--abort")
    assert "batch_count=1" in recover_catalog(cluster)


def test_restoration_drops_no_part_that_finishes_after_its_dry_run(start_cluster, tmp_path):
    cluster = start_cluster(environment={"FIDELIS_FAILPOINT_DIRECTORY": str(tmp_path)})
    restore_files(cluster, omit_batch(cluster))
    (tmp_path / "recovery_after_dry_run").write_text("pause")
    hit_path = tmp_path / "recovery_after_dry_run.hit"

    def request_recovery():
        """Unlike the command, it asks no other coordinator during the pause."""
        with open_connection(cluster, "coordinator", cluster.directory / "admin") as connection:
            connection.settimeout(600)
            fetch_response(connection, "RecoverCatalogRequest")
        return hit_path.exists()

    with ThreadPoolExecutor() as executor:
        recovery = executor.submit(wait_until, request_recovery)
        try:
            wait_until(hit_path.exists)
            path = write_literal_batch(tmp_path / "part.vcf", ["P", "Q"], [RECORD])
            cluster.ingest_batch("omitted", "--part=1/1", path)
        finally:
            cluster.signal_machines(cluster.get_machine_names(), signal.SIGCONT)
    assert recovery.result()
    assert 'would drop batch "omitted"' in recover_catalog(cluster)
    cluster.ingest_batch("omitted", "--commit")
    assert list_samples(cluster) == ["P", "Q"]


def test_restoration_fences_no_catalog_that_it_cannot_replace(cluster, omitted_files):
    ingest_samples(cluster, "served", ["A", "B"])
    part_paths = ingest_samples(cluster, "parted", ["P", "Q"], "--part=1/2")
    cluster.stop_cluster()
    remove_files(part_paths)
    restore_files(cluster, omitted_files)
    with pytest.raises(RuntimeError, match='part 1/2 of batch "parted"'):
        recover_catalog(cluster)
    assert list_samples(cluster) == ["A", "B"]


def test_returned_batch_and_renamed_parts_share_no_sample(cluster, omitted_files):
    ingest_samples(cluster, "renamed", ["X", "Y"], "--part=1/1")
    restore_files(cluster, omitted_files)
    delete_catalog(cluster)
    recover_catalog(cluster)
    with pytest.raises(RuntimeError, match='sample "X"'):
        cluster.ingest_batch("renamed", "--commit")
    assert list_samples(cluster) == ["X", "Y"]
