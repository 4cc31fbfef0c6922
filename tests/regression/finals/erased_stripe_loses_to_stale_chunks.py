"""P1, P2, OPS11: after an erasure, a recovery restores a killed writer's calls without a message.

Under 727122b, a part's writer was killed after 3 chunks. A recovery without their machines issued
the stripe index again, to a part with other calls. After the commit, the upgrade and a withdrawal,
those machines return for a recovery that lacks 3 others. The erased version has no ingested digest,
so it counts as a version of the stale stripe, which has more slots.

With --control nothing is withdrawn, and the file digests exclude the stale content.
--write-fixture needs the programs of 727122b in $FIDELIS_BIN_DIRECTORY.
"""

import sys

from regression.record.common import (
    IS_CONTROL,
    delete_etcd_data,
    get_chunk_machine,
    get_last_line,
    kill_all_machines,
    list_chunk_files,
    run_reproducer,
    try_command,
)

from harness import REPOSITORY_DIRECTORY, Cluster
from harness.stored_deployment import (
    archive_deployment,
    assign_fixed_ports,
    lock_fixed_ports,
    restore_deployment,
)

ARCHIVE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/format-2/three_stale_chunks.tar.xz"
HEADER = """##fileformat=VCFv4.2
##contig=<ID=chr1>
##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
"""


def start_without_holders(cluster, paths):
    machines = set(cluster.get_machine_names()) - set(map(get_chunk_machine, paths))
    cluster.start_cluster("--no-wait", "--only", ",".join(sorted(machines)))


def recover_without_holders(cluster, paths):
    delete_etcd_data(cluster)
    start_without_holders(cluster, paths)
    return try_command(cluster, "admin", "recover-catalog")


def write_fixture(cluster, directory):
    def ingest_part(number, calls, check=True):
        rows = (
            "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT A B\n"
            f"chr1 {number}00 . A G . . AC=2 GT {calls}\n"
        )
        path = directory / "part.vcf"
        path.write_text(HEADER + rows.replace(" ", "\t"))
        cluster.run_command("ingest", "--batch=week", f"--part={number}/2", path, check=check)

    assign_fixed_ports(cluster)
    cluster.start_cluster()
    ingest_part(1, "0/1 0/1")
    recover_without_holders(cluster, []).check_returncode()
    cluster.wait_for_chunks()
    former_paths = set(list_chunk_files(cluster))
    (directory / "ingest.stripe_written").write_text("kill")
    ingest_part(2, "0/0 1/1", check=False)
    kill_all_machines(cluster)
    new_paths = sorted(set(list_chunk_files(cluster)) - former_paths, key=lambda path: path.name)
    stale_paths = new_paths[:3]
    for path in new_paths[3:]:
        path.unlink()
    recover_without_holders(cluster, stale_paths).check_returncode()
    ingest_part(2, "1/1 0/0")
    cluster.ingest_batch("week", "--commit", wait=True)
    cluster.stop_cluster()
    (cluster.directory / "stale_chunks.txt").write_text(
        "".join(f"{path.relative_to(cluster.directory)}\n" for path in stale_paths)
    )
    archive_deployment(cluster.directory, ARCHIVE_PATH)


def check_promise(directory, exit_stack):
    def list_calls():
        return [row.split()[-1] for row in cluster.view_records("-s", "A")[1:]]

    environment = {"FIDELIS_FAILPOINT_DIRECTORY": str(directory)}
    cluster = Cluster(directory / "cluster", 10, environment=environment)
    exit_stack.enter_context(lock_fixed_ports())
    exit_stack.callback(cluster.run_command, "cluster", "down", cluster.directory, check=False)
    if "--write-fixture" in sys.argv:
        write_fixture(cluster, directory)
        return False, f"wrote {ARCHIVE_PATH.name}"
    cluster.directory.mkdir()
    restore_deployment(ARCHIVE_PATH, cluster.directory)
    names = (cluster.directory / "stale_chunks.txt").read_text().split()
    stale_paths = [cluster.directory / name for name in names]
    start_without_holders(cluster, stale_paths)
    cluster.wait_for_chunks()
    if not IS_CONTROL:
        cluster.run_command("withdraw", "--yes", "B")
        cluster.wait_for_chunks()
    expected_calls = list_calls()
    stripe_index = stale_paths[0].name.split("-")[1]
    parity_paths = set(list_chunk_files(cluster, f"*-{stripe_index}-[234]-*")) - set(stale_paths)
    result = recover_without_holders(cluster, parity_paths)
    if result.returncode != 0:
        assert "two histories" in result.stderr, result.stderr
        return False, get_last_line(result.stderr)
    cluster.start_cluster("--no-wait")
    cluster.wait_for_chunks()
    calls = list_calls()
    return calls != expected_calls, f"the recovery has succeeded: {calls=} {expected_calls=}"


run_reproducer(check_promise)
