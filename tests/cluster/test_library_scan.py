"""The C++ library's blocks, which fidelis-load compares with the generator's cells."""

import json

from harness import Cohort, get_program_path, run_program

COHORT = Cohort(samples_per_batch=200, site_count=6000)
QUERY_CLASSES = "region/counts,genome/counts,exons/counts,region-subset/counts,region/gt,genome/all"


def check_queries(cluster):
    """Returns the number of reads that another source than the first choice served."""
    options = [f"--config={cluster.config_path}", f"--classes={QUERY_CLASSES}", "--batches=2"]
    options += ["--queries=20", "--seconds=1e6", "--threads=4"]
    output = run_program(get_program_path("fidelis-load"), *COHORT.get_options(), *options).stdout
    records = [json.loads(line) for line in output.splitlines()[1:]]
    assert {record["query_class"] for record in records} == set(QUERY_CLASSES.split(","))
    return sum(record["degraded_read_count"] for record in records)


def test_alternate_counts_from_either_layout(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.ingest_batch(
        "batch-0", "--samples-per-tile=70", COHORT.write_batch(tmp_path, 0), wait=True
    )
    cluster.run_command("admin", "pause-maintenance")
    cluster.ingest_batch("batch-1", COHORT.write_batch(tmp_path, 1))
    check_queries(cluster)
    # Some tiles of a site group then come from the other layout, in longer units.
    stats_path = tmp_path / "stats.json"
    cluster.view_records("--batch=batch-0", "--layout=position", "--stats", stats_path)
    nodes = json.loads(stats_path.read_text())["nodes"]
    cluster.kill_machines([max(nodes, key=lambda node: node["bytes_read"])["machine"]])
    assert check_queries(cluster) > 0
