"""Changes of which a cluster has no record: lost ones, a backup's, and another history's."""

from harness.catalog_faults import fork_history, lose_and_recover_catalog, recover_and_resume
from harness.literal_batches import write_literal_batch


def list_samples(cluster, *options):
    return cluster.run_command("samples", *options).stdout.split()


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
    assert message in recover_and_resume(cluster, "--allow-incomplete").stderr
    assert message in lose_and_recover_catalog(cluster)
    assert list_samples(cluster) == ["S"]
