"""The errors of queries that run as tasks on the nodes."""

from harness import Cohort


def test_tasks_name_the_region_of_an_unreadable_stripe(start_cluster, tmp_path):
    """Regression test for D91."""
    cluster = start_cluster()
    path = Cohort(samples_per_batch=100, site_count=500).write_batch(tmp_path)
    cluster.ingest_batch("weekly", path, "--samples-per-tile=5", wait=True)
    cluster.run_command("admin", "pause-maintenance")
    # The site chunk is in the first stripe, which stays readable.
    for chunk_path in cluster.directory.glob("machines/**/*.chunk"):
        if chunk_path.name.split("-")[1] == "1":
            chunk_path.write_bytes(bytes(chunk_path.stat().st_size))
    for arguments in (["count"], ["count", "--per-sample"], ["calls"]):
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode == 1 and 'batch "weekly" region chr' in result.stderr, arguments
        assert "site_group_index=" in result.stderr
