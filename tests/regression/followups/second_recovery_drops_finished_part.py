"""DUR5: a batch that is still unreadable displaces the finished part that replaces it.

A recovery has accepted the loss of a batch, which is then ingested again in parts. One chunk of
each of its stripes returns before the next recovery. With --control none does.
"""

from common import IS_CONTROL, get_last_line, restart_without_etcd_data, run_reproducer

from harness import Cluster
from harness.small_vcf import write_small_vcf


def check_promise(directory):
    def recover_catalog():
        restart_without_etcd_data(cluster)
        print(cluster.run_command("admin", "recover-catalog", "--allow-incomplete").stderr, end="")

    path = write_small_vcf(directory / "week.vcf", ["A", "B"])
    with Cluster(directory / "cluster", machine_count=10) as cluster:
        cluster.ingest_batch("week", path, "--samples-per-tile=1", wait=True)
        expected = cluster.run_command("view", "-H").stdout
        cluster.stop_cluster()
        primary_paths = cluster.directory.rglob("*-primary-*.chunk")
        paths_by_stripe = {primary.name.split("-")[1]: primary for primary in primary_paths}
        returning_chunks = {primary: primary.read_bytes() for primary in paths_by_stripe.values()}
        for chunk_path in list(cluster.directory.rglob("*.chunk")):
            chunk_path.unlink()
        recover_catalog()
        cluster.ingest_batch("week", "--part=1/1", path)
        cluster.stop_cluster()
        if not IS_CONTROL:
            for chunk_path, content in returning_chunks.items():
                chunk_path.write_bytes(content)
        recover_catalog()
        cluster.run_command("ingest", "--batch=week", "--commit", check=False)
        result = cluster.run_command("view", "-H", check=False)
    return (
        [] if result.stdout == expected else [f"the part is lost: {get_last_line(result.stderr)}"]
    )


run_reproducer(check_promise)
