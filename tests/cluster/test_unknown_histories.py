"""Changes of which a cluster has no record: lost ones, a backup's, and another history's."""

import pytest

from harness.catalog_faults import fork_history, lose_and_recover_catalog
from harness.errors import PromiseViolationError
from harness.forced_recoveries import (
    ingest_samples,
    list_last_event_records,
    recover_without_files,
)
from harness.literal_batches import write_literal_batch


def list_samples(cluster, *options):
    return cluster.run_command("samples", *options).stdout.split()


@pytest.mark.xfail(reason="W167", raises=PromiseViolationError, strict=True)
def test_batch_of_an_earlier_deployment_joins_no_freeze(cluster, tmp_path):
    """The commit of batch "former" has the sequence of the record that the recovery lacks."""
    backup = tmp_path / "backup"
    ingest_samples(cluster, "former", ["F"])
    cluster.run_command("backup", "create", backup)
    cluster.wipe_machines(cluster.get_machine_names())
    cluster.start_cluster()
    cluster.run_command("freeze", "create", "lost")
    paths = list_last_event_records(cluster)
    ingest_samples(cluster, "a", ["A"])
    cluster.run_command("freeze", "create", "release")
    recover_without_files(cluster, paths)
    assert list_samples(cluster, "--freeze=release") == ["A"]
    cluster.run_command("backup", "restore", backup, "--yes", "--batch=former")
    if (samples := list_samples(cluster, "--freeze=release")) != ["A"]:
        raise PromiseViolationError(f"the freeze has {samples=}")


def test_parts_that_another_history_displaces_stop_a_recovery(cluster, tmp_path):
    """Regression test for L87. Both histories have sample S, under different batch names."""

    def ingest_sample(name, calls, *options):
        path = write_literal_batch(tmp_path / f"{name}.vcf", ["S"], [f"100 A G . . GT {calls}"])
        cluster.ingest_batch(name, *options, path)

    fork_history(
        cluster,
        lambda: ingest_sample("draft", "0/1", "--part=1/2"),
        lambda: ingest_sample("final", "1/1"),
    )
    message = 'the parts of batch "draft" are left out'
    result = cluster.run_command("admin", "recover-catalog", check=False)
    assert result.returncode == 1 and message in result.stderr, result.stderr
    assert message in cluster.run_command("admin", "recover-catalog", "--allow-incomplete").stderr
    assert message in lose_and_recover_catalog(cluster)
    assert list_samples(cluster) == ["S"]
